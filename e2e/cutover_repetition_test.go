package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/importer/fence"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newPublishingHandler serves the TesseraCT of size 90 in directory, which publishes at every read of its checkpoint until it is fenced.
// It holds its publication lock from the first read, which precedes a cutover's check, until a read of a data tile, which precedes the fence.
func (cluster *importFixture) newPublishingHandler(directory string, checkpointAge time.Duration) http.Handler {
	head, lockFile := cluster.generateSource(90).Checkpoint.TreeHead, testutil.Must(os.OpenFile(filepath.Join(directory, ".state/publish.lock"), os.O_RDWR, 0))
	cluster.t.Cleanup(func() { _ = lockFile.Close() })
	var mutex sync.Mutex
	var hasServedData bool
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		// Each cutover reads the metadata first.
		hasServedData = strings.HasPrefix(request.URL.Path, "/tile/data/") || hasServedData && request.URL.Path != "/log.v3.json"
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		if hasServedData || isFenced(directory) {
			lock.Type = unix.F_UNLCK
		}
		assert.NoError(cluster.t, unix.FcntlFlock(lockFile.Fd(), unix.F_OFD_SETLK, &lock))
		if request.URL.Path == "/checkpoint" && !isFenced(directory) {
			head.Timestamp = ct.NewTimestamp(time.Now().Add(-checkpointAge))
			cluster.writeSourceObject(directory, ct.CheckpointPath, testutil.Must(cluster.options.Signer.SignCheckpoint(head)).Note)
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	})
}

// serveSourceUntilFence returns a running TesseraCT whose server answers 403 after the fence.
func (cluster *importFixture) serveSourceUntilFence() (string, *httptest.Server) {
	cluster.checkpointAge = time.Hour
	directory := cluster.writeTesseraCT(90, 100)
	// This age limits each wait for the next checkpoint to 5 s.
	handler := cluster.newPublishingHandler(directory, 115*time.Second)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFenced(directory) {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	cluster.t.Cleanup(server.Close)
	return directory, server
}

func TestCutoverIsRepeatableAfterFailureDirectlyAfterFence(t *testing.T) {
	cluster := startImportCluster(t)
	directory, server := cluster.serveSourceUntilFence()

	// A failed fence must not admit a copy, even once another command has fenced that copy.
	stateLock := filepath.Join(directory, ".state/treeState.lock")
	require.NoError(t, os.Remove(stateLock))
	cluster.requireFailure("fence the source", "import cutover", server.URL, "--tesseract-directory", directory)
	require.NoError(t, os.WriteFile(stateLock, nil, 0o600))
	staleCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(staleCopy, os.DirFS(directory)))
	cluster.requireFailure("stale copy", "import cutover", staleCopy, "--tesseract-directory", staleCopy)
	cluster.requireUnfenced(staleCopy)
	testutil.Must(fence.NewTesseraCTFence(staleCopy)(t.Context(), cluster.options.Signer.Log, testutil.Must(staticlog.Open(staleCopy)),
		func(context.Context, fence.FinalTree) error { return nil }))
	cluster.requireFailure("stale copy", "import cutover", staleCopy, "--tesseract-directory", staleCopy)

	cluster.requireFailure("The source is fenced", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.requireOutput("took over at tree size 100", "import cutover", directory, "--tesseract-directory", directory)
	require.True(t, strings.HasPrefix(string(testutil.Must(os.ReadFile(filepath.Join(directory, ".state/treeState")))), fence.Marker+"{"), "the marker reports an unfinished cutover")
}

func TestCutoverRefusesSynchronizedCopy(t *testing.T) {
	cluster := startImportCluster(t)
	directory, server := cluster.serveSourceUntilFence()
	synchronizedCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(synchronizedCopy, os.DirFS(directory)))
	copiedCheckpoint := filepath.Join(synchronizedCopy, ct.CheckpointPath)
	require.NoError(t, os.Remove(copiedCheckpoint))
	require.NoError(t, os.Symlink(filepath.Join(directory, ct.CheckpointPath), copiedCheckpoint))
	cluster.requireFailure("synchronized copy", "import cutover", server.URL, "--tesseract-directory", synchronizedCopy)
	cluster.requireUnfenced(synchronizedCopy)
}

func TestCutoverIsRepeatableAfterColdStart(t *testing.T) {
	cluster := startImportCluster(t)
	directory, server := cluster.serveSourceUntilFence()
	cluster.requireFailure("The source is fenced", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireOutput("took over at tree size 100", "import cutover", directory, "--tesseract-directory", directory)
}
