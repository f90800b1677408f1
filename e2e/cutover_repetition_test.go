package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// serveSourceUntilFence returns a running TesseraCT whose server answers 403 after the fence.
func (cluster *importFixture) serveSourceUntilFence() (string, *httptest.Server) {
	cluster.checkpointAge = time.Hour
	directory, head := cluster.writeTesseraCT(90, 100), cluster.generateSource(90).Checkpoint.TreeHead
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isFenced(directory) {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if request.URL.Path == "/checkpoint" {
			// This age limits each wait for the next checkpoint to 5 s.
			head.Timestamp = ct.NewTimestamp(time.Now().Add(-115 * time.Second))
			cluster.writeSourceObject(directory, ct.CheckpointPath, testutil.Must(cluster.options.Signer.SignCheckpoint(head)).Note)
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	}))
	cluster.t.Cleanup(server.Close)
	return directory, server
}

func TestCutoverIsRepeatableAfterFailureDirectlyAfterFence(t *testing.T) {
	cluster := startImportCluster(t)
	directory, server := cluster.serveSourceUntilFence()

	// The record of a failed fence must not admit an unfenced source, which may be a copy.
	cluster.requireFailure("fence the source", "import cutover", server.URL, "--tesseract-directory", t.TempDir())
	staleCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(staleCopy, os.DirFS(directory)))
	cluster.requireFailure("stale copy", "import cutover", staleCopy, "--tesseract-directory", staleCopy)
	cluster.requireUnfenced(staleCopy)

	cluster.requireFailure("The source is fenced", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.requireOutput("took over at tree size 100", "import cutover", directory, "--tesseract-directory", directory)
}

func TestCutoverIsRepeatableAfterColdStart(t *testing.T) {
	cluster := startImportCluster(t)
	directory, server := cluster.serveSourceUntilFence()
	cluster.requireFailure("The source is fenced", "import cutover", server.URL, "--tesseract-directory", directory)
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	_, err := cluster.runOnShard("import cutover", directory, "--tesseract-directory", directory)
	cluster.requireOutput("took over at tree size 100", "import cutover", listStoppedSourceArguments(directory)...)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
