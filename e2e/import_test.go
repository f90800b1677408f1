package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

const certificateInterval = 512

// importFixture is a cluster whose only shard awaits an import.
type importFixture struct {
	fixture
	shard   string
	options synthetic.Options
	// checkpointAge is that of the sources that are generated next.
	checkpointAge time.Duration
}

func startImportCluster(t *testing.T) *importFixture {
	return newImportFixture(t, harness.Options{SkipCreation: true})
}

func newImportFixture(t *testing.T, options harness.Options) *importFixture {
	cluster := &importFixture{fixture: startIdleCluster(t, options)}
	log := cluster.Target.Logs[0]
	node, err := config.Load(cluster.GetBundles().ConfigFile("n1"))
	require.NoError(t, err)
	keys, err := node.LoadKeys()
	require.NoError(t, err)
	authority, err := testca.Open(cluster.Target.CADirectory)
	require.NoError(t, err)
	cluster.shard = log.Name
	cluster.options = synthetic.Options{Signer: keys.Signers[0], CA: authority, CertificateInterval: certificateInterval, NotAfter: log.NotAfterLimit.Add(-time.Hour)}
	return cluster
}

func (cluster *importFixture) generateSource(size ct.TreeSize) *synthetic.Log {
	options := cluster.options
	options.Size, options.CheckpointTimestamp = size, ct.NewTimestamp(time.Now().Add(-cluster.checkpointAge))
	log, err := synthetic.New(cluster.t.Context(), options)
	require.NoError(cluster.t, err)
	return log
}

// writeTesseraCT writes a log that has committed more than it has published.
func (cluster *importFixture) writeTesseraCT(publishedSize, committedSize ct.TreeSize) (directory string) {
	directory = cluster.t.TempDir()
	require.NoError(cluster.t, cluster.runTesseraCT(directory, publishedSize, committedSize))
	return directory
}

// runTesseraCT models one run of the source, which starts by parsing any tree state.
func (cluster *importFixture) runTesseraCT(directory string, publishedSize, committedSize ct.TreeSize) error {
	if state, err := os.ReadFile(filepath.Join(directory, ".state/treeState")); err == nil && !json.Valid(state) {
		return fmt.Errorf("cannot parse tree state %q", state)
	}
	committed := cluster.generateSource(committedSize)
	require.NoError(cluster.t, committed.WriteDirectory(cluster.t.Context(), directory))
	require.NoError(cluster.t, cluster.generateSource(publishedSize).WriteDirectory(cluster.t.Context(), directory))
	state, err := json.Marshal(map[string]any{"size": committedSize, "root": committed.Checkpoint.Root[:]})
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, os.MkdirAll(filepath.Join(directory, ".state"), 0o700))
	for name, content := range map[string][]byte{"treeState": state, "treeState.lock": nil, "publish.lock": nil} {
		require.NoError(cluster.t, os.WriteFile(filepath.Join(directory, ".state", name), content, 0o600))
	}
	return nil
}

// runOnShard runs a command, such as "import copy", whose first argument is the shard.
func (cluster *importFixture) runOnShard(command string, arguments ...string) (string, error) {
	prefix := append(strings.Fields(command), "--operator", cluster.GetBundles().OperatorDirectory(), cluster.shard)
	return cluster.RunCommand(cluster.t.Context(), append(prefix, arguments...)...)
}

func (cluster *importFixture) requireOutput(expected, command string, arguments ...string) {
	output, err := cluster.runOnShard(command, arguments...)
	require.NoError(cluster.t, err)
	require.Contains(cluster.t, output, expected)
}

func (cluster *importFixture) requireFailure(expected, command string, arguments ...string) {
	_, err := cluster.runOnShard(command, arguments...)
	require.ErrorContains(cluster.t, err, expected)
}

func (cluster *importFixture) requireNothingSigned() {
	cluster.submitRefusedChains(len(cluster.Nodes), cluster.Nodes...)
	for _, node := range cluster.Nodes {
		_, err := node.ReadCheckpoint(cluster.t.Context())
		require.Error(cluster.t, err)
	}
}

func (cluster *importFixture) requireOriginalIndexes(indexes ...ct.LeafIndex) {
	for i, index := range indexes {
		_, err := cluster.options.Resubmit(cluster.t.Context(), http.DefaultClient, cluster.Nodes[i%len(cluster.Nodes)].GetShardURL(""), index)
		require.NoError(cluster.t, err)
	}
}

func TestImportFollowsResumesAndCutsOver(t *testing.T) {
	const publishedSize, committedSize = 2*segmentSize + 1000, 2*segmentSize + 1100
	cluster := startImportCluster(t)
	// Within a segment, across segments, from a segment to the tail, and within the tail.
	cluster.options.Duplicates = map[ct.LeafIndex]ct.LeafIndex{7: 0, segmentSize + 1: 512, committedSize - 1: 1024, committedSize - 2: 2 * segmentSize}
	var live atomic.Pointer[synthetic.Log]
	var firstTileReadCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/tile/data/000" {
			firstTileReadCount.Add(1)
		}
		live.Load().ServeHTTP(writer, request)
	}))
	defer server.Close()
	live.Store(cluster.generateSource(segmentSize + 10))
	cluster.requireOutput("tree size 65536", "import copy", server.URL)
	cluster.restartNodes(cluster.Nodes[0])
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireNothingSigned()
	_, notCreated := cluster.Nodes[0].ReadCheckpoint(t.Context())
	require.ErrorContains(t, notCreated, "shard_not_created")

	followed := make(chan error, 1)
	go func() {
		_, err := cluster.runOnShard("import copy", server.URL, "--follow")
		followed <- err
	}()
	live.Store(cluster.generateSource(publishedSize))
	directory := cluster.writeTesseraCT(publishedSize, committedSize)
	cluster.waitUntil(func() error {
		if files := cluster.listSegmentFiles(cluster.Nodes[1]); len(files) < 2 {
			return fmt.Errorf("expected two segments, got %v", files)
		}
		return nil
	})
	cluster.requireFailure("needs a fence", "import cutover", server.URL)
	finalFlag := "--final-checkpoint=" + cluster.writeTemporaryFile(string(live.Load().Checkpoint.Note))
	cluster.requireOutput("(100 entries were unpublished)", "import cutover", server.URL, "--tesseract-directory", directory, finalFlag)
	require.NoError(t, <-followed)
	require.EqualValues(t, 1, firstTileReadCount.Load())
	require.EqualValues(t, committedSize, cluster.readCheckpoint(cluster.Nodes[0]).TreeSize)

	cluster.requireOriginalIndexes(0, 512, 1024, segmentSize, 2*segmentSize, 2*segmentSize+1024)
	require.EqualValues(t, committedSize, cluster.logChain(cluster.Nodes[1], cluster.issueChain()))
	require.Error(t, cluster.runTesseraCT(directory, committedSize+1, committedSize+1), "the restarted source must sign nothing")
	cluster.requireOutput("took over", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.requireFailure("exists already", "import copy", server.URL)
	cluster.requireOutput(" 0 problems", "fsck")
	_, err := cluster.RunCommand(t.Context(), "fsck", cluster.Nodes[2].GetShardURL(""), "--public-key", cluster.GetBundles().PublicKeyFile(ct.ShardName(cluster.shard)))
	require.NoError(t, err)

	file := cluster.listSegmentFiles(cluster.Nodes[1])[1]
	flipByte(t, file, 100_000)
	cluster.requireFailure("segment 1 on node n2", "fsck")
	cluster.waitUntil(func() error {
		_, err := cluster.runOnShard("fsck")
		return err
	})
}

func (cluster *importFixture) listSegmentFiles(node *harness.Node) (files []string) {
	require.NoError(cluster.t, filepath.WalkDir(node.DataDirectory, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Ext(path) == ".seg" {
			files = append(files, path)
		}
		return nil
	}))
	return files
}

func flipByte(t *testing.T, path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	require.NoError(t, err)
}

func TestImportRefusesBadSources(t *testing.T) {
	const size = segmentSize + 600
	cluster := startImportCluster(t)
	directory := cluster.writeTesseraCT(size, size)
	flipByte(t, filepath.Join(directory, "tile/data/017"), 100)
	cluster.requireFailure("tile/data/017", "import cutover", listStoppedSourceArguments(directory)...)
	require.NoError(t, cluster.runTesseraCT(directory, size, size), "a failed copy must not fence the source")
	for _, part := range []string{"0", "1"} {
		cluster.requireOutput("Copied", "import copy", directory, "--parts", "2", "--part", part)
	}

	rolledBack := cluster.writeTesseraCT(size-1, size-1)
	cluster.requireFailure("older than the published checkpoint", "import cutover", append(listStoppedSourceArguments(directory), "--tesseract-directory", rolledBack)...)
	cluster.requireFailure("does not hold its signed tree", "import cutover", listStoppedSourceArguments(rolledBack)...)
	cluster.options.Duplicates = map[ct.LeafIndex]ct.LeafIndex{size - 1: 1}
	forked := cluster.writeTesseraCT(size+5, size+5)
	cluster.requireFailure("is a fork", "import cutover", listStoppedSourceArguments(forked)...)
	cluster.requireFailure("is a fork", "import cutover", append(listStoppedSourceArguments(directory), "--tesseract-directory", forked)...)
	cluster.requireNothingSigned()

	cluster.requireOutput("took over", "import cutover", directory, "--read-only", "--min-checkpoint-age=5s")
	cluster.requireOriginalIndexes(512, segmentSize+512)
	response, err := cluster.Nodes[0].SubmitChain(t.Context(), cluster.issueChain())
	require.NoError(t, err)
	require.Equal(t, 4, response.StatusCode/100, "a frozen shard answered %v", response)
	require.EqualValues(t, size, cluster.readCheckpoint(cluster.Nodes[0]).TreeSize)
}

func TestImportAtTreeBoundaries(t *testing.T) {
	t.Parallel()
	for _, size := range []ct.TreeSize{0, segmentSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			cluster := startImportCluster(t)
			directory := cluster.writeTesseraCT(size, size)
			cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(directory)...)
			require.EqualValues(t, size, cluster.logChain(cluster.Nodes[0], cluster.issueChain()))
			cluster.restartNodes(cluster.Nodes...)
			cluster.waitUntilReady(cluster.Nodes...)
			cluster.requireOutput(" 0 problems", "fsck")
		})
	}
}

func TestImportKeepsIssuersOutOfTheLock(t *testing.T) {
	const size, issuerBytes, maxLockBytes = segmentSize + 1000, 180_000, 32 << 20
	cluster := startImportCluster(t)
	issuers := make([][]byte, *inputScale*400)
	for index := range issuers {
		issuers[index] = make([]byte, issuerBytes)
		rand.Read(issuers[index])
	}
	// Most issuers occur only in the sealed segment, which the cutover does not read again.
	cluster.options.ExtraIssuers, cluster.options.CertificateInterval = issuers, size/uint64(len(issuers))
	directory := cluster.writeTesseraCT(size, size)
	cluster.requireOutput("tree size 65536", "import copy", directory)
	cluster.logStep("copied")
	for _, node := range cluster.Nodes {
		require.Less(t, sumFileSizes(t, filepath.Join(node.DataDirectory, "lock")), int64(maxLockBytes))
	}
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(directory)...)
	cluster.logStep("cut over")
	for index, der := range issuers {
		require.True(t, bytes.Equal(der, cluster.readPath(cluster.Nodes[index%len(cluster.Nodes)], ct.NewIssuer(der).Fingerprint.Path())), "issuer %d differs", index)
	}
	cluster.requirePeakMemoryBelowGibibyte()
}

func sumFileSizes(t *testing.T, directory string) (byteCount int64) {
	require.DirExists(t, directory)
	require.NoError(t, filepath.Walk(directory, func(_ string, info os.FileInfo, _ error) error {
		if info != nil {
			byteCount += info.Size()
		}
		return nil
	}))
	return byteCount
}

// moveByFileCopy replaces each node's directory in turn by an exact file copy.
func (cluster fixture) moveByFileCopy(nodes ...*harness.Node) {
	for _, node := range nodes {
		cluster.stopNodes(node)
		cluster.restoreSnapshots(disk.Copy, cluster.takeSnapshots(node)...)
		cluster.startNodes(node)
		cluster.waitUntilReady(cluster.Nodes...)
	}
}

func TestCutoverAfterRollingFileCopies(t *testing.T) {
	cluster := startImportCluster(t)
	source := cluster.writeTesseraCT(segmentSize+100, segmentSize+100)
	cluster.requireOutput("tree size 65536", "import copy", source)
	cluster.moveByFileCopy(cluster.Nodes[:2]...)
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(source)...)
	require.EqualValues(t, segmentSize+100, cluster.logChain(cluster.Nodes[0], cluster.issueChain()))
}

func TestCreateAfterRollingFileCopies(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.moveByFileCopy(cluster.Nodes[:2]...)
	cluster.requireOutput("", "shard create")
	cluster.waitForWrites(cluster.Nodes...)
}

// Without a mirror, such copies may be backups from before an earlier cutover.
func TestCutoverOnOnlyFileCopiesStopsBeforeTheFence(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.moveByFileCopy(cluster.Nodes...)
	source := cluster.writeTesseraCT(100, 100)
	cluster.requireFailure("every member's data directory is a file copy", "import cutover", listStoppedSourceArguments(source)...)
	require.NoError(t, cluster.runTesseraCT(source, 101, 101))

	cluster.stopNodes(cluster.Nodes[0])
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.Nodes[0].DataDirectory, "wal", cluster.shard)))
	cluster.startNodes(cluster.Nodes[0])
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireOutput("took over at tree size 101", "import cutover", listStoppedSourceArguments(source)...)
}

func TestStaleCopyOfTheSourceIsNotImported(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.checkpointAge = 2 * time.Hour
	smaller, idle := cluster.writeTesseraCT(90, 90), cluster.writeTesseraCT(100, 100)
	cluster.checkpointAge = time.Hour
	stopped := cluster.writeTesseraCT(100, 100)
	finalFlag := "--final-checkpoint=" + filepath.Join(stopped, "checkpoint")

	for _, stale := range []string{smaller, idle} {
		cluster.requireFailure("stale copy", "import cutover", stale, "--tesseract-directory", stale)
		cluster.requireFailure("stale copy", "import cutover", stale, "--tesseract-directory", stale, finalFlag)
	}
	cluster.requireFailure("older than the published checkpoint", "import cutover", stopped, "--tesseract-directory", idle, finalFlag)
	cluster.requireNothingSigned()
	cluster.requireOutput("took over at tree size 100", "import cutover", stopped, "--tesseract-directory", stopped, finalFlag)
}
