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

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-clients-ignore-http-conventions.md.
func TestMonitorChecksTheAnnouncedMonitoringPrefix(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(1)
	var file atomic.Pointer[metadata.Log]
	node := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case path.Base(request.URL.Path) == metadata.OperatorListPath:
			_ = json.NewEncoder(response).Encode(file.Load())
		case file.Load().IsNotCreated:
			http.Error(response, "shard_not_created: test", http.StatusServiceUnavailable)
		default:
			log.ServeHTTP(response, request)
		}
	}))
	defer node.Close()
	dead := httptest.NewServer(http.NotFoundHandler())
	defer dead.Close()
	announce := func(monitoringURL string, status metadata.Status) {
		file.Store(&metadata.Log{
			Key: testutil.Must(x509.MarshalPKIXPublicKey(log.Signer.PublicKey)), SubmissionURL: "https://" + log.Signer.Origin, MonitoringURL: monitoringURL,
			Status: status, IsNotCreated: status == metadata.Inactive,
		})
	}
	newSet := func(skipsExternalPrefix bool) *MonitorSet {
		options := MonitorOptions{SkipsExternalPrefix: skipsExternalPrefix, Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)}
		return NewMonitorSet(CatalogSource{NodeURLs: []string{node.URL}}, options)
	}
	var output strings.Builder
	announce(dead.URL, metadata.Inactive)
	require.NoError(t, newSet(false).RunOnce(t.Context(), &output))
	require.Equal(t, 2, strings.Count(output.String(), "not created"))

	announce(dead.URL, metadata.ReadOnly)
	require.NoError(t, newSet(true).RunOnce(t.Context(), &output))
	set := newSet(false)
	require.ErrorContains(t, set.RunOnce(t.Context(), &output), dead.URL+"/: checkpoint: ")

	announce(log.client.MonitoringURL, metadata.ReadOnly)
	require.NoError(t, set.RunOnce(t.Context(), &output))
	require.Contains(t, output.String(), "ok "+log.client.MonitoringURL)
	require.Len(t, set.origins[log.Signer.Origin], 2, "the former prefix is still checked")
}
