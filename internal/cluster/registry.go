// Package cluster maintains the membership table: which nodes exist, where they
// listen and whether they are up. The table affects liveness only.
//
// Each node keeps its own record in the lock current (register.go) and follows
// the whole table: lock nodes in etcd (follow.go), the others through a lock node
// (relay.go), which adds other values of the lock (values.go). Nothing is written while nothing changes: nodes
// probe a fixed number of peers directly and write only to report one that is
// silent (detect.go). Announcements (announce.go) and a cache file (cache.go)
// keep addresses usable while the lock is down.
package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	defaultDownAfter = 10 * time.Second
	lockTimeout      = 3 * time.Second
	retryInterval    = 100 * time.Millisecond
	// spreadPerNode gives a spread of 1.5 s at 3,000 nodes.
	spreadPerNode = 500 * time.Microsecond
)

// BootID identifies one run of a node's process.
type BootID string

// Options configures a Registry.
type Options struct {
	// Self is this node. Its State and Draining fields are ignored.
	Self topology.Node
	// IsStandby, unless nil, names the nodes that a relay answers before all others.
	IsStandby func(topology.NodeName) bool
	Seeds     []topology.Node
	// CacheFile keeps the last known table across restarts.
	CacheFile string
	// Pool is told every node's current address.
	Pool   *peer.Pool
	Server grpc.ServiceRegistrar
	// GetEtcd returns the lock's client. Neither New nor Admit calls it, so the
	// client may itself depend on the registry.
	GetEtcd func() *clientv3.Client
	// SelectRelay returns the lock node from which to read the table, another than
	// failed if possible. If it returns "", the table is read from etcd.
	SelectRelay func(failed topology.NodeName) topology.NodeName
	// RelayedPrefixes select the keys that a lock node sends with the table, for GetRelayedValue.
	RelayedPrefixes []string
	// DownAfter is the silence after which a node is down. The default is 10 s.
	DownAfter time.Duration
	Logger    *slog.Logger
}

// Registry is one node's view of the membership table. It is safe for concurrent use.
type Registry struct {
	pacer         tablePacer
	tableReceived chan struct{}
	firstTable    sync.Once

	options  Options
	bootID   BootID
	snapshot atomic.Pointer[snapshot]
	// ownChange wakes the registration loop.
	ownChange chan struct{}

	isRegistered       atomic.Bool // the lock has held this boot's record
	isFollowing        atomic.Bool // the last attempt to read the lock succeeded
	isQueued           atomic.Bool // a relay can read the lock, but serves other nodes first
	isPublishScheduled atomic.Bool
	// isExpiryScheduled means that a timer will end Node.IsRebooting when it is due.
	isExpiryScheduled atomic.Bool

	relay      relay
	valueCache valueCache
	// relayedValues are from the relay's last response, or nil once a poll has failed.
	relayedValues atomic.Pointer[map[string][]byte]

	mutex    sync.Mutex
	self     topology.Node
	table    table
	removals removalHistory
}

type snapshot struct {
	nodes   []topology.Node
	changed chan struct{} // closed when the snapshot is replaced
}

// New returns a registry that knows the seeds and the cached table, and
// registers the membership service on options.Server.
func New(options Options) (*Registry, error) {
	options.DownAfter = cmp.Or(options.DownAfter, defaultDownAfter)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	r := &Registry{
		tableReceived: make(chan struct{}),
		options:       options,
		bootID:        BootID(rand.Text()[:16]),
		ownChange:     make(chan struct{}, 1),
		self:          options.Self,
		table:         table{},
		removals:      removalHistory{},
	}
	r.pacer = newTablePacer(func() { _, _ = r.readSequence(context.Background()) })
	r.self.State = topology.StateRecovering
	known, err := r.loadKnownNodes()
	if err != nil {
		return nil, err
	}
	for _, node := range known {
		r.table.applyCachedRecord(node)
	}
	r.snapshot.Store(&snapshot{changed: make(chan struct{})})
	r.publishSnapshot()
	clusterpb.RegisterMembershipServer(options.Server, &service{registry: r})
	return r, nil
}

// Run maintains the table until ctx ends. It returns an error that wraps
// ErrClone if another live process has taken this node's name.
func (r *Registry) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		r.followTable(ctx)
		return nil
	})
	for _, loop := range []func(context.Context) error{r.keepRegistered, r.detectFailures, r.keepAnnounced, r.keepCache} {
		group.Go(func() error { return loop(ctx) })
	}
	return group.Wait()
}

// FollowTable replaces Run on a node that must receive no work: it keeps the table current, but does not register.
// It publishes fault as the reason.
func (r *Registry) FollowTable(ctx context.Context, fault string) {
	go r.reportFault(ctx, fault)
	r.followTable(ctx)
}

// Nodes returns every node, down ones included, sorted by name. The caller must
// not modify the result. Until the lock has been read, other nodes are recovering.
func (r *Registry) Nodes() []topology.Node { return r.snapshot.Load().nodes }

// FindNode returns the named element of Nodes.
func (r *Registry) FindNode(name topology.NodeName) (topology.Node, bool) {
	return topology.Find(r.Nodes(), name)
}

// Changed returns a channel that is closed when Nodes or Synced next changes.
// Call it before them to miss no change.
func (r *Registry) Changed() <-chan struct{} { return r.snapshot.Load().changed }

// Synced reports whether this boot has read the table from the lock and is
// registered in it. It is never true for a refused clone.
func (r *Registry) Synced() bool { return r.isRegistered.Load() }

// TableReceived returns a channel that is closed once this boot has read the lock's table.
// Until then, a node without the lock role should make no other call to the lock.
func (r *Registry) TableReceived() <-chan struct{} { return r.tableReceived }

// ListJoinedNodes is like Nodes, but omits this node until it has registered, unless it
// has the lock role. A table of only the seeds and itself would make every starting
// node a standby, and their polling would keep the lock from starting.
func (r *Registry) ListJoinedNodes() []topology.Node {
	self := r.options.Self
	if r.Synced() || self.HasRole(topology.RoleLock) {
		return r.Nodes()
	}
	return slices.DeleteFunc(slices.Clone(r.Nodes()), func(node topology.Node) bool { return node.Name == self.Name })
}

// BootID returns the identifier of this process.
func (r *Registry) BootID() BootID { return r.bootID }

// Waiting lists what the registry is waiting for.
func (r *Registry) Waiting() []string {
	if !r.Synced() {
		return []string{"the lock, to register this node in the membership table"}
	}
	return nil
}

// SetState sets this node's own state, which shows in Nodes at once.
func (r *Registry) SetState(state topology.State) {
	r.updateSelf(func(self *topology.Node) { self.State = state })
}

// SetLogIDPrefixes replaces that field of Options.Self. Nodes has the new value when it returns.
func (r *Registry) SetLogIDPrefixes(prefixes []uint32) {
	r.updateSelf(func(self *topology.Node) { self.LogIDPrefixes = prefixes })
}

// SetFreeBytes reports the free space of the data directory. Every node receives
// each published value, so small changes are ignored: under 2% in a small
// cluster, rising to 25% at 1,150 nodes.
func (r *Registry) SetFreeBytes(freeBytes uint64) {
	percent := min(2+uint64(len(r.Nodes()))/50, 25)
	r.updateSelf(func(self *topology.Node) {
		difference := max(freeBytes, self.FreeBytes) - min(freeBytes, self.FreeBytes)
		if self.FreeBytes == 0 || difference > max(self.FreeBytes/100*percent, 16<<20) {
			self.FreeBytes = freeBytes
		}
	})
}

func (r *Registry) updateSelf(change func(*topology.Node)) {
	r.mutex.Lock()
	previous := r.self
	change(&r.self)
	isChanged := !equalNodes(previous, r.self)
	r.mutex.Unlock()
	if isChanged {
		r.publishSnapshot()
		r.signalOwnChange()
	}
}

func (r *Registry) signalOwnChange() {
	select {
	case r.ownChange <- struct{}{}:
	default:
	}
}

func (r *Registry) getRow(name topology.NodeName) row {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.table[name]
}

// schedulePublish calls publishSnapshot soon, and once for a burst of changes.
func (r *Registry) schedulePublish() {
	if !r.isPublishScheduled.Swap(true) {
		time.AfterFunc(r.getSpread()/5, func() {
			r.isPublishScheduled.Store(false)
			r.publishSnapshot()
		})
	}
}

// publishSnapshot makes the table visible. It takes O(n log n) time for n nodes.
func (r *Registry) publishSnapshot() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := r.table[r.self.Name]
	r.self.Draining = own.Draining
	nodes := r.table.listNodes(r.self, time.Now())
	if slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.IsRebooting }) && !r.isExpiryScheduled.Swap(true) {
		time.AfterFunc(r.options.DownAfter, func() {
			r.isExpiryScheduled.Store(false)
			r.publishSnapshot()
		})
	}
	isNewlyRegistered := own.BootID == r.bootID && !r.Synced()
	if !isNewlyRegistered && slices.EqualFunc(nodes, r.Nodes(), equalNodes) {
		return
	}
	for _, node := range nodes {
		r.options.Pool.SetAddress(node.Name, node.Address)
	}
	previous := r.snapshot.Swap(&snapshot{nodes: nodes, changed: make(chan struct{})})
	if isNewlyRegistered {
		r.isRegistered.Store(true)
	}
	close(previous.changed)
}

// getProbeInterval returns the period from which the other intervals derive.
func (r *Registry) getProbeInterval() time.Duration { return r.options.DownAfter / 10 }

// getSpread returns the period over which the nodes' reactions to one event are
// distributed. It is proportional to the node count, so their total rate is constant.
func (r *Registry) getSpread() time.Duration { return time.Duration(len(r.Nodes())) * spreadPerNode }
