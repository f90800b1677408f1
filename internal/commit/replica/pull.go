package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxConcurrentReads of MaxChunkBytes fill a pull with the default Options.
const maxConcurrentReads = 6

var errPullReplaced = errors.New("a later pull has replaced this one")

// CallMember sends request to another member without blocking. callback runs once, after it has returned.
type CallMember func(member topology.NodeName, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error))

// pull copies entries from another member. It turns each chunk into an Append of the sequencer's epoch, so
// it can do nothing that a delayed append could not. Reads overlap each other, and a chunk's verification and fsync.
type pull struct {
	replica    *Replica
	request    *protocolpb.Request
	callMember CallMember
	deadline   time.Time

	// mutex orders the chunks, and guards the remaining fields.
	mutex sync.Mutex
	// read asks for what follows the staged chunks, which have byteCount bytes.
	read      *protocolpb.ReadTail
	byteCount int
	// pendingReads are for consecutive ranges, of which the first starts at read.Start.
	pendingReads []*pendingRead
	// respond is nil once the pull has ended.
	respond func(*protocolpb.Response, error)
}

type pendingRead struct {
	end      uint64
	isDone   bool
	response *protocolpb.Response
	err      error
}

// readPlan is what a replica's pulls have learned about their sources. With the zero value, a pull has one read at a time.
type readPlan struct {
	// chunkEntryCount entries probably fit in one chunk. It is zero after a chunk without entries, and after a small pull.
	chunkEntryCount atomic.Uint64
	// extraReadCount is the number of concurrent reads beyond the first. It falls while reads take over PullDuration.
	extraReadCount atomic.Int64
}

// HandlePull executes a request with a Pull. respond runs once, on any goroutine, and must not block.
func (s *Set) HandlePull(request *protocolpb.Request, callMember CallMember, respond func(*protocolpb.Response, error)) {
	replica := s.replicas.Find(ct.ShardName(request.Shard))
	switch {
	case request.BootId != uint64(s.options.BootID):
		respond(&protocolpb.Response{BootId: uint64(s.options.BootID), Refusal: protocolpb.Refusal_REFUSAL_BOOT_ID}, nil)
		return
	case replica == nil:
		respond(nil, fmt.Errorf("shard %q is not configured on node %s", request.Shard, s.options.Name))
		return
	}
	p := &pull{
		replica: replica, request: request, callMember: callMember, deadline: s.options.MonotonicClock().Add(protocol.PullDuration),
		read: request.GetPull().GetRead(), respond: respond,
	}
	replica.latestPull.Store(p)
	// Waiting here and not before the response bounds the journal's queue, and yet a slow disk's timeout discards no progress.
	s.journal.Sync(func(error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.startReads()
	})
}

// startReads divides the next entries among concurrent reads. It requires the mutex, as do the remaining methods.
func (p *pull) startReads() {
	plan, options := &p.replica.readPlan, p.replica.set.options
	entryCount := plan.chunkEntryCount.Load()
	extraCount := min(int(plan.extraReadCount.Load()), (options.MaxPullBytes-p.byteCount)/options.MaxChunkBytes-1)
	start := p.read.GetStart()
	for ; extraCount > 0 && entryCount > 0 && start+entryCount < p.read.GetEnd(); extraCount-- {
		p.startRead(start, start+entryCount)
		start += entryCount
	}
	p.startRead(start, p.read.GetEnd())
}

func (p *pull) startRead(start, end uint64) {
	pull, read, pending := p.request.GetPull(), proto.CloneOf(p.read), &pendingRead{end: end}
	if read != nil {
		read.Start, read.End = start, end
	}
	p.pendingReads = append(p.pendingReads, pending)
	clock := p.replica.set.options.MonotonicClock
	startTime := clock()
	request := &protocolpb.Request{Shard: p.request.Shard, BootId: pull.SourceBootId, Operation: &protocolpb.Request_ReadTail{ReadTail: read}}
	p.callMember(topology.NodeName(pull.Source), request, time.Duration(pull.TimeoutNanoseconds), func(response *protocolpb.Response, err error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.replica.readPlan.recordRead(clock().Sub(startTime))
		pending.isDone = true
		pending.response, pending.err = response, err
		for p.respond != nil && len(p.pendingReads) > 0 && p.pendingReads[0].isDone {
			first := p.pendingReads[0]
			p.pendingReads = p.pendingReads[1:]
			p.handleChunk(first)
		}
	})
}

func (plan *readPlan) recordRead(duration time.Duration) {
	count := plan.extraReadCount.Load() + 1
	if duration > protocol.PullDuration {
		count = (count - 1) / 2
	}
	plan.extraReadCount.Store(min(count, maxConcurrentReads-1))
}

func (p *pull) handleChunk(finished *pendingRead) {
	response, readErr := finished.response, finished.err
	set, chunk := p.replica.set, response.GetChunk()
	next, parseErr := protocol.AdvanceRead(p.read, chunk)
	switch {
	case p.replica.latestPull.Load() != p:
		p.takeResponder()(nil, errPullReplaced)
	case readErr != nil || parseErr != nil || response.Refusal != protocolpb.Refusal_REFUSAL_NONE || chunk == nil:
		progress := &protocolpb.CopyProgress{StagedSize: p.read.GetStart(), IssuerCursor: p.read.GetIssuerCursor(), HasSourceFailed: true}
		p.takeResponder()(&protocolpb.Response{BootId: uint64(set.options.BootID), CopyProgress: progress}, nil)
	default:
		p.read = next
		p.byteCount += proto.Size(chunk)
		if next.Start != finished.end {
			// The chunk was full, or held a base, so the later reads do not continue it.
			p.pendingReads = nil
			p.replica.readPlan.chunkEntryCount.Store((next.Start - chunk.Start) * 7 / 8)
		} else if next.Start == next.End && p.byteCount < set.options.MaxChunkBytes {
			// One chunk would have sufficed, and only a pull of one chunk carries the head.
			p.replica.readPlan.chunkEntryCount.Store(0)
		}
		mayRead := p.byteCount < set.options.MaxPullBytes && set.options.MonotonicClock().Before(p.deadline)
		hasMore := next.Start < next.End && (len(p.pendingReads) > 0 || mayRead)
		if hasMore && len(p.pendingReads) == 0 {
			p.startReads()
		}
		p.stageChunk(chunk, hasMore)
	}
}

// stageChunk appends the chunk that p.read follows. It ends the pull, unless that succeeds and hasMore.
func (p *pull) stageChunk(chunk *protocolpb.Chunk, hasMore bool) {
	set, operation := p.replica.set, protocol.NewPulledAppend(p.request.GetPull(), chunk, p.read)
	applied := set.applyRound([]*protocolpb.Request{{Shard: p.request.Shard, BootId: p.request.BootId, Operation: operation}})
	result, hasHead := applied.results[0], len(operation.Append.Head) > 0
	isStaged := result.Err == nil && result.Response.Refusal == protocolpb.Refusal_REFUSAL_NONE
	if isStaged {
		result.Response.CopyProgress = &protocolpb.CopyProgress{StagedSize: p.read.Start, IssuerCursor: p.read.IssuerCursor, HasAcceptedHead: hasHead}
	}
	if isStaged && !hasHead {
		set.journal.Sync(func(error) {}) // The record with the head follows in the journal, and fails if this one does.
		if !hasMore {
			p.takeResponder()(result.Response, nil)
		}
		return
	}
	respond := p.takeResponder()
	set.journal.Sync(func(err error) {
		durable := set.finishRound(applied, err)[0]
		respond(durable.Response, durable.Err)
	})
}

func (p *pull) takeResponder() (respond func(*protocolpb.Response, error)) {
	respond, p.respond = p.respond, nil
	return respond
}
