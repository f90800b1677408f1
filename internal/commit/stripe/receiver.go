package stripe

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
)

const (
	// WaitTimeout bounds a round's wait for fragments. It outlasts one TCP retransmission. A slow or
	// dead minority never causes it, because the fragments of any majority suffice.
	WaitTimeout = 300 * time.Millisecond
	// DefaultMaxBytes is what a sequencer retains for a lagging member.
	DefaultMaxBytes = 64 << 20
)

var errBacklog = errors.New("the rounds that await their turn exceed their limit in bytes")

// Options configures a Receiver. None of the functions may call back before it returns, except ApplyRound.
type Options struct {
	// MaxBytes bounds the unused fragments, and separately the queued rounds.
	MaxBytes int
	// ApplyRound is replica.Set.HandleRound.
	ApplyRound func(requests []*protocolpb.Request, respond func([]replica.Result))
	// SendFragment makes target call AddFragment, or fails silently. It must not block.
	SendFragment func(target topology.NodeName, fragment *protocolpb.Fragment)
	After        func(delay time.Duration, callback func())
	StartTask    func(task func())
}

// Receiver is a member's side. It replaces the parts of each append by their blocks. It is safe for concurrent use.
type Receiver struct {
	options Options

	mutex sync.Mutex
	inbox inbox
	// queues are not empty. Each sequencer has its own, so that the last rounds of a failed one do not delay its successor.
	queues      []*roundQueue
	queuedBytes int
}

// roundQueue keeps one sequencer's rounds in order.
type roundQueue struct {
	sequencer string
	// While isApplying, a task is applying rounds[0] or is about to.
	rounds     []*queuedRound
	isApplying bool
}

type queuedRound struct {
	// requests and respond are nil once the round is applied, because its timer still refers to it.
	requests []*protocolpb.Request
	respond  func([]replica.Result)
	// words are those of the fragments in requests, in order.
	words      []codeWord
	length     int
	hasExpired bool
}

// NewReceiver returns a receiver without fragments.
func NewReceiver(options Options) *Receiver {
	return &Receiver{options: options, inbox: inbox{maxBytes: options.MaxBytes, entries: map[codeWord]*inboxEntry{}}}
}

// AddFragment keeps a fragment that another member has forwarded. It does not wait for an append.
func (r *Receiver) AddFragment(fragment *protocolpb.Fragment) error {
	w, err := parseCodeWord(fragment)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.inbox.addFragment(w, int(fragment.Index), fragment.Content)
	r.startReadyQueues()
	return nil
}

// HandleRound is like replica.Set.HandleRound. It forwards the round's fragments at once, whatever the state of
// the disk. A round waits only if it has appends, and only for its fragments and its sequencer's earlier rounds.
func (r *Receiver) HandleRound(requests []*protocolpb.Request, respond func([]replica.Result)) {
	index := slices.IndexFunc(requests, func(request *protocolpb.Request) bool { return request.GetAppend() != nil })
	if index < 0 {
		r.options.ApplyRound(requests, respond)
		return
	}
	round := &queuedRound{requests: requests, respond: respond}
	isQueued, err := false, r.forwardFragments(round)
	if err == nil {
		isQueued, err = r.enqueueRound(requests[index].GetAppend().GetEpoch().GetOwner(), round)
	}
	if err != nil {
		respond(slices.Repeat([]replica.Result{{Err: err}}, len(requests)))
	} else if !isQueued {
		r.applyRound(requests, nil, respond)
	}
}

// forwardFragments also keeps them, and sets round.words.
func (r *Receiver) forwardFragments(round *queuedRound) error {
	for _, request := range round.requests {
		for _, part := range request.GetAppend().GetParts() {
			fragment := part.GetFragment()
			if fragment == nil {
				continue
			}
			if err := r.AddFragment(fragment); err != nil {
				return err
			}
			w, _ := parseCodeWord(fragment) // AddFragment has validated it.
			round.words = append(round.words, w)
			for _, target := range part.Targets {
				r.options.SendFragment(topology.NodeName(target), fragment)
			}
		}
	}
	return nil
}

func (r *Receiver) enqueueRound(sequencer string, round *queuedRound) (isQueued bool, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.queues, func(q *roundQueue) bool { return q.sequencer == sequencer })
	if index < 0 && len(round.words) == 0 {
		return false, nil
	}
	round.length = proto.Size(&protocolpb.Round{Requests: round.requests})
	if r.queuedBytes+round.length > r.options.MaxBytes {
		return false, errBacklog
	}
	if index < 0 {
		index, r.queues = len(r.queues), append(r.queues, &roundQueue{sequencer: sequencer})
	}
	q := r.queues[index]
	q.rounds, r.queuedBytes = append(q.rounds, round), r.queuedBytes+round.length
	if r.inbox.isAnyAwaited(round.words) {
		r.options.After(WaitTimeout, func() { r.expireRound(q, round) })
	}
	r.startReadyQueues()
	return true, nil
}

// expireRound also ends the waits of the later rounds, so that the sequencer's pipeline drains at once.
func (r *Receiver) expireRound(q *roundQueue, round *queuedRound) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(q.rounds, round); index >= 0 && !r.isReady(round) {
		for _, later := range q.rounds[index:] {
			later.hasExpired = true
		}
		r.startReadyQueues()
	}
}

func (r *Receiver) isReady(round *queuedRound) bool {
	return round.hasExpired || !r.inbox.isAnyAwaited(round.words)
}

// startReadyQueues applies rounds in another task, so that the links keep delivering and forwarding fragments.
func (r *Receiver) startReadyQueues() {
	for _, q := range r.queues {
		if !q.isApplying && r.isReady(q.rounds[0]) {
			q.isApplying = true
			r.options.StartTask(func() { r.applyQueue(q) })
		}
	}
}

func (r *Receiver) applyQueue(q *roundQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(q.rounds) > 0 && r.isReady(q.rounds[0]) {
		round := q.rounds[0]
		var taken []takenWord
		for _, w := range round.words {
			taken = append(taken, takenWord{w, r.inbox.takeFragments(w)})
		}
		r.mutex.Unlock()
		r.applyRound(round.requests, taken, round.respond)
		r.mutex.Lock()
		round.requests, round.respond = nil, nil
		q.rounds, r.queuedBytes = slices.Delete(q.rounds, 0, 1), r.queuedBytes-round.length
	}
	q.isApplying = false
	r.queues = slices.DeleteFunc(r.queues, func(other *roundQueue) bool { return len(other.rounds) == 0 })
}

// applyRound refuses the appends whose blocks are unavailable, and applies the other requests.
func (r *Receiver) applyRound(requests []*protocolpb.Request, taken []takenWord, respond func([]replica.Result)) {
	var applied []*protocolpb.Request
	var refusedIndexes []int
	for i, request := range requests {
		var err error
		if request, taken, err = assembleRequest(request, taken); err != nil {
			refusedIndexes = append(refusedIndexes, i)
		} else {
			applied = append(applied, request)
		}
	}
	r.options.ApplyRound(applied, func(results []replica.Result) {
		for _, i := range refusedIndexes {
			results = slices.Insert(results, i, replica.Result{Response: &protocolpb.Response{Refusal: protocolpb.Refusal_REFUSAL_FRAGMENTS}})
		}
		respond(results)
	})
}
