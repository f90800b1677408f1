package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const testDownAfter = time.Second

type testCluster struct {
	t         testing.TB
	peers     *peertest.Cluster
	seeds     []topology.Node
	downAfter time.Duration
	etcd      atomic.Pointer[clientv3.Client] // nil while the lock is down
	nodes     []*testNode
}

type testNode struct {
	*Registry
	peer   *peertest.Peer
	stop   func()
	result chan error
}

// newCluster returns a stopped cluster whose first lockCount nodes have the lock role.
func newCluster(t testing.TB, lockCount, nodeCount int, downAfter time.Duration) *testCluster {
	t.Helper()
	c := &testCluster{t: t, peers: peertest.New(t, lockCount), downAfter: downAfter}
	c.seeds = c.peers.Nodes()
	for i := lockCount; i < nodeCount; i++ {
		c.peers.Add(topology.NodeName(fmt.Sprint("n", i+1)), topology.RoleStorage).Pool.Close() // Each registry has its own pool.
	}
	c.etcd.Store(locktest.Start(t).Etcd())
	return c
}

func startCluster(t *testing.T, nodeCount int) *testCluster {
	t.Helper()
	t.Parallel()
	c := newCluster(t, 3, nodeCount, testDownAfter)
	c.startNodes()
	for _, member := range c.peers.Peers {
		c.waitForState(c.nodes, member.Name, topology.StateReady)
	}
	return c
}

func (c *testCluster) startNodes() {
	for _, member := range c.peers.Peers {
		member.Stop() // A node that has not started refuses connections.
	}
	for _, member := range c.peers.Peers {
		c.nodes = append(c.nodes, c.startNode(member, ""))
	}
}

func (c *testCluster) newRegistry(member *peertest.Peer, cacheFile string) (*Registry, error) {
	if cacheFile == "" {
		cacheFile = filepath.Join(c.t.TempDir(), "nodes.json")
	}
	// The pool is separate from the test peer's, which knows every address.
	pool := peer.NewPool(member.Credentials)
	c.t.Cleanup(pool.Close)
	unreachable := clientv3.NewCtxClient(c.t.Context())
	unreachable.KV = clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(pool.Conn("absent", peer.Commit)), nil)
	unreachable.Watcher = clientv3.NewWatchFromWatchClient(etcdserverpb.NewWatchClient(pool.Conn("absent", peer.Commit)), unreachable)
	return New(Options{
		Self: member.Node, Seeds: c.seeds, CacheFile: cacheFile, Pool: pool, Server: member.Server, DownAfter: c.downAfter,
		RelayedPrefixes: []string{testRelayedPrefix},
		GetEtcd:         func() *clientv3.Client { return cmp.Or(c.etcd.Load(), unreachable) },
		SelectRelay: func(failed topology.NodeName) topology.NodeName {
			others := slices.DeleteFunc(slices.Clone(c.seeds), func(seed topology.Node) bool { return seed.Name == failed && len(c.seeds) > 1 })
			return others[rand.N(len(others))].Name
		},
	})
}

func (c *testCluster) admitNode(member *peertest.Peer, cacheFile string) (*Registry, error) {
	member.Stop()
	registry, err := c.newRegistry(member, cacheFile)
	if err != nil {
		return nil, err
	}
	return registry, registry.Admit(c.t.Context())
}

func (c *testCluster) startNode(member *peertest.Peer, cacheFile string) *testNode {
	c.t.Helper()
	registry, err := c.admitNode(member, cacheFile)
	if err != nil {
		c.t.Fatal(err)
	}
	return c.runNode(member, registry)
}

func (c *testCluster) runNode(member *peertest.Peer, registry *Registry) *testNode {
	member.Start()
	registry.SetState(topology.StateReady)
	ctx, cancel := context.WithCancel(c.t.Context())
	node := &testNode{Registry: registry, peer: member, result: make(chan error, 1)}
	var running sync.WaitGroup
	running.Go(func() { node.result <- registry.Run(ctx) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		member.Stop()
	})
	c.t.Cleanup(node.stop)
	return node
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testutil.WaitUntil(c.t, 30*c.downAfter, description, condition)
}

func (c *testCluster) waitForNode(observers []*testNode, name topology.NodeName, description string, matches func(topology.Node) bool) {
	c.t.Helper()
	for _, observer := range observers {
		c.waitUntil(fmt.Sprintf("%s sees %s as %s", observer.peer.Name, name, description), func() bool {
			node, _ := observer.FindNode(name)
			return matches(node)
		})
	}
}

func (c *testCluster) waitForState(observers []*testNode, name topology.NodeName, state topology.State) {
	c.t.Helper()
	c.waitForNode(observers, name, string(state), func(node topology.Node) bool { return node.State == state })
}

// readHistory returns every record that was ever written.
func (c *testCluster) readHistory() (records []record) {
	c.t.Helper()
	last, err := c.etcd.Load().Get(c.t.Context(), sequenceKey)
	if err != nil {
		c.t.Fatal(err)
	}
	for response := range c.etcd.Load().Watch(c.t.Context(), tablePrefix, clientv3.WithRange(sequenceKey), clientv3.WithRev(1)) {
		for _, event := range response.Events {
			decoded, _ := decodeRecord(string(event.Kv.Key), event.Kv.Value)
			decoded.revision = event.Kv.ModRevision
			records = append(records, decoded)
			if decoded.revision == last.Kvs[0].ModRevision {
				return records
			}
		}
	}
	c.t.Fatal("the watch ended early")
	return nil
}

func (c *testCluster) expectNeverDown() {
	c.t.Helper()
	for _, written := range c.readHistory() {
		if written.State == topology.StateDown {
			c.t.Errorf("%s was marked down", written.Name)
		}
	}
}

func TestSteadyStateWritesNothing(t *testing.T) {
	c := startCluster(t, 5)
	c.nodes[0].SetFreeBytes(1000e9)
	c.waitForNode(c.nodes, "n1", "having 1 TB", func(node topology.Node) bool { return node.FreeBytes == 1000e9 })
	before := len(c.readHistory())
	c.nodes[0].SetFreeBytes(990e9)
	time.Sleep(2 * testDownAfter)
	if history := c.readHistory(); len(history) != before {
		t.Errorf("%d unexpected writes, the first of %+v", len(history)-before, history[before])
	}
}

func TestMostNodesFailAtOnce(t *testing.T) {
	c := startCluster(t, 9)
	for _, node := range c.nodes[1:] {
		node.stop()
	}
	for _, node := range c.nodes[1:] {
		c.waitForState(c.nodes[:1], node.peer.Name, topology.StateDown)
	}
}

func TestDrainRestartAndRemove(t *testing.T) {
	c := startCluster(t, 3)
	if err := c.nodes[0].SetDraining(t.Context(), "n3", true); err != nil {
		t.Fatal(err)
	}
	if err := c.nodes[0].SetDraining(t.Context(), "n9", true); !errors.Is(err, ErrUnknownNode) {
		t.Errorf("SetDraining of an unknown node returned %v", err)
	}
	if c.nodes[0].Remove(t.Context(), "n3") == nil {
		t.Fatal("a running node was removed")
	}
	c.nodes[2].stop()
	c.waitForState(c.nodes[:2], "n3", topology.StateDown)
	c.nodes[2] = c.startNode(c.peers.Peers[2], "")
	c.waitForNode(c.nodes, "n3", "ready and draining", func(node topology.Node) bool { return node.Draining && node.State == topology.StateReady })

	c.nodes[2].stop()
	c.waitForState(c.nodes[:2], "n3", topology.StateDown)
	if err := c.nodes[0].Remove(t.Context(), "n3"); err != nil {
		t.Fatal(err)
	}
	c.nodes[1].stop()
	c.nodes[1] = c.startNode(c.peers.Peers[1], "") // Its seeds still name n3.
	c.waitForNode(c.nodes[:2], "n3", "absent", func(node topology.Node) bool { return node.Name == "" })
}

// wipeLock leaves the existing watches open and silent, as they are on a restored etcd.
func (c *testCluster) wipeLock() *clientv3.Client {
	wiped := clientv3.NewCtxClient(c.t.Context())
	wiped.KV, wiped.Watcher = namespace.NewKV(c.etcd.Load(), "wiped"), namespace.NewWatcher(c.etcd.Load(), "wiped")
	c.etcd.Store(wiped)
	return wiped
}

// copyCache waits until the node's cache file contains text, and returns the path of a copy.
func (c *testCluster) copyCache(node *testNode, text string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "nodes.json")
	c.waitUntil("the cache contains "+text, func() bool {
		content, _ := os.ReadFile(node.options.CacheFile)
		return strings.Contains(string(content), text) && os.WriteFile(path, content, 0o600) == nil
	})
	return path
}

func (c *testCluster) removeNode(node *testNode) {
	c.t.Helper()
	node.stop()
	c.waitForState(c.nodes[:3], node.peer.Name, topology.StateDown)
	if err := c.nodes[0].Remove(c.t.Context(), node.peer.Name); err != nil {
		c.t.Fatal(err)
	}
}

func TestRemovalsOutlastColdStartWithStaleCache(t *testing.T) {
	c := startCluster(t, 4)
	restartLockNodes := func(staleCache, currentCache string) {
		for _, node := range c.nodes {
			node.stop()
		}
		c.wipeLock()
		for i, cacheFile := range []string{staleCache, currentCache, ""} {
			c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
		}
	}
	beforeRemoval := c.copyCache(c.nodes[0], `"n4"`)
	c.removeNode(c.nodes[3])
	afterRemoval := c.copyCache(c.nodes[0], `"n4":true`)
	restartLockNodes(beforeRemoval, c.copyCache(c.nodes[1], `"n4":true`))
	c.waitForNode(c.nodes[:3], "n4", "absent", func(node topology.Node) bool { return node.Name == "" })

	// A stale tombstone must not hide a node that joined again and then failed.
	c.nodes[3] = c.startNode(c.peers.Peers[3], "")
	restartLockNodes(afterRemoval, c.copyCache(c.nodes[1], `"n4":false`))
	c.waitForState(c.nodes[:3], "n4", topology.StateDown)
}

func TestSecondRemovalOutlastsColdStartWithStaleCache(t *testing.T) {
	c := startCluster(t, 4)
	// restartLockNodes lets the first cache restore its record of n4 before the others are read.
	restartLockNodes := func(cacheFiles ...string) {
		for _, node := range c.nodes {
			node.stop()
		}
		c.wipeLock()
		for i, cacheFile := range cacheFiles {
			c.nodes[i] = c.startNode(c.peers.Peers[i], cacheFile)
			c.waitUntil("the lock has a record of n4", func() bool { return c.nodes[i].getRow("n4").revision != 0 })
		}
	}
	c.removeNode(c.nodes[3])
	c.nodes[3] = c.startNode(c.peers.Peers[3], "")
	secondMembership := c.copyCache(c.nodes[0], `"n4":false`)
	c.removeNode(c.nodes[3])
	restartLockNodes(secondMembership, c.copyCache(c.nodes[1], `"n4":true`), "")
	c.waitForNode(c.nodes[:3], "n4", "absent", func(node topology.Node) bool { return node.Name == "" })
}

func TestTableOutlastsRelays(t *testing.T) {
	c := startCluster(t, 6)
	for _, relay := range c.nodes[:2] {
		relay.stop()
		c.waitForState(c.nodes[2:], relay.peer.Name, topology.StateDown)
	}
}

func TestUnreachableNodeRefutesSuspicion(t *testing.T) {
	c := startCluster(t, 3)
	before := len(c.readHistory())
	c.peers.Peers[2].Stop()
	c.waitUntil("three suspicions are refuted", func() bool { return len(c.readHistory()) >= before+6 })
	c.expectNeverDown()
}

func TestLockOutageAndColdStartMarkNobodyDown(t *testing.T) {
	c := startCluster(t, 5)
	etcd := c.etcd.Swap(nil)
	for _, node := range c.nodes[1:] {
		node.stop()
	}
	for i := 1; i < len(c.nodes); i++ {
		c.nodes[i] = c.startNode(c.peers.Peers[i], "")
	}
	time.Sleep(2 * testDownAfter)
	c.waitForState(c.nodes[:1], "n2", topology.StateRecovering)
	c.etcd.Store(etcd)
	for _, member := range c.peers.Peers {
		c.waitForState(c.nodes, member.Name, topology.StateReady)
	}
	c.expectNeverDown()
}

func TestWipedLockIsRepopulated(t *testing.T) {
	c := startCluster(t, 3)
	if err := c.nodes[0].SetDraining(t.Context(), "n2", true); err != nil {
		t.Fatal(err)
	}
	isDraining := func(node topology.Node) bool { return node.Draining && node.State == topology.StateReady }
	c.waitForNode(c.nodes, "n2", "ready and draining", isDraining)
	c.nodes[2].stop()
	wiped := c.wipeLock()
	c.waitUntil("two records are written again", func() bool {
		response, err := wiped.Get(t.Context(), tablePrefix, clientv3.WithRange(sequenceKey))
		return err == nil && response.Count >= 2
	})
	c.waitForState(c.nodes[:2], "n3", topology.StateDown)
	c.waitForNode(c.nodes[:2], "n2", "ready and draining", isDraining)
}

func TestCloneIsRefused(t *testing.T) {
	c := startCluster(t, 4)
	original := c.peers.Peers[3] // not a seed, so the clone does not know its address
	for _, etcd := range []*clientv3.Client{nil, c.etcd.Load()} {
		c.etcd.Store(etcd)
		if _, err := c.admitNode(c.peers.Add("n4", original.Roles...), ""); !errors.Is(err, ErrClone) {
			t.Fatalf("Admit returned %v, expected ErrClone", err)
		}
	}

	// A clone that started while cut off is stopped when it reaches the cluster.
	member := c.peers.Add("n4", original.Roles...)
	registry, err := c.newRegistry(member, "")
	if err != nil {
		t.Fatal(err)
	}
	if err := <-c.runNode(member, registry).result; !errors.Is(err, ErrClone) || registry.Synced() {
		t.Fatalf("Run returned %v with Synced %t, expected ErrClone", err, registry.Synced())
	}
	for _, written := range c.readHistory() {
		if written.Name == "n4" && written.Address != original.Address {
			t.Errorf("a clone wrote %+v", written)
		}
	}
}

func TestMovedNodeIsFoundWithoutTheLock(t *testing.T) {
	c := startCluster(t, 4)
	cacheFile := c.nodes[3].options.CacheFile
	c.nodes[3].stop()
	etcd := c.etcd.Swap(nil)
	c.nodes[2].stop()
	moved := c.peers.Add("n3", c.peers.Peers[2].Roles...)
	c.nodes[2] = c.startNode(moved, "")
	c.nodes[3] = c.startNode(c.peers.Peers[3], cacheFile) // It gets no announcement from n3.
	c.waitForNode(c.nodes, "n3", "moved", func(node topology.Node) bool { return node.Address == moved.Address })
	c.waitUntil("n1 reaches n3", func() bool { return c.nodes[0].ProbeState(t.Context(), "n3") == topology.StateReady })
	c.etcd.Store(etcd)
	c.waitForNode(c.nodes, "n3", "moved and ready", func(node topology.Node) bool {
		return node.Address == moved.Address && node.State == topology.StateReady
	})
}

func TestCacheFile(t *testing.T) {
	c := startCluster(t, 4)
	var content []byte
	c.waitUntil("n4 is cached", func() bool {
		content, _ = os.ReadFile(c.nodes[0].options.CacheFile)
		return strings.Contains(string(content), `"n4"`)
	})
	for text, expectedCount := range map[string]int{
		string(content):                                     4,
		string(content[:len(content)/2]):                    3,
		strings.Replace(string(content), `"n4"`, `"n5"`, 1): 3,
		`{"version": 2, "nodes": 0}`:                        0,
	} {
		path := filepath.Join(t.TempDir(), "nodes.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		registry, err := c.newRegistry(c.peers.Add("n1"), path)
		if errors.Is(err, errNewerFormat) != (expectedCount == 0) || err == nil && len(registry.Nodes()) != expectedCount {
			t.Errorf("cache %s: error %v, expected %d nodes", text, err, expectedCount)
		}
	}
}
