package client

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type writerFunc func([]byte)

func (f writerFunc) Write(content []byte) (int, error) {
	f(content)
	return len(content), nil
}

func TestRunOnceRecordsAnOlderForkThatAnswersFirst(t *testing.T) {
	original, directory := startLog(t, nil), t.TempDir()
	original.GrowTo(500)
	fork := startLog(t, original.Signer)
	fork.GrowTo(10)
	fork.appendCertificate(t, "fork")
	require.ErrorIs(t, runOnceWithOlderTreeFirst(t, directory, original, fork, fork.LatestCheckpoint(tilestest.Shard).TreeHead), ErrInconsistent)
	require.Len(t, testutil.Must(filepath.Glob(filepath.Join(directory, "*"+conflictSuffix))), 1)
}

func TestRunOncePassesALaggingCopyThatAnswersFirst(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(10)
	older := log.LatestCheckpoint(tilestest.Shard).TreeHead
	log.GrowTo(500)
	require.NoError(t, runOnceWithOlderTreeFirst(t, t.TempDir(), log, log, older))
}

// runOnceWithOlderTreeFirst saves the checkpoint of original in directory, and then checks two URLs.
// The one of original answers only after the other, which serves older from olderLog, has failed.
func runOnceWithOlderTreeFirst(t *testing.T, directory string, original, olderLog *testLog, older ct.TreeHead) error {
	require.NoError(t, runChecks(t, newTestMonitor(t, original, directory), original))
	saved := original.LatestCheckpoint(tilestest.Shard)
	older.Timestamp = saved.Timestamp - 1

	olderFailed := make(chan struct{})
	signalFailure := sync.OnceFunc(func() { close(olderFailed) })
	startServer := func(log *testLog, getCheckpoint func() []byte) string {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			switch path.Base(request.URL.Path) {
			case metadata.OperatorListPath:
				_, _ = response.Write(log.encodeMetadata(log.Signer.Origin, metadata.ReadOnly))
			case ct.CheckpointPath:
				_, _ = response.Write(getCheckpoint())
			default:
				log.ServeHTTP(response, request)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	urls := []string{
		startServer(original, func() []byte { <-olderFailed; return saved.Note }),
		startServer(olderLog, func() []byte { return testutil.Must(olderLog.Signer.SignCheckpoint(older)).Note }),
	}
	defer signalFailure()
	logger := slog.New(slog.NewTextHandler(writerFunc(func(line []byte) {
		if bytes.Contains(line, []byte("is behind the saved checkpoint")) {
			signalFailure()
		}
	}), nil))

	options := MonitorOptions{StateDirectory: directory, Registerer: prometheus.NewRegistry(), Logger: logger}
	return NewMonitorSet(CatalogSource{NodeURLs: urls}, options).RunOnce(t.Context(), io.Discard)
}
