package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// appendSizedEntries adds exactly entryCount recorded precertificates to the first shard.
func (cluster fixture) appendSizedEntries(entryCount, connectionCount int, sizes load.SizeOptions) {
	options := harness.NewLoadOptions(0)
	options.Target, options.Shards = cluster.Target, []string{cluster.Target.Logs[0].Name}
	options.SizeOptions, options.PrecertificateShare, options.DuplicateShare = sizes, 1, 0
	options.Connections, options.TailingMonitors = connectionCount, 0
	options.CorpusFile = filepath.Join(cluster.Directory, "corpus")
	require.NoError(cluster.t, load.WriteCorpus(cluster.t.Context(), options, entryCount))
	defer os.Remove(options.CorpusFile)
	startTime := time.Now()
	report, err := cluster.RunLoad(cluster.t.Context(), options)
	require.NoError(cluster.t, err)
	require.EqualValues(cluster.t, entryCount, report.Receipts)
	cluster.logStep("%d entries in %v", entryCount, time.Since(startTime))
}

func (cluster fixture) restartWithEmptyDisk(node *harness.Node) {
	cluster.killNodes(node)
	require.NoError(cluster.t, disk.Wipe(node.DataDirectory))
	cluster.startNodes(node)
}

// waitForCatchUp repeats action until node is ready. Its timeout grows with the data.
func (cluster fixture) waitForCatchUp(node *harness.Node, action func()) {
	startTime := time.Now()
	for {
		if status, _ := node.ReadStatus(cluster.t.Context()); status.GetState(node) == "ready" {
			break
		}
		require.Less(cluster.t, time.Since(startTime), time.Duration(*inputScale)*harness.RecoveryTimeout, "%s is not ready", node)
		action()
	}
	cluster.logStep("%s has caught up in %v", node, time.Since(startTime))
	cluster.waitUntilReady(cluster.Nodes...)
}

func (cluster fixture) requirePeakMemoryBelowGibibyte() {
	for _, node := range cluster.Nodes {
		peakBytes := testutil.Must(node.Process().ReadUsage()).PeakResidentBytes
		cluster.logStep("%s has used up to %d MiB", node, peakBytes>>20)
		require.Less(cluster.t, peakBytes, uint64(1<<30))
	}
}

// countWrittenBytes includes what the node has written to sockets.
func countWrittenBytes(node *harness.Node) int {
	return int(testutil.Must(testutil.Must(procfs.NewProc(node.Process().PID())).IO()).WChar)
}

func TestDistinctIssuersAreStoredOnceAndCopied(t *testing.T) {
	t.Parallel()
	pause := func() { time.Sleep(50 * time.Millisecond) }
	for _, test := range []struct {
		name                        string
		entryCount, connectionCount int
		sizes                       load.SizeOptions
	}{
		{"large", 400, 8, load.SizeOptions{NewIssuerShare: 1, IssuerPaddingBytes: 180_000}},
		// From a scale of 10, a segment is sealed, and a new member receives issuers without their entries.
		{"ordinary", 6600, 512, load.SizeOptions{NewIssuerShare: 0.8, IssuerPaddingBytes: 800}},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{})
			cluster.appendSizedEntries(*inputScale*test.entryCount, test.connectionCount, test.sizes)
			cluster.waitForAdminText("/metrics", "\ntilelog_segments_unsealed 0\n", cluster.Nodes...)
			sequencer, second, third := cluster.findRoles()
			initialBytes := countWrittenBytes(second)
			for range 20 {
				cluster.logChain(sequencer, cluster.issueChain())
			}
			// The limit leaves room for the transfer of a segment.
			require.Less(t, countWrittenBytes(second)-initialBytes, 128<<20, "appends must not write the stored issuers again")

			cluster.restartWithEmptyDisk(third)
			cluster.waitForCatchUp(third, pause)
			cluster.requirePeakMemoryBelowGibibyte()
			// The history is verified against disks that have only copied the issuers.
			for _, node := range cluster.Exclude(third) {
				cluster.restartWithEmptyDisk(node)
				cluster.waitForCatchUp(node, pause)
			}
			cluster.restartNodes(cluster.Nodes...)
			cluster.requireService()
		})
	}
}

func TestCatchUpResumesAfterEachTakeover(t *testing.T) {
	const paddingBytes, maxFileBytes = 60_000, 80 << 20
	cluster := startIdleCluster(t, harness.Options{})
	entryCount := *inputScale * 1280
	cluster.appendSizedEntries(entryCount, 16, load.SizeOptions{LargeLeafShare: 1, LeafPaddingBytes: paddingBytes})
	sequencer, second, third := cluster.findRoles()
	cluster.restartWithEmptyDisk(third)
	moveCount := 0
	cluster.waitForCatchUp(third, func() {
		require.NoError(t, cluster.MoveShard(t.Context(), second))
		sequencer, second, moveCount = second, sequencer, moveCount+1
	})
	tailBytes := entryCount * 2 * paddingBytes // An entry holds the precertificate and its TBSCertificate.
	cluster.logStep("%s has written %d MiB for a tail of %d MiB, during %d takeovers", third, countWrittenBytes(third)>>20, tailBytes>>20, moveCount)
	require.Less(t, countWrittenBytes(third), tailBytes*3/2)
	require.NoError(t, filepath.Walk(filepath.Join(third.DataDirectory, "wal"), func(path string, info os.FileInfo, _ error) error {
		require.True(t, info == nil || info.Size() < maxFileBytes, "%s exceeds %d bytes", path, maxFileBytes)
		return nil
	}))
	cluster.requirePeakMemoryBelowGibibyte()
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitForWrites(cluster.Nodes...)
	cluster.requirePeakMemoryBelowGibibyte()
	cluster.requireService()
}
