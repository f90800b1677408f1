// Package member runs the embedded etcd member of a node with the lock role.
//
// A member never resumes from its own disk, which may have been rolled back. It
// joins the running cluster empty, as a learner. If no cluster has a leader, the
// nodes found a new one from the latest lock records on their disks.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

const (
	stepInterval, servingStepInterval = 25 * time.Millisecond, 100 * time.Millisecond
	// stepTimeout bounds each wait of a join or founding separately, so that a slow start or disk discards no progress.
	stepTimeout = 10 * time.Second
	// leaderlessTimeout exceeds several rounds of an election. A member then offers a cold start.
	leaderlessTimeout = 1500 * time.Millisecond
	// absenceTimeout is how long a cold start waits for the nodes beyond a majority.
	absenceTimeout = 3 * time.Second
	// foundingTimeout is how long each node has to found the cluster before the next one tries.
	foundingTimeout = 5 * time.Second
	// openingTimeout is how long a founder waits for a majority to join. Its Raft port may be unreachable.
	openingTimeout = stepTimeout + foundingTimeout
	// outageTimeout is how long a member may be unreachable before it is removed.
	outageTimeout = 10 * time.Second
)

// Options configures a Member.
type Options struct {
	Name topology.NodeName
	// Directory receives one subdirectory each time that etcd starts.
	Directory                        string
	ListenAddress, AdvertisedAddress string
	TLS                              pki.Files
	Pool                             *peer.Pool
	Server                           grpc.ServiceRegistrar
	Nodes                            func() []topology.Node
	Monitor                          *monitor.Monitor
	// ListPreferredLeaders returns the nodes that are likely to write most transactions, in that order.
	ListPreferredLeaders func() []topology.NodeName
	// Fail is called when etcd cannot continue, and must lead to a restart of the process.
	Fail   func(error)
	Logger *slog.Logger
}

// Member is safe for concurrent use.
type Member struct {
	options    Options
	bootID     uint64
	peers      peerTable
	etcdLogger *zap.Logger
	// lifecycleMutex is held while etcd starts or stops.
	lifecycleMutex sync.Mutex
	// coldStartTime is when this node began to wait for another founder, or zero.
	coldStartTime time.Time
	// recordsByFile caches the old WAL files. Reading them takes up to a second of CPU,
	// so on a busy node only a repeated Collect may answer in time.
	recordsByFile map[string]recordSet
	// yieldCount is how many of this node's clusters no majority has joined since it last served.
	yieldCount atomic.Uint32
	// joinDelay doubles with each admission after which etcd did not start, and gives nextJoinTime.
	joinDelay    time.Duration
	nextJoinTime time.Time
	// membershipMutex serializes membership changes, of which Raft allows one at a time.
	membershipMutex sync.Mutex
	// probeMutex admits one replaceFailedLeader at a time, and electionMutex one runCampaigns.
	probeMutex, electionMutex sync.Mutex
	// current is nil unless the node is a voter.
	current atomic.Pointer[instance]
	problem atomic.Pointer[error]
	// swapCount counts the transactions that this member has answered, and that write lock records through another leader.
	// Those of its own leadership would make it reclaim that role after a pause.
	swapCount   atomic.Int64
	hasResigned atomic.Bool
}

// New registers the member's services. Run starts etcd.
func New(options Options) *Member {
	m := &Member{options: options, bootID: rand.Uint64(), recordsByFile: map[string]recordSet{}, peers: peerTable{pool: options.Pool, views: map[topology.NodeName]*peerView{}}}
	m.etcdLogger = newEtcdLogger(options.Logger, options.Fail)
	m.problem.Store(new(errors.New("contacting the other lock nodes")))
	lockpb.RegisterMemberServer(options.Server, &memberServer{member: m})
	etcdserverpb.RegisterKVServer(options.Server, &kvServer{member: m})
	etcdserverpb.RegisterWatchServer(options.Server, &kvServer{member: m})
	return m
}

// Run keeps the node a voter until ctx ends.
func (m *Member) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		problem := m.runStep(ctx)
		m.problem.Store(&problem)
		if problem == nil {
			wait.SleepPeriod(ctx, servingStepInterval)
		} else {
			time.Sleep(stepInterval)
		}
	}
	m.lifecycleMutex.Lock()
	defer m.lifecycleMutex.Unlock()
	m.stopInstance()
	return nil
}

// runStep takes the next action, and returns what keeps the node from serving.
func (m *Member) runStep(ctx context.Context) error {
	names := lock.ListNodes(m.options.Nodes())
	views := m.peers.refresh(ctx, slices.DeleteFunc(slices.Clone(names), func(name topology.NodeName) bool { return name == m.options.Name }), m.isPollDue)
	m.lifecycleMutex.Lock()
	defer m.lifecycleMutex.Unlock()

	current, majority := m.current.Load(), m.computeMajority()
	if current != nil {
		current.refreshState(majority)
	}
	leader := findLeader(views)
	switch {
	case current != nil && current.raftNode.isHalted.Load():
		m.options.Logger.Warn("replacing the lock member, because etcd found no free file descriptor")
		m.stopInstance()
		return errors.New("replacing a halted member")
	case current != nil && slices.ContainsFunc(views, current.isSupersededBy):
		m.stopInstance()
		return errors.New("leaving a superseded membership")
	case leader != nil && current == nil && time.Now().Before(m.nextJoinTime):
		return *m.problem.Load()
	case leader != nil && current == nil:
		return m.logFailure(m.joinCluster(ctx, leader.name))
	case leader == nil && m.isIdle():
		if err := m.checkColdStart(views, majority); err != nil {
			return err
		}
		return m.logFailure(m.foundCluster(ctx, views, majority))
	case !current.hasLeader():
		return errors.New("electing a leader")
	case !current.isOpen.Load() && current.isLeader() && time.Since(current.voterTime) > openingTimeout:
		m.yieldCount.Add(1)
		m.stopInstance()
		return m.logFailure(fmt.Errorf("no majority joined within %s; check that the lock nodes reach %s", openingTimeout, m.options.AdvertisedAddress))
	case !current.isOpen.Load():
		return fmt.Errorf("admitting members until %d vote", majority)
	case current.isLeader():
		m.maintainCluster(ctx, views, majority)
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := current.reclaimSpace(ctx, storage.DefaultQuotaBytes); err != nil {
		m.options.Logger.Warn("cannot reclaim the lock's space", "error", err)
	}
	m.attractLeadership(ctx, current)
	m.yieldCount.Store(0)
	m.joinDelay = 0
	return nil
}

// runWithStepTimeout gives one wait of a join or founding its own stepTimeout.
func runWithStepTimeout(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return run(ctx)
}

// computeMajority counts the lock nodes, except the drained ones that do not answer. Nodes
// that disagree may found two clusters, which storage treats as a rollback of the lock.
func (m *Member) computeMajority() int {
	nodeCount := 0
	for _, node := range m.options.Nodes() {
		if node.HasRole(topology.RoleLock) && (!node.Draining || !m.peers.isFailing(node.Name)) {
			nodeCount++
		}
	}
	return nodeCount/2 + 1
}

// isPollDue spares a follower the polls of the nodes that it has seen in its own cluster.
func (m *Member) isPollDue(view *peerView) bool {
	current := m.getServingInstance()
	if current == nil {
		return true
	}
	isFollower := current.hasLeader() && !current.isLeader()
	return time.Since(view.statusTime) > servingPollInterval && (!isFollower || view.status.GetClusterId() != uint64(current.Server.Cluster().ID()))
}

// logFailure logs err unless it is transient or repeats the previous step's.
func (m *Member) logFailure(err error) error {
	if err != nil && status.Code(err) != codes.Unavailable && err.Error() != fmt.Sprint(*m.problem.Load()) {
		m.options.Logger.Warn("lock member did not start", "error", err)
	}
	return err
}

// findLeader returns the leader of the cluster that has precedence over the others, or nil.
func findLeader(views []peerView) (leader *peerView) {
	for i, view := range views {
		if view.status.GetIsLeader() && (leader == nil || hasPrecedence(view.status, leader.status)) {
			leader = &views[i]
		}
	}
	return leader
}

// hasPrecedence reports whether cluster x replaces cluster y. Age comes before the arbitrary
// ID, so that a cluster founded with a clone yields to the original's.
func hasPrecedence(x, y *lockpb.Status) bool {
	if x.ClusterId == y.ClusterId {
		return x.RaftTerm > y.RaftTerm // A leader with a stalled disk never learns that it was replaced.
	}
	if x.IsOpen != y.IsOpen {
		return x.IsOpen
	}
	if difference := time.Duration(x.ClusterAgeNanoseconds - y.ClusterAgeNanoseconds); difference.Abs() > absenceTimeout {
		return difference > 0
	}
	return x.ClusterId > y.ClusterId
}

func (m *Member) isIdle() bool {
	current := m.current.Load()
	return current == nil || !current.hasLeader() && time.Since(*current.lastLeaderTime.Load()) > leaderlessTimeout
}

// stopInstance needs lifecycleMutex.
func (m *Member) stopInstance() {
	if current := m.current.Swap(nil); current != nil {
		current.stop()
	}
}

// IsServing reports whether the member votes in an open cluster, and has or
// recently had a leader.
func (m *Member) IsServing() bool { return m.getServingInstance() != nil }

func (m *Member) getServingInstance() *instance {
	if current := m.current.Load(); current != nil && current.isOpen.Load() && !m.isIdle() {
		return current
	}
	return nil
}

// IsLeader reports whether the member is etcd's leader.
func (m *Member) IsLeader() bool {
	current := m.current.Load()
	return current != nil && current.isLeader()
}

// Waiting says why the member is not serving.
func (m *Member) Waiting() []string {
	if problem := *m.problem.Load(); problem != nil {
		return []string{"the lock: " + problem.Error()}
	}
	return nil
}
