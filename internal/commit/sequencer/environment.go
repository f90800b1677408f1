package sequencer

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

// environment is the production machine.Environment.
type environment struct{ *Service }

func (e environment) Now() time.Time         { return e.eventTime }
func (e environment) WallClock() time.Time   { return e.options.WallClock() }
func (e environment) Random() uint64         { return rand.Uint64() }
func (e environment) Nodes() []topology.Node { return e.options.Nodes() }

func (e environment) After(delay time.Duration, callback func()) {
	if delay == 0 {
		e.outbox.callbacks = append(e.outbox.callbacks, callback)
		return
	}
	time.AfterFunc(delay, func() { e.runEvent(callback) })
}

// startOperation runs operation in a goroutine and posts its result. A stalled
// local disk delays the result past timeout, which keeps calls from accumulating.
func startOperation[Value any](e environment, timeout time.Duration, callback func(Value, error), operation func(context.Context) (Value, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(e.lifetime, timeout)
		defer cancel()
		value, err := operation(ctx)
		e.runEvent(func() { callback(value, err) })
	}()
}

func (e environment) CallMember(
	member topology.NodeName, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error),
) {
	if service, isInRound := writeset.SelectRoundLink(request); isInRound {
		e.outbox.addRequest(member, service, request, timeout, callback)
		return
	}
	startOperation(e, timeout, callback, func(ctx context.Context) (*protocolpb.Response, error) {
		return e.options.Transport.Call(ctx, member, request)
	})
}

func (e environment) GetRecord(id ct.LogID, timeout time.Duration, callback func([]byte, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) ([]byte, error) { return e.options.Lock.Get(ctx, id) })
}

func (e environment) SwapRecord(id ct.LogID, expected [][]byte, next []byte, timeout time.Duration, callback func([]byte, error)) {
	e.outbox.addSwap(lock.Swap{ID: id, Expected: expected, Next: next}, timeout, callback)
}

func (e environment) RequestTakeover(
	successor topology.NodeName, shard ct.ShardName, from protocol.Epoch, isPinned bool, timeout time.Duration, callback func(error),
) {
	command := &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_TakeOverFrom{TakeOverFrom: from.Encode()}, IsAutomatic: !isPinned}
	startOperation(e, timeout, func(_ struct{}, err error) { callback(err) }, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, sendCommand(ctx, e.options.Transport.Pool, successor, command)
	})
}

func (e environment) QueryNodeStatus(node topology.NodeName, timeout time.Duration, callback func(machine.NodeStatus, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (machine.NodeStatus, error) {
		status, err := sequencerpb.NewSequencerClient(e.options.Transport.Pool.Conn(node, peer.Commit)).GetNodeStatus(ctx, &sequencerpb.NodeStatusRequest{})
		return machine.NodeStatus{
			Uptime: time.Duration(status.GetUptimeNanoseconds()), ShardCount: int(status.GetShardCount()),
			IsSlow: status.GetIsSlow(), HasWrongClock: status.GetHasWrongClock(),
			MajorityDistance: time.Duration(status.GetMajorityDistanceNanoseconds()), IsIsolated: status.GetIsIsolated(),
			EvidenceSources: parseEvidenceSources(status.GetEvidenceSources()),
			Shards:          convertNames[ct.ShardName](status.GetShards()), UnreachableMembers: convertNames[topology.NodeName](status.GetUnreachableMembers()),
			ObservedCommitSizes: convertSizes[ct.ShardName, ct.TreeSize](status.GetObservedCommitSizes()),
		}, err
	})
}

func parseEvidenceSources(message *sequencerpb.EvidenceSources) *machine.EvidenceSources {
	if message == nil {
		return nil
	}
	return &machine.EvidenceSources{Revision: protocol.Revision(message.Revision), Names: message.Names}
}

func (e environment) FetchEvidence(shard ct.ShardName, timeout time.Duration, callback func(machine.Evidence, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (machine.Evidence, error) {
		if e.options.FetchEvidence == nil {
			return machine.Evidence{}, nil
		}
		return e.options.FetchEvidence(ctx, shard)
	})
}

func (e environment) FetchMirrorEvidence(shard ct.ShardName, timeout time.Duration, callback func(machine.MirrorEvidence, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (machine.MirrorEvidence, error) {
		return e.options.FetchMirrorEvidence(ctx, shard)
	})
}

func (e environment) GetMirroredSize(shard ct.ShardName, epoch protocol.Epoch) (_ ct.TreeSize, isKnown bool) {
	if e.options.GetMirroredSize == nil {
		return 0, false
	}
	return e.options.GetMirroredSize(shard, epoch)
}

func (e environment) ClaimGeneration(shard ct.ShardName, generation protocol.Generation, timeout time.Duration, callback func(error)) {
	startOperation(e, timeout, func(_ struct{}, err error) { callback(err) }, func(ctx context.Context) (struct{}, error) {
		if e.options.ClaimGeneration == nil {
			return struct{}{}, nil
		}
		return struct{}{}, e.options.ClaimGeneration(ctx, shard, generation)
	})
}

func (e environment) OpenRing(shard ct.ShardName) (_ ring.Store, location string) {
	if e.options.OpenRing == nil {
		return nil, ""
	}
	store, location := e.options.OpenRing(shard)
	if store == nil {
		return nil, ""
	}
	return ring.AdaptStore(e.lifetime, store, func(callback func()) { e.runEvent(callback) }), location
}

func (e environment) ReadMirrorTail(shard ct.ShardName, state ring.State, read *protocolpb.ReadTail, timeout time.Duration, callback func(*protocolpb.Chunk, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (*protocolpb.Chunk, error) {
		return e.options.ReadMirrorTail(ctx, shard, state, read)
	})
}
