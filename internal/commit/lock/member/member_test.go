package member

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
)

// testCluster is real members and a sequencer's client. record is the last
// one whose swap was acknowledged.
type testCluster struct {
	testing.TB
	ports  ports.Allocator
	peers  *peertest.Cluster
	nodes  []*testNode
	client *lock.Client
	signer *ct.Signer
	record protocol.LockRecord
}

type testNode struct {
	*peertest.Peer
	directory string
	member    *Member
	stop      func()
}

func (c *testCluster) checkError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	return startMembers(t, 3)
}

func startMembers(t testing.TB, memberCount int) *testCluster {
	c := &testCluster{TB: t, peers: peertest.New(t, memberCount)}
	t.Cleanup(c.ports.Close)
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32))
	c.checkError(err)
	c.signer, err = ct.NewSigner("shard", "log.example/shard", key)
	c.checkError(err)
	c.client = lock.NewEmbeddedClient(c.peers.Add("sequencer", topology.RoleSequencer).Pool, c.peers.Nodes, nil, lock.FastRetries)
	c.peers.Add("storage", topology.RoleStorage)
	for i, p := range c.peers.Peers[:memberCount] {
		c.nodes = append(c.nodes, &testNode{Peer: p, directory: t.TempDir()})
		c.startNode(c.nodes[i])
	}
	c.waitForVoters()
	c.commit()
	return c
}

func (c *testCluster) reserveAddress() string {
	port, err := c.ports.Reserve(1)
	c.checkError(err)
	return ports.FormatAddress(port)
}

// startNode starts a member at a new Raft address.
func (c *testCluster) startNode(node *testNode) {
	address := c.reserveAddress()
	c.startNodeAt(node, address, address)
}

func (c *testCluster) startNodeAt(node *testNode, listenAddress, advertisedAddress string) {
	node.member = New(Options{
		Name: node.Name, Directory: node.directory, ListenAddress: listenAddress, AdvertisedAddress: advertisedAddress, TLS: node.Credentials.Files,
		Pool: node.Pool, Server: node.Server, Nodes: c.peers.Nodes, Fail: func(err error) { c.Error(err) },
		Monitor: monitor.New(node.Name, time.Now), ListPreferredLeaders: func() []topology.NodeName { return nil },
		Logger: slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", node.Name),
	})
	node.Start()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.member.Run(ctx) }()
	node.stop = sync.OnceFunc(func() {
		cancel()
		node.Stop()
		c.checkError(<-result)
	})
	c.Cleanup(node.stop)
}

func (c *testCluster) waitForVoters() {
	c.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, node := range c.nodes {
		for !node.member.IsServing() {
			time.Sleep(10 * time.Millisecond)
			if time.Now().After(deadline) {
				c.Fatalf("%s is waiting for %v", node.Name, node.member.Waiting())
			}
		}
	}
}

func (c *testCluster) waitForProblem(node *testNode, text string) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(strings.Join(node.member.Waiting(), ""), text); {
		time.Sleep(10 * time.Millisecond)
		if time.Now().After(deadline) {
			c.Fatalf("%s is waiting for %v, expected %q", node.Name, node.member.Waiting(), text)
		}
	}
}

// commit swaps the last acknowledged record for a new one, so it fails if that one is lost.
func (c *testCluster) commit() {
	c.Helper()
	head := protocol.Head{Membership: protocol.Membership{Current: protocol.WriteSet{"n1"}}}
	head.Timestamp = c.record.Head.Timestamp + 1
	next := protocol.NewLockRecord(c.signer, protocol.Epoch{}, head.Authenticate(c.signer))
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	records, err := c.client.SwapRecords(ctx, []lock.Swap{{ID: c.signer.ID, Expected: [][]byte{c.record.Encoded}, Next: next.Encoded}})
	current := records[0]
	c.checkError(err)
	if !bytes.Equal(current, next.Encoded) {
		c.Fatalf("the acknowledged record %d is lost", c.record.Head.Timestamp)
	}
	c.record = next
}

func (c *testCluster) copyDirectory(destination, source string) {
	c.checkError(errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source))))
}

func TestSchedule01ColdStartKeepsRecordThatOnlyOneDiskHolds(t *testing.T) {
	c := startCluster(t)
	fresh, restored, lagging, snapshot := c.nodes[2], c.nodes[0], c.nodes[1], t.TempDir()
	restored.stop()
	c.copyDirectory(snapshot, restored.directory)
	c.startNode(restored)
	c.waitForVoters()
	lagging.stop()
	c.commit()
	fresh.stop()
	restored.stop()
	c.copyDirectory(restored.directory, snapshot)
	for _, node := range c.nodes {
		c.startNode(node)
	}
	c.commit()
}

func TestSchedule14RestartWhileAnotherMemberIsDead(t *testing.T) {
	c := startCluster(t)
	c.nodes[0].stop()
	c.commit()
	c.nodes[1].stop()
	c.startNode(c.nodes[1])
	c.commit()
}

func TestRandomRestartsWithOneStaleDiskLoseNoRecord(t *testing.T) {
	c, random := startCluster(t), rand.New(rand.NewPCG(1, 1))
	for round := range 6 {
		restarted := random.Perm(3)[:1+round%3]
		for _, index := range restarted {
			c.nodes[index].stop()
		}
		files, err := filepath.Glob(filepath.Join(c.nodes[restarted[0]].directory, "*", "member", "wal", "*.wal"))
		c.checkError(err)
		if round%2 == 0 {
			c.checkError(os.Remove(files[0]))
		} else {
			c.checkError(os.Truncate(files[0], random.Int64N(1000)))
		}
		for _, index := range slices.Backward(restarted) {
			c.startNode(c.nodes[index])
		}
		c.commit()
		c.waitForVoters()
		c.commit()
	}
}

func TestOnlySequencersWriteRecordsAndOnlyLockNodesJoin(t *testing.T) {
	c := startCluster(t)
	pool := c.peers.Peers[4].Pool
	client := lock.NewEmbeddedClient(pool, c.peers.Nodes, nil, lock.FastRetries)
	_, err := client.Etcd().Put(t.Context(), "/nodes/storage", `{"name": "storage"}`)
	c.checkError(err)
	_, swapErr := client.SwapRecords(t.Context(), []lock.Swap{{ID: c.signer.ID, Expected: [][]byte{c.record.Encoded}, Next: []byte("value")}})
	_, deleteErr := client.Etcd().Delete(t.Context(), "/", clientv3.WithPrefix())
	_, joinErr := lockpb.NewMemberClient(pool.Conn("n1", peer.Commit)).Join(t.Context(), &lockpb.JoinRequest{})
	for i, err := range []error{swapErr, deleteErr, joinErr} {
		if status.Code(err) != codes.PermissionDenied {
			t.Errorf("call %d: error %v, expected PermissionDenied", i, err)
		}
	}
}

func TestNodeWhoseRaftPortIsInUseDoesNotBlockOtherJoins(t *testing.T) {
	c := startCluster(t)
	conflictingListener, err := net.Listen("tcp", c.reserveAddress())
	c.checkError(err)
	defer conflictingListener.Close()
	founder, faulty, healthy := c.nodes[0], c.nodes[1], c.nodes[2]
	faulty.stop()
	healthy.stop()
	c.startNodeAt(faulty, conflictingListener.Addr().String(), c.reserveAddress())
	c.waitForProblem(founder, "admitting members")
	c.waitForProblem(faulty, "address already in use")
	c.startNode(healthy)
	c.commit()
}

func TestFounderWithUnreachableRaftPortYields(t *testing.T) {
	c := startCluster(t)
	for _, node := range c.nodes {
		node.stop()
	}
	c.startNodeAt(c.nodes[0], c.reserveAddress(), c.reserveAddress())
	c.startNode(c.nodes[1])
	c.startNode(c.nodes[2])
	c.commit()
}

func TestLearnerJoinsAfterLogCompaction(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	followers[0].stop()
	current := leader.member.current.Load()
	c.checkError(parallel.Visit(t.Context(), 64, make([]byte, current.Server.Cfg.SnapshotCount+1), func(ctx context.Context, _ byte) error {
		_, err := current.runTransaction(ctx, lock.NewSwap([]byte("key"), nil, []byte("value")))
		return err
	}))
	c.startNode(followers[0])
	c.waitForVoters()
	leader.stop()
	c.commit()
}

func TestListenAddressNeedsNoIPAddress(t *testing.T) {
	c := startCluster(t)
	node, address := c.nodes[2], c.reserveAddress()
	node.stop()
	c.startNodeAt(node, strings.TrimPrefix(address, "127.0.0.1"), address)
	c.waitForVoters()
}

func TestByteOrderMarkInTLSFileIsReported(t *testing.T) {
	c := startCluster(t)
	node := c.nodes[2]
	node.stop()
	content, err := os.ReadFile(node.Credentials.CAFile)
	c.checkError(errors.Join(err, os.WriteFile(node.Credentials.CAFile, append([]byte("\ufeff"), content...), 0o600)))
	c.startNode(node)
	c.waitForProblem(node, "byte order mark")
}

// A node that needs longer than the timeout of Collect must succeed at the next call.
func TestOldWALIsReadOnce(t *testing.T) {
	c := startCluster(t)
	node, records := c.nodes[0], recordSet{}
	c.checkError(node.member.current.Load().installRecords(t.Context(), recordSet{lock.RecordPrefix + "key": c.record.Encoded}))
	node.stop()
	node.member.readRecords(recordSet{}, "")
	files, err := filepath.Glob(filepath.Join(node.directory, "*", "member", "wal", "*.wal"))
	c.checkError(errors.Join(err, os.Truncate(files[0], 0)))
	node.member.readRecords(records, "")
	if len(records) == 0 {
		t.Fatal("the second call read the file again")
	}
}
