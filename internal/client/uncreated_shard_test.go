package client

import (
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func (l *testLog) encodeMetadata(origin string, status metadata.Status) []byte {
	key, url := testutil.Must(x509.MarshalPKIXPublicKey(l.Signer.PublicKey)), "https://"+origin
	return testutil.Must(json.Marshal(metadata.Log{Key: key, Status: status, SubmissionURL: url, MonitoringURL: url}))
}

func TestFindByNotAfterPrefersDeclaredStatus(t *testing.T) {
	var catalog Catalog
	log := startLog(t, nil)
	for _, status := range []metadata.Status{"", metadata.Active} {
		origin := "log.example/shard" + string(status)
		require.NoError(t, catalog.addLog(log.encodeMetadata(origin, status), ""))
		require.Equal(t, origin, testutil.Must(catalog.FindByNotAfter(time.Now())).Origin)
	}
}

func TestRunOnceFailsUncreatedShardOnlyAfterItsFirstCheckpoint(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(1)
	var isCreated atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case path.Base(request.URL.Path) == metadata.OperatorListPath:
			_, _ = response.Write(log.encodeMetadata(log.Signer.Origin, metadata.ReadOnly))
		case isCreated.Load():
			log.ServeHTTP(response, request)
		default:
			http.Error(response, "shard_not_created: test", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	var output strings.Builder
	stateDirectory := t.TempDir()
	runOnce := func() error {
		options := MonitorOptions{StateDirectory: stateDirectory, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}
		return NewMonitorSet(CatalogSource{NodeURLs: []string{server.URL}}, options).RunOnce(t.Context(), &output)
	}
	require.NoError(t, runOnce())
	require.Equal(t, "not created "+server.URL+"/2027h1/\n", output.String())
	isCreated.Store(true)
	require.NoError(t, runOnce())
	isCreated.Store(false)
	require.ErrorContains(t, runOnce(), "shard_not_created")
}
