package member

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftObserver is etcd's Raft node. It records what the other members send.
type raftObserver struct {
	raft.Node
	mutex sync.Mutex
	// tickCount counts Raft's ticks, which a paused or starved process skips.
	tickCount int
	// leaderTime and leaderTick are those of the last message from a leader.
	leaderTime time.Time
	leaderTick int
	// requesters are the members that have forwarded a proposal or a read within probeTimeout, with the time of their last one.
	requesters map[uint64]time.Time
}

// installRaftHooks wraps two unexported fields of server, which must not have started. etcd exports neither its vote, nor a way to
// start a pre-vote, nor its messages. Every test fails if another version of etcd lacks the fields.
func installRaftHooks(server *etcdserver.EtcdServer) *raftObserver {
	node, transport := getRaftField[raft.Node](server, "Node"), getRaftField[rafthttp.Transporter](server, "transport")
	observer := &raftObserver{Node: *node, requesters: map[uint64]time.Time{}}
	*node, *transport = observer, &commitFilter{Transporter: *transport, hasRecentRequest: observer.hasRecentRequest}
	return observer
}

func getRaftField[T any](server *etcdserver.EtcdServer, name string) *T {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

func (o *raftObserver) Tick() {
	o.mutex.Lock()
	o.tickCount++
	maps.DeleteFunc(o.requesters, func(_ uint64, requestTime time.Time) bool { return time.Since(requestTime) > probeTimeout })
	o.mutex.Unlock()
	o.Node.Tick()
}

func (o *raftObserver) Step(ctx context.Context, message *raftpb.Message) error {
	o.mutex.Lock()
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		o.leaderTime, o.leaderTick = time.Now(), o.tickCount
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		o.requesters[message.GetFrom()] = time.Now()
	default:
	}
	o.mutex.Unlock()
	return o.Node.Step(ctx, message)
}

// getLeaderSilence returns for how long this process has run without a message from a leader.
func (o *raftObserver) getLeaderSilence() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return min(time.Since(o.leaderTime), time.Duration(o.tickCount-o.leaderTick)*heartbeatInterval)
}

func (o *raftObserver) hasRecentRequest(memberID uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.requesters[memberID].IsZero()
}

// commitFilter is etcd's transport. It drops the leader's messages that only raise the commit index,
// unless their recipient may be waiting for a transaction. With their answers, they are half of all
// messages. The next append or heartbeat carries the index too. Only Raft's goroutine calls Send.
type commitFilter struct {
	rafthttp.Transporter
	hasRecentRequest func(memberID uint64) bool
	// informed are the members for which Raft has produced an append with commitIndex.
	commitIndex uint64
	informed    []uint64
}

func (f *commitFilter) Send(messages []*raftpb.Message) {
	f.Transporter.Send(slices.DeleteFunc(messages, func(message *raftpb.Message) bool {
		if message.GetType() != raftpb.MsgApp {
			return false
		}
		if message.GetCommit() != f.commitIndex {
			f.commitIndex, f.informed = message.GetCommit(), f.informed[:0]
		}
		// A further empty append probes the recipient's log.
		if slices.Contains(f.informed, message.GetTo()) {
			return false
		}
		f.informed = append(f.informed, message.GetTo())
		return len(message.Entries) == 0 && !f.hasRecentRequest(message.GetTo())
	}))
}
