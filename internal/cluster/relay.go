package cluster

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// The constructors fail only for invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(peer.MaxMessageBytes))
)

// relay is a lock node's copy of the records in etcd, from which it answers the other nodes.
type relay struct {
	// encodingMutex limits the responses to one core and one uncompressed table in memory.
	encodingMutex sync.Mutex

	mutex      sync.Mutex
	generation string // "" until etcd has been read
	revision   int64
	records    map[string]*clusterpb.StoredRecord
	changes    wait.Broadcast
}

// storeRecords takes changes in the order of their revisions, or the whole table.
func (r *relay) storeRecords(records []*clusterpb.StoredRecord, isWholeTable bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isWholeTable {
		r.generation, r.revision, r.records = cryptorand.Text(), 0, map[string]*clusterpb.StoredRecord{}
	}
	for _, stored := range records {
		r.records[string(stored.Key)] = stored
		r.revision = max(r.revision, stored.Revision)
	}
	r.changes.WakeAll()
}

// waitForChange returns when the records differ from those at cursor, or after timeout.
func (r *relay) waitForChange(ctx context.Context, cursor *clusterpb.Cursor, timeout time.Duration) {
	r.mutex.Lock()
	isCurrent, changed := cursor.GetGeneration() == r.generation && cursor.GetRevision() == r.revision, r.changes.GetChannel()
	r.mutex.Unlock()
	if isCurrent {
		wait.SleepOrWake(ctx, timeout, changed)
	}
}

func (r *relay) hasGeneration(cursor *clusterpb.Cursor) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cursor.GetGeneration() == r.generation
}

func (r *relay) hasChanged(name topology.NodeName, cursor *clusterpb.Cursor) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[tablePrefix+string(name)].GetRevision() > cursor.GetRevision()
}

// encodeChanges returns the latest value of each record that changed after cursor.
func (r *relay) encodeChanges(ctx context.Context, cursor *clusterpb.Cursor) (*clusterpb.PollTableResponse, error) {
	r.encodingMutex.Lock()
	defer r.encodingMutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var changes clusterpb.StoredRecords
	r.mutex.Lock()
	next := &clusterpb.Cursor{Generation: r.generation, Revision: r.revision}
	if isWholeTable := cursor.GetGeneration() != r.generation; isWholeTable || cursor.GetRevision() != r.revision {
		for _, stored := range r.records {
			if isWholeTable || stored.Revision > cursor.GetRevision() {
				changes.Records = append(changes.Records, stored)
			}
		}
	}
	r.mutex.Unlock()
	content, err := proto.Marshal(&changes)
	return &clusterpb.PollTableResponse{Cursor: next, CompressedRecords: compressor.EncodeAll(content, nil)}, err
}

func (s *service) PollTable(ctx context.Context, request *clusterpb.PollTableRequest) (*clusterpb.PollTableResponse, error) {
	r := s.registry
	r.relay.waitForChange(ctx, request.GetCursor(), r.getCheckInterval())
	if r.relay.hasGeneration(request.GetCursor()) {
		r.delayPoll(ctx, peer.CallerName(ctx), request.GetCursor())
	}
	if !r.isFollowing.Load() { // A short interruption must not send every caller to another relay.
		wait.Sleep(ctx, r.getProbeInterval())
	}
	if ctx.Err() != nil || !r.isFollowing.Load() {
		return nil, status.Errorf(codes.Unavailable, "node %s cannot read the lock", r.options.Self.Name)
	}
	if !r.relay.hasGeneration(request.GetCursor()) && (r.options.IsStandby == nil || !r.options.IsStandby(peer.CallerName(ctx))) {
		if err := r.pacer.waitForTurn(ctx, peer.RequireRole(ctx, topology.RoleSubmit, topology.RoleSequencer) == nil, r.getCheckInterval()); err != nil {
			return nil, err
		}
	}
	values := r.readValues(ctx)
	response, err := r.relay.encodeChanges(ctx, request.GetCursor())
	if err != nil {
		return nil, err
	}
	response.Values = values
	return response, nil
}

// getMaxPollDelay lets the relays together answer about 500 polls a second while the table keeps changing.
func (r *Registry) getMaxPollDelay() time.Duration { return 4 * r.getSpread() }

// delayPoll coalesces changes. It ends early for a change of the caller's own record, which may need its reaction.
func (r *Registry) delayPoll(ctx context.Context, caller topology.NodeName, cursor *clusterpb.Cursor) {
	const ownRecordInterval = 250 * time.Millisecond
	// The random part keeps a burst of responses from delaying a commit.
	delay := r.getMaxPollDelay()
	for deadline := time.Now().Add(delay - rand.N(delay/2)); time.Now().Before(deadline) && !r.relay.hasChanged(caller, cursor); {
		if !wait.Sleep(ctx, min(time.Until(deadline), ownRecordInterval)) {
			return
		}
	}
}

// followRelay applies the records that the node named source relays, until a call fails.
func (r *Registry) followRelay(ctx context.Context, source topology.NodeName) error {
	client := clusterpb.NewMembershipClient(r.options.Pool.Conn(source, peer.Commit))
	defer r.relayedValues.Store(nil)
	var cursor *clusterpb.Cursor
	for {
		callContext, cancel := context.WithTimeout(ctx, r.getCheckInterval()+2*r.getProbeInterval()+2*r.getMaxPollDelay())
		response, err := client.PollTable(callContext, &clusterpb.PollTableRequest{Cursor: cursor})
		cancel()
		if r.isQueued.Store(status.Code(err) == status.Code(errRelayBusy)); r.isQueued.Load() && wait.Sleep(ctx, retryInterval) {
			continue // Another relay would be as busy, and cost a handshake.
		}
		if err != nil {
			return err
		}
		var changes clusterpb.StoredRecords
		content, err := decompressor.DecodeAll(response.GetCompressedRecords(), nil)
		if err == nil {
			err = proto.Unmarshal(content, &changes)
		}
		if err != nil {
			return fmt.Errorf("membership table from node %s: %w", source, err)
		}
		r.relayedValues.Store(&response.Values)
		r.applyRecords(changes.Records, response.GetCursor().GetGeneration() != cursor.GetGeneration())
		cursor = response.GetCursor()
	}
}
