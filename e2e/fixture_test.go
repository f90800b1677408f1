package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/load"
)

const (
	// backgroundRate is low so that several clusters can share two cores.
	backgroundRate = 60
	// refusalDuration outlasts the timeouts after which nodes attempt a takeover or a cold start.
	refusalDuration = 8 * time.Second
	tileWidth       = 256
	segmentSize     = 65536
)

type nodeList = []*harness.Node

// fixture wraps a cluster with operations that fail the test on an error.
type fixture struct {
	*harness.Cluster
	t *testing.T
}

func newFixture(t *testing.T, cluster *harness.Cluster) fixture {
	t.Cleanup(func() {
		cluster.Close()
		if t.Failed() {
			t.Log(cluster.FormatLogs(40))
		}
	})
	return fixture{cluster, t}
}

// startIdleCluster marks the test as parallel and starts a cluster.
func startIdleCluster(t *testing.T, options harness.Options) fixture {
	t.Helper()
	t.Parallel()
	return startSerialCluster(t, options)
}

// startSerialCluster is for tests with a limit on a duration, which would otherwise measure the other tests' use of the processors.
func startSerialCluster(t *testing.T, options harness.Options) fixture {
	t.Helper()
	options.Directory, options.Binaries = t.ArtifactDir(), binaries
	cluster, err := harness.Start(t.Context(), options)
	require.NoError(t, err)
	return newFixture(t, cluster)
}

// startCluster is startIdleCluster with background load.
func startCluster(t *testing.T, options harness.Options) fixture {
	t.Helper()
	cluster := startIdleCluster(t, options)
	cluster.startLoad()
	return cluster
}

// startDev marks the test as parallel and runs `tilelog dev` with three nodes.
func startDev(t *testing.T, arguments ...string) (fixture, *harness.Dev) {
	t.Helper()
	t.Parallel()
	return startSerialDev(t, arguments...)
}

// startSerialDev is to startDev what startSerialCluster is to startIdleCluster.
func startSerialDev(t *testing.T, arguments ...string) (fixture, *harness.Dev) {
	t.Helper()
	dev, err := harness.NewDev(harness.DevOptions{Directory: t.ArtifactDir(), Binary: binaries[harness.Tilelog], NodeCount: 3, Arguments: arguments})
	require.NoError(t, err)
	cluster := newFixture(t, dev.Cluster)
	require.NoError(t, dev.Start(t.Context()))
	return cluster, dev
}

// startLoad returns once the background load has added entries.
func (cluster fixture) startLoad() {
	initialSize := cluster.readCheckpoint(cluster.Nodes[0]).TreeSize
	options := harness.NewLoadOptions(backgroundRate)
	options.RetryTimeout *= time.Duration(*inputScale) // Retries must outlast a scaled outage.
	_, err := cluster.StartLoad(cluster.t.Context(), options)
	require.NoError(cluster.t, err)
	cluster.waitForStatus(cluster.Nodes[:1], "the tree to grow", func(status harness.Status) bool { return status.Shards[0].TreeSize > initialSize+5 })
}

// appendEntries adds exactly entryCount recorded entries to the first shard.
func (cluster fixture) appendEntries(entryCount int) {
	if entryCount == 0 {
		return
	}
	options := harness.NewLoadOptions(0)
	options.Target, options.Shards = cluster.Target, []string{cluster.Target.Logs[0].Name}
	options.Connections, options.DuplicateShare = min(entryCount, 128), 0
	options.CorpusFile = filepath.Join(cluster.Directory, "corpus")
	require.NoError(cluster.t, load.WriteCorpus(cluster.t.Context(), options, entryCount))
	defer os.Remove(options.CorpusFile)
	report, err := cluster.RunLoad(cluster.t.Context(), options)
	require.NoError(cluster.t, err)
	require.EqualValues(cluster.t, entryCount, report.Receipts)
}

func (cluster fixture) findSequencer(nodes ...*harness.Node) *harness.Node {
	sequencer, err := harness.FindSequencer(cluster.t.Context(), nodes...)
	require.NoError(cluster.t, err)
	return sequencer
}

// findRoles returns the sequencer and the two other nodes of a three-node cluster.
func (cluster fixture) findRoles() (sequencer, second, third *harness.Node) {
	sequencer = cluster.findSequencer(cluster.Nodes...)
	others := cluster.Exclude(sequencer)
	return sequencer, others[0], others[1]
}

func (cluster fixture) killNodes(nodes ...*harness.Node) {
	cluster.logStep("kill %v", nodes)
	require.NoError(cluster.t, harness.KillNodes(nodes...))
}

func (cluster fixture) startNodes(nodes ...*harness.Node) {
	cluster.logStep("start %v", nodes)
	require.NoError(cluster.t, harness.StartNodes(nodes...))
}

func (cluster fixture) stopNodes(nodes ...*harness.Node) {
	cluster.logStep("stop %v", nodes)
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return node.Stop(cluster.t.Context()) })
	}
	require.NoError(cluster.t, group.Wait())
}

// restartNodes kills and starts the nodes, without waiting for readiness.
func (cluster fixture) restartNodes(nodes ...*harness.Node) {
	cluster.killNodes(nodes...)
	cluster.startNodes(nodes...)
}

func (cluster fixture) logStep(format string, arguments ...any) {
	cluster.t.Log(time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (cluster fixture) takeSnapshots(nodes ...*harness.Node) []*disk.Snapshot {
	var snapshots []*disk.Snapshot
	for _, node := range nodes {
		snapshot, err := node.TakeSnapshot()
		require.NoError(cluster.t, err)
		snapshots = append(snapshots, snapshot)
	}
	return snapshots
}

func (cluster fixture) restoreSnapshots(method disk.RestoreMethod, snapshots ...*disk.Snapshot) {
	for _, snapshot := range snapshots {
		require.NoError(cluster.t, snapshot.Restore(method))
	}
}

func (cluster fixture) waitUntil(check func() error) {
	require.NoError(cluster.t, harness.WaitUntil(cluster.t.Context(), check))
}

func (cluster fixture) waitForStatus(nodes nodeList, expectation string, predicate func(harness.Status) bool) {
	require.NoError(cluster.t, harness.WaitForStatus(cluster.t.Context(), nodes, expectation, predicate))
}

func (cluster fixture) waitForWriteSetSize(size int, nodes ...*harness.Node) {
	cluster.waitForStatus(nodes, fmt.Sprintf("a write set of %d", size), func(status harness.Status) bool { return len(status.Shards[0].WriteSet) == size })
}

func (cluster fixture) waitUntilReady(nodes ...*harness.Node) {
	require.NoError(cluster.t, harness.WaitUntilReady(cluster.t.Context(), nodes...))
	cluster.logStep("ready %v", nodes)
}

func (cluster fixture) waitForWrites(nodes ...*harness.Node) {
	require.NoError(cluster.t, harness.WaitForWrites(cluster.t.Context(), nodes...))
	cluster.logStep("receipts from %v", nodes)
}

// readCheckpoint returns the node's first successful answer.
func (cluster fixture) readCheckpoint(node *harness.Node) (checkpoint harness.Checkpoint) {
	cluster.waitUntil(func() (err error) {
		checkpoint, err = node.ReadCheckpoint(cluster.t.Context())
		return err
	})
	return checkpoint
}

// readPath returns the node's first successful answer for a path under the shard's prefix.
func (cluster fixture) readPath(node *harness.Node, path string) (body []byte) {
	cluster.waitUntil(func() (err error) {
		body, err = cluster.FetchBody(cluster.t.Context(), node.GetShardURL(path))
		return err
	})
	return body
}

func (cluster fixture) issueChain() [][]byte {
	chain, err := cluster.IssueChain(0)
	require.NoError(cluster.t, err)
	return chain
}

// logChain submits chain until it gets a receipt, and returns the leaf index.
func (cluster fixture) logChain(node *harness.Node, chain [][]byte) int64 {
	var receipt struct {
		Extensions []byte `json:"extensions"`
	}
	cluster.waitUntil(func() error {
		response, err := node.SubmitChain(cluster.t.Context(), chain)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("expected a receipt, got %v", response)
		}
		return json.Unmarshal(response.Body, &receipt)
	})
	// The leaf_index extension is a type, a two-byte length and a five-byte index.
	require.Len(cluster.t, receipt.Extensions, 8)
	return int64(binary.BigEndian.Uint64(receipt.Extensions) & (1<<40 - 1))
}

// submitRefusedChains concurrently submits chainCount new chains, spread over
// the nodes, requires a retryable refusal for each, and returns them.
func (cluster fixture) submitRefusedChains(chainCount int, nodes ...*harness.Node) [][][]byte {
	chains := make([][][]byte, chainCount)
	for index := range chains {
		chains[index] = cluster.issueChain()
	}
	var group errgroup.Group
	for index, chain := range chains {
		group.Go(func() error {
			node := nodes[index%len(nodes)]
			var response harness.Response
			// A node that was just started may not be listening yet.
			err := harness.WaitUntil(cluster.t.Context(), func() (err error) {
				response, err = node.SubmitChain(cluster.t.Context(), chain)
				return err
			})
			if err == nil && (response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") != "1") {
				err = fmt.Errorf("%s answered %v, expected 503 with Retry-After: 1", node, response)
			}
			return err
		})
	}
	require.NoError(cluster.t, group.Wait())
	return chains
}

// requireRefusals checks that the nodes issue no receipt for refusalDuration.
func (cluster fixture) requireRefusals(nodes ...*harness.Node) {
	for deadline := time.Now().Add(refusalDuration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		cluster.submitRefusedChains(len(nodes), nodes...)
	}
	cluster.logStep("only refusals from %v", nodes)
}

// requireRecovery heals the network, and checks that all nodes recover automatically
// and that the whole history keeps every promise.
func (cluster fixture) requireRecovery() {
	cluster.HealNetwork()
	cluster.requireService()
}

func (cluster fixture) requireService() {
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	cluster.verifyHistory()
}

// verifyHistory sets no limit on write gaps, which tests cause on purpose:
// each wait has its own limit.
func (cluster fixture) verifyHistory() {
	result, err := cluster.VerifyHistory(cluster.t.Context(), 0)
	require.NoError(cluster.t, err)
	cluster.t.Log(result)
}
