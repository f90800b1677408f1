// Package sequencertest runs one shard's sequencers and write set inside a test's
// process, with real replicas and gRPC, and a lock in memory.
package sequencertest

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Shard is the name of the only shard.
const Shard ct.ShardName = "2027h1"

// Timeout bounds each wait.
const Timeout = time.Minute

// Issuer is the chain of every submission.
var Issuer = ct.NewIssuer([]byte("issuer"))

// Cluster has three nodes with every role.
type Cluster struct {
	*peertest.Cluster
	Signer  *ct.Signer
	Members map[topology.NodeName]*Member

	t         testing.TB
	nodes     []topology.Node
	lock      memoryLock
	stopNodes map[topology.NodeName]func()
}

// Member is one node of a Cluster.
type Member struct {
	WriteSets *writeset.Client
	Replicas  *replica.Set
	// DiskReadLock stalls the reads of the node's files while it is locked.
	DiskReadLock sync.RWMutex
}

// Client is a peer that runs no service.
type Client struct {
	*peertest.Peer
	Sequencer *sequencer.Client
	WriteSets *writeset.Client

	t testing.TB
}

// Start does not create the shard. The nodes stop when the test ends.
func Start(t testing.TB) *Cluster {
	c := &Cluster{Cluster: peertest.New(t, 3), Members: map[topology.NodeName]*Member{}, t: t, stopNodes: map[topology.NodeName]func(){}}
	c.Signer = testutil.Must(ct.NewSigner(Shard, "log.example/2027h1", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	c.nodes = c.Nodes()
	for _, node := range c.Peers {
		c.startNode(node)
	}
	return c
}

func (c *Cluster) listNodes() []topology.Node { return c.nodes }

func (c *Cluster) startNode(node *peertest.Peer) {
	logger := slog.New(slog.DiscardHandler)
	settings := map[ct.ShardName]protocol.Settings{c.Signer.Name: {WriteSetSize: len(c.nodes)}}
	member := new(Member)
	c.Members[node.Name] = member
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			member.DiskReadLock.RLock()
			defer member.DiskReadLock.RUnlock()
		}
		return nil
	}))
	replicas, err := replica.Open(replica.Options{
		Name: node.Name, Logs: []*ct.Log{c.Signer.Log}, FS: pebblefs.Adapt(disk), Directory: "/wal",
		Settings: settings, WallClock: time.Now, Fail: func(err error) { panic(err) }, Logger: logger,
	})
	require.NoError(c.t, err)
	member.Replicas = replicas
	transport := writeset.Transport{Pool: node.Pool, Replicas: replicas}
	member.WriteSets = writeset.NewClient(writeset.Options{Transport: transport, Logs: []*ct.Log{c.Signer.Log}, Lock: &c.lock, Nodes: c.listNodes, WriteSetSize: len(c.nodes)})
	member.WriteSets.RegisterServer(node.Server)
	service := sequencer.NewService(sequencer.Options{
		Monitor: monitor.New(node.Name, time.Now),
		Name:    node.Name, Signers: []*ct.Signer{c.Signer}, Lock: &c.lock,
		Settings:  settings,
		Transport: transport, Nodes: c.listNodes, WallClock: time.Now, Logger: logger,
	})
	service.Register(node.Server)
	node.Start()

	ctx, cancel := context.WithCancel(c.t.Context())
	var running errgroup.Group
	running.Go(func() error { return service.Run(ctx) })
	c.stopNodes[node.Name] = sync.OnceFunc(func() {
		cancel()
		node.Stop()
		require.NoError(c.t, running.Wait())
	})
	c.t.Cleanup(c.stopNodes[node.Name])
}

// StopNode stops a node without a handover.
func (c *Cluster) StopNode(name topology.NodeName) { c.stopNodes[name]() }

// AddClient returns a client whose certificate has roles.
func (c *Cluster) AddClient(name topology.NodeName, roles ...topology.Role) *Client {
	client := &Client{Peer: c.Add(name, roles...), t: c.t}
	client.WriteSets = writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: client.Pool}, Logs: []*ct.Log{c.Signer.Log}, Lock: &c.lock, Nodes: c.listNodes, WriteSetSize: len(c.nodes),
	})
	client.Sequencer = sequencer.NewClient(sequencer.ClientOptions{
		Pool: client.Pool, Nodes: c.listNodes, Shards: []ct.ShardName{Shard}, WriteSets: client.WriteSets,
	})
	return client
}

// CreateShard returns the client that created the shard. It has the operator and submit roles.
func (c *Cluster) CreateShard() *Client {
	client := c.AddClient("operator", pki.RoleOperator, topology.RoleSubmit)
	testutil.WaitUntil(c.t, Timeout, "the shard is created", func() bool {
		err := client.Sequencer.Create(c.t.Context(), Shard)
		return err == nil || errors.Is(err, sequencer.ErrAlreadyExists)
	})
	return client
}

// NewSubmission returns a submission whose certificate is content.
func NewSubmission(content string) sequencer.Submission {
	entry := ct.Entry{Certificate: []byte(content), Chain: []ct.Fingerprint{Issuer.Fingerprint}}
	return sequencer.Submission{Leaf: testutil.Must(entry.Encode()), Issuers: []ct.Issuer{Issuer}}
}

// SubmitEntry repeats NewSubmission(content) until it has a result. It omits the queue delay, so that results are comparable.
func (c *Client) SubmitEntry(content string) sequencer.Result {
	c.t.Helper()
	var results []sequencer.Result
	testutil.WaitUntil(c.t, Timeout, "the submission has a result", func() bool {
		var err error
		results, err = c.Sequencer.Submit(c.newAttemptContext(), Shard, []sequencer.Submission{NewSubmission(content)})
		return err == nil && results[0].Outcome != sequencer.Retry
	})
	results[0].QueueDelay = 0
	return results[0]
}

// DescribeShard repeats Describe until a majority answers.
func (c *Client) DescribeShard() (description writeset.Description) {
	c.t.Helper()
	testutil.WaitUntil(c.t, Timeout, "a majority of the write set answers", func() bool {
		var err error
		description, err = c.WriteSets.Describe(c.newAttemptContext(), Shard)
		return err == nil
	})
	return description
}

func (c *Client) newAttemptContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout/10)
	c.t.Cleanup(cancel)
	return ctx
}

type memoryLock struct {
	mutex  sync.Mutex
	record []byte
}

func (l *memoryLock) Get(context.Context, ct.LogID) ([]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.record, nil
}

func (l *memoryLock) SwapRecords(_ context.Context, swaps []lock.Swap) ([][]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.ContainsFunc(swaps[0].Expected, func(expected []byte) bool { return bytes.Equal(l.record, expected) }) {
		l.record = swaps[0].Next
	}
	return [][]byte{l.record}, nil
}
