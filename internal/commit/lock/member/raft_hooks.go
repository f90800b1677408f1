package member

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/xiang90/probing"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
)

// isolationTickCount is the silence after which a leader counts a voter as absent. A standby's takeover
// starts after the same time, and would otherwise wait for Raft's own check of 1 to 2 s.
const isolationTickCount = 7

// raftObserver is etcd's Raft node. It records what the other members send.
type raftObserver struct {
	raft.Node
	// ticker causes the calls of Tick.
	ticker   *time.Ticker
	isHalted atomic.Bool

	mutex sync.Mutex
	// tickCount counts Raft's ticks, which a paused or starved process skips.
	tickCount int
	tickTime  time.Time
	// leaderTime and leaderTick are those of the last message from a leader.
	leaderTime time.Time
	leaderTick int
	// requesters are the members that have forwarded a proposal or a read within probeTimeout, with the time of their last one.
	requesters map[uint64]time.Time
	// messageTicks has the tick of each member's last message, for isolationTickCount ticks.
	messageTicks map[uint64]int
	// appendTicks has the tick of the first append that each member has not answered, for as long as it sends other messages.
	appendTicks map[uint64]int
}

func newRaftObserver(node raft.Node, ticker *time.Ticker) *raftObserver {
	return &raftObserver{Node: node, ticker: ticker, requesters: map[uint64]time.Time{}, messageTicks: map[uint64]int{}, appendTicks: map[uint64]int{}}
}

// installRaftHooks changes unexported fields of server, which must not have started. etcd exports neither its vote, nor a way to
// start a pre-vote, nor its messages. Every test fails if another version of etcd lacks the fields.
func installRaftHooks(server *etcdserver.EtcdServer, peerMonitor *monitor.Monitor) *raftObserver {
	node, transport := getField[raft.Node](server, "r", "Node"), getField[rafthttp.Transporter](server, "r", "transport")
	for _, name := range []string{"pipelineProber", "streamProber"} {
		prober := getField[probing.Prober](*transport, name)
		*prober = disabledProber{*prober}
	}
	log := getField[storage.Storage](server, "r", "storage")
	*log = measuredStorage{*log, peerMonitor}
	observer := newRaftObserver(*node, *getField[*time.Ticker](server, "r", "ticker"))
	*node, *transport = observer, &commitFilter{Transporter: haltFilter{*transport, observer}, hasRecentRequest: observer.hasRecentRequest}
	return observer
}

// getField returns the address of the field at path in the struct that pointer refers to.
func getField[T any](pointer any, path ...string) *T {
	field := reflect.ValueOf(pointer).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

func (o *raftObserver) Tick() {
	o.ticker.Reset(wait.AlignPeriod(heartbeatInterval))
	o.mutex.Lock()
	o.tickCount, o.tickTime = o.tickCount+1, time.Now()
	maps.DeleteFunc(o.requesters, func(_ uint64, requestTime time.Time) bool { return time.Since(requestTime) > probeTimeout })
	maps.DeleteFunc(o.messageTicks, func(_ uint64, tick int) bool { return o.tickCount-tick > isolationTickCount })
	maps.DeleteFunc(o.appendTicks, func(memberID uint64, _ int) bool { return o.tickCount-o.messageTicks[memberID] > isolationTickCount })
	o.mutex.Unlock()
	o.Node.Tick()
}

func (o *raftObserver) Step(ctx context.Context, message *raftpb.Message) error {
	o.mutex.Lock()
	o.messageTicks[message.GetFrom()] = o.tickCount
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		o.leaderTime, o.leaderTick = time.Now(), o.tickCount
	case raftpb.MsgProp, raftpb.MsgReadIndex:
		o.requesters[message.GetFrom()] = time.Now()
	case raftpb.MsgAppResp, raftpb.MsgVoteResp:
		delete(o.appendTicks, message.GetFrom())
	default:
	}
	o.mutex.Unlock()
	return o.Node.Step(ctx, message)
}

func (o *raftObserver) recordAppends(sent []*raftpb.Message) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, message := range sent {
		if _, isPending := o.appendTicks[message.GetTo()]; !isPending && message.GetType() == raftpb.MsgApp {
			o.appendTicks[message.GetTo()] = o.tickCount
		}
	}
}

// getLeaderSilence returns for how long this process has run without a message from a leader.
func (o *raftObserver) getLeaderSilence() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.computeLeaderSilence()
}

// computeLeaderSilence needs the mutex.
func (o *raftObserver) computeLeaderSilence() time.Duration {
	silence, tickedDuration := time.Since(o.leaderTime), time.Duration(o.tickCount-o.leaderTick)*heartbeatInterval
	if silence > tickedDuration+heartbeatInterval {
		return tickedDuration
	}
	return silence
}

// isHung reports whether Raft has long stopped ticking, as it does while its disk is stalled.
func (o *raftObserver) isHung() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.tickCount > 0 && time.Since(o.tickTime) > outageTimeout
}

// isSilent includes a member that answers only heartbeats. They have their own connection, and pass a path that loses large packets.
func (o *raftObserver) isSilent(memberID uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	appendTick, isPending := o.appendTicks[memberID]
	return o.tickCount-o.messageTicks[memberID] > isolationTickCount || isPending && o.tickCount-appendTick > isolationTickCount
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

// measuredStorage is etcd's WAL.
type measuredStorage struct {
	storage.Storage
	monitor *monitor.Monitor
}

// Save fsyncs whenever it has entries.
func (s measuredStorage) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		defer s.monitor.StartWrite(monitor.LockWrite)()
	}
	return s.Storage.Save(state, entries)
}

// disabledProber probes no member. etcd's probes only feed its logs and metrics, and need a TLS handshake per member every 4 s.
type disabledProber struct{ probing.Prober }

func (disabledProber) AddHTTP(string, time.Duration, []string) error { return nil }
