package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// listStoppedSourceArguments returns the arguments of a cutover from the stopped TesseraCT in directory.
func listStoppedSourceArguments(directory string) []string {
	return []string{directory, "--tesseract-directory", directory, "--final-checkpoint", filepath.Join(directory, ct.CheckpointPath)}
}

func isFenced(directory string) bool {
	return !json.Valid(testutil.Must(os.ReadFile(filepath.Join(directory, ".state/treeState"))))
}

func (cluster *importFixture) requireUnfenced(directory string) {
	require.False(cluster.t, isFenced(directory), "the source is fenced")
}

func (cluster *importFixture) requireRefusalBeforeFence(expected, directory string, flags ...string) {
	_, err := cluster.runOnShard("import cutover", append(listStoppedSourceArguments(directory), flags...)...)
	cluster.requireUnfenced(directory)
	require.ErrorContains(cluster.t, err, expected)
}

func (cluster *importFixture) writeSourceObject(directory, objectPath string, content []byte) {
	path := filepath.Join(directory, objectPath)
	require.NoError(cluster.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(cluster.t, os.WriteFile(path, content, 0o600))
}

// commitFirstEntry adds a certificate to the empty TesseraCT in directory, and returns its unpublished checkpoint.
func (cluster *importFixture) commitFirstEntry(directory string, certificateLength int, timestamp time.Time) []byte {
	leaf := testutil.Must((&ct.Entry{Certificate: make([]byte, certificateLength)}).Encode())
	leaf.Assign(0, ct.NewTimestamp(timestamp))
	root := leaf.Hash()
	cluster.writeSourceObject(directory, "tile/data/000.p/1", leaf.Bytes())
	cluster.writeSourceObject(directory, "tile/0/000.p/1", root[:])
	cluster.writeSourceObject(directory, ".state/treeState", testutil.Must(json.Marshal(map[string]any{"size": 1, "root": root[:]})))
	return testutil.Must(cluster.options.Signer.SignCheckpoint(ct.TreeHead{Size: 1, Root: root, Timestamp: ct.NewTimestamp(time.Now())})).Note
}

func (cluster *importFixture) writeSingleEntrySource(certificateLength int, timestamp time.Time) (directory string) {
	directory = cluster.writeTesseraCT(0, 0)
	cluster.writeSourceObject(directory, ct.CheckpointPath, cluster.commitFirstEntry(directory, certificateLength, timestamp))
	return directory
}

// startImportClusterWithMirror returns a cluster whose mirror answers 403 while "METHOD PATH" contains refusedRequests.
func startImportClusterWithMirror(t *testing.T, refusedRequests *atomic.Pointer[string]) *importFixture {
	installServers(t)
	cluster := startImportCluster(t)
	mirror, _, _ := cluster.startMirror()
	cluster.interceptMirror(&mirror, func(request *http.Request) int {
		if refused := refusedRequests.Load(); refused != nil && strings.Contains(request.Method+" "+request.URL.Path, *refused) {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	return cluster
}

func TestImportRefusesDamagedPrecertificate(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.options.CertificateInterval = 64
	directory := cluster.writeTesseraCT(segmentSize+tileWidth, segmentSize+tileWidth)
	for _, index := range []uint64{0, segmentSize / tileWidth} {
		tile := ct.Tile{Kind: ct.DataTile, Index: index, Width: tileWidth}
		intact, leaves, err := testutil.Must(staticlog.Open(directory)).ReadLeaves(t.Context(), tile)
		require.NoError(t, err)
		leaf, damaged := leaves[slices.IndexFunc(leaves, func(leaf ct.Leaf) bool { return leaf.Entry().IsPrecertificate })], slices.Clone(intact)
		damaged[bytes.Index(intact, leaf.Entry().Precertificate)+20] ^= 1
		cluster.writeSourceObject(directory, tile.Path(), damaged)
		cluster.requireRefusalBeforeFence(fmt.Sprintf("%s: entry %d: pre_certificate", tile.Path(), leaf.Index()), directory)
		cluster.writeSourceObject(directory, tile.Path(), intact)
	}
}

func TestUnfinishedImportServesNoTile(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.requireOutput("tree size 65536", "import copy", cluster.writeTesseraCT(segmentSize, segmentSize))
	for _, node := range cluster.Nodes {
		cluster.waitUntil(func() error {
			_, err := cluster.FetchBody(t.Context(), node.GetShardURL("tile/0/000"))
			if err == nil || !strings.Contains(err.Error(), "shard_not_created") {
				return fmt.Errorf("expected shard_not_created, got %w", err)
			}
			return nil
		})
	}
}

func TestFailedReadOnlyImportDoesNotVouchForStaleCopy(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.checkpointAge = time.Hour
	directory := cluster.writeTesseraCT(90, 90)
	earlier := testutil.Must(os.ReadFile(filepath.Join(directory, ct.CheckpointPath)))
	require.NoError(t, cluster.runTesseraCT(directory, 100, 100))
	// The source grows before the observation, so that the import fails after it, on the last data tile.
	var hasReadTail atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch path := request.URL.Path; {
		case path == "/checkpoint" && !hasReadTail.Load():
			_, _ = writer.Write(earlier)
		case path == "/tile/data/000.p/100":
			http.NotFound(writer, request)
		default:
			hasReadTail.CompareAndSwap(false, path == "/tile/data/000.p/90")
			http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	_, err := cluster.runOnShard("import cutover", server.URL, "--read-only")
	require.ErrorContains(t, err, "tile/data/000.p/100")
	cluster.requireFailure("stale copy", "import cutover", directory, "--tesseract-directory", directory)
	cluster.requireUnfenced(directory)
	require.NotContains(t, err.Error(), "The source is fenced")
}

func TestCutoverRefusesRecentCopyOfTheSource(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.checkpointAge = 112 * time.Second
	directory := cluster.writeTesseraCT(90, 90)
	cluster.requireFailure("stale copy", "import cutover", directory, "--tesseract-directory", directory)
	cluster.requireUnfenced(directory)
}

func TestCutoverOfRunningSourceIsRepeatableWithoutFinalCheckpoint(t *testing.T) {
	cluster := startImportCluster(t)
	directory := cluster.writeTesseraCT(90, 100)
	server := httptest.NewServer(cluster.newPublishingHandler(directory, 0))
	defer server.Close()
	unpublishedTile := filepath.Join(directory, "tile/data/000.p/100")
	flipByte(t, unpublishedTile, 100)
	cluster.requireFailure("tile/data/000.p/100", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.requireUnfenced(directory)
	flipByte(t, unpublishedTile, 100)
	cluster.requireOutput("took over at tree size 100", "import cutover", server.URL, "--tesseract-directory", directory)
}

func TestCutoverComparesFinalCheckpointBeforeFence(t *testing.T) {
	cluster := startImportCluster(t)
	stale, current := cluster.writeTesseraCT(90, 90), cluster.writeTesseraCT(100, 100)
	cluster.requireRefusalBeforeFence("stale copy", stale, "--final-checkpoint", filepath.Join(current, ct.CheckpointPath))
}

func TestCutoverChecksEntryTimestampsBeforeFence(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.requireRefusalBeforeFence("ahead of the cluster's clocks", cluster.writeSingleEntrySource(8, time.Now().Add(time.Hour)))
}

func TestCutoverChecksEntryLengthBeforeFence(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.requireRefusalBeforeFence("entry 0 has 16777", cluster.writeSingleEntrySource(1<<24-1, time.Now()))
}

func TestCutoverChecksUnpublishedEntryLengthBeforeFence(t *testing.T) {
	cluster := startImportCluster(t)
	directory := cluster.writeTesseraCT(0, 0)
	cluster.commitFirstEntry(directory, 1<<24-1, time.Now())
	cluster.requireRefusalBeforeFence("entry 0 has 16777", directory)
}

func TestCutoverImportsLongestTailEntry(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.requireOutput("took over at tree size 1 ", "import cutover", listStoppedSourceArguments(cluster.writeSingleEntrySource(12<<20-100, time.Now()))...)
	cluster.requireOutput(" 0 problems", "fsck")
}

func TestCutoverChecksMirrorWritesBeforeFence(t *testing.T) {
	var refusedRequests atomic.Pointer[string]
	cluster := startImportClusterWithMirror(t, &refusedRequests)
	directory := cluster.writeTesseraCT(100, 100)
	refusedRequests.Store(new("PUT "))
	cluster.requireRefusalBeforeFence("the mirror must accept conditional writes", directory)
	refusedRequests.Store(nil)
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(directory)...)
}

func TestRepeatedCutoverComparesLifecycle(t *testing.T) {
	t.Parallel()
	for _, isReadOnly := range []bool{false, true} {
		t.Run(fmt.Sprint(isReadOnly), func(t *testing.T) {
			cluster := startImportCluster(t)
			arguments := listStoppedSourceArguments(cluster.writeTesseraCT(100, 100))
			for range 2 {
				cluster.requireOutput("took over", "import cutover", append(arguments, fmt.Sprintf("--read-only=%t", isReadOnly))...)
			}
			cluster.requireFailure("but this command would make it", "import cutover", append(arguments, fmt.Sprintf("--read-only=%t", !isReadOnly))...)
		})
	}
}

func TestCutoverKeepsReadOnlySourceReadOnly(t *testing.T) {
	cluster := startImportCluster(t)
	directory := cluster.writeTesseraCT(100, 100)
	cluster.writeSourceObject(directory, "log.v3.json", []byte(`{"status": "readonly"}`))
	cluster.requireRefusalBeforeFence("add --read-only", directory)
	cluster.requireOutput("took over", "import cutover", append(listStoppedSourceArguments(directory), "--read-only")...)
}
