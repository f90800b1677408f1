package sequencer

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencerpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// environment is the production machine.Environment.
type environment struct{ *Service }

func (e environment) Now() time.Time         { return time.Now() }
func (e environment) WallClock() time.Time   { return e.options.WallClock() }
func (e environment) Random() uint64         { return rand.Uint64() }
func (e environment) Nodes() []topology.Node { return e.options.Nodes() }

func (e environment) IsLockLeader() bool {
	return e.options.IsLockLeader != nil && e.options.IsLockLeader()
}

func (e environment) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { e.postEvent(callback) })
}

// startOperation runs operation in a goroutine and posts its result. A stalled
// local disk delays the result past timeout, which keeps calls from piling up.
func startOperation[Value any](e environment, timeout time.Duration, callback func(Value, error), operation func(context.Context) (Value, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(e.lifetime, timeout)
		defer cancel()
		value, err := operation(ctx)
		e.postEvent(func() { callback(value, err) })
	}()
}

func (e environment) CallMember(
	member topology.NodeName, request *protocolpb.Request, timeout time.Duration, callback func(*protocolpb.Response, error),
) {
	startOperation(e, timeout, callback, func(ctx context.Context) (*protocolpb.Response, error) {
		return e.options.Transport.Call(ctx, member, request)
	})
}

func (e environment) GetRecord(id ct.LogID, timeout time.Duration, callback func([]byte, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) ([]byte, error) { return e.options.Lock.Get(ctx, id) })
}

func (e environment) SwapRecord(id ct.LogID, expected, next []byte, timeout time.Duration, callback func([]byte, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) ([]byte, error) {
		startTime := time.Now()
		record, err := e.options.Lock.CompareAndSwap(ctx, id, expected, next)
		e.metrics.observeSwap(startTime, err)
		return record, err
	})
}

func (e environment) RequestTakeover(
	successor topology.NodeName, shard ct.ShardName, from protocol.Epoch, isPinned bool, timeout time.Duration, callback func(error),
) {
	command := &sequencerpb.Command{Shard: string(shard), Action: &sequencerpb.Command_TakeOverFrom{TakeOverFrom: from.Encode()}, IsAutomatic: !isPinned}
	startOperation(e, timeout, func(_ struct{}, err error) { callback(err) }, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, sendCommand(ctx, e.options.Transport.Pool, successor, command)
	})
}

func (e environment) QueryNodeStatus(node topology.NodeName, isReservation bool, timeout time.Duration, callback func(machine.NodeStatus, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (machine.NodeStatus, error) {
		client := sequencerpb.NewSequencerClient(e.options.Transport.Pool.Conn(node, peer.Commit))
		status, err := client.GetNodeStatus(ctx, &sequencerpb.NodeStatusRequest{IsReservation: isReservation})
		return machine.NodeStatus{
			Uptime: time.Duration(status.GetUptimeNanoseconds()), Load: machine.Load(status.GetLoad()), Delay: time.Duration(status.GetDelayNanoseconds()),
			AcceptsShard: status.GetAcceptsShard(), IsSlow: status.GetIsSlow(), HasWrongClock: status.GetHasWrongClock(),
			LockLeaderDuration: time.Duration(status.GetLockLeaderNanoseconds()),
		}, err
	})
}

func (e environment) FetchEvidence(shard ct.ShardName, timeout time.Duration, callback func(machine.Evidence, error)) {
	startOperation(e, timeout, callback, func(ctx context.Context) (machine.Evidence, error) {
		if e.options.FetchEvidence == nil {
			return machine.Evidence{}, nil
		}
		return e.options.FetchEvidence(ctx, shard)
	})
}

func (e environment) ClaimGeneration(shard ct.ShardName, generation protocol.Generation, timeout time.Duration, callback func(error)) {
	startOperation(e, timeout, func(_ struct{}, err error) { callback(err) }, func(ctx context.Context) (struct{}, error) {
		if e.options.ClaimGeneration == nil {
			return struct{}{}, nil
		}
		return struct{}{}, e.options.ClaimGeneration(ctx, shard, generation)
	})
}
