package client

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

func TestMonitorIsDownOnlyBetweenCreationAndRetirement(t *testing.T) {
	log := startLog(t, nil)
	log.GrowTo(1)
	key, err := x509.MarshalPKIXPublicKey(log.Signer.PublicKey)
	require.NoError(t, err)
	var isCreated, isRetired atomic.Bool
	var checkpointRequestCount atomic.Int64
	refusals := refusal.NewWriter(prometheus.NewRegistry())
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case path.Base(request.URL.Path) == metadata.OperatorListPath:
			file := metadata.Log{Key: key, Status: metadata.ReadOnly, SubmissionURL: "https://" + log.Signer.Origin, MonitoringURL: "https://" + log.Signer.Origin}
			if isRetired.Load() {
				file.Status = metadata.Inactive
			}
			_ = json.NewEncoder(response).Encode(file)
		case isCreated.Load() || path.Base(request.URL.Path) != "checkpoint":
			log.ServeHTTP(response, request)
		default:
			checkpointRequestCount.Add(1)
			refusals.Write(response, refusal.OtherEndpoint, refusal.ShardNotCreated.Errorf("test"))
		}
	}))
	defer server.Close()

	const interval, timeout = 5 * time.Millisecond, 30 * time.Second
	registry := prometheus.NewRegistry()
	set := NewMonitorSet(CatalogSource{NodeURLs: []string{server.URL}}, MonitorOptions{Registerer: registry, Logger: slog.New(slog.DiscardHandler)})
	set.catalogInterval = interval
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- set.Run(ctx, interval) }()
	defer func() { cancel(); require.NoError(t, <-done) }()
	waitForChecks := func(expectedCount int, expectedSum float64) {
		t.Helper()
		require.Eventually(t, func() bool {
			families, _ := registry.Gather()
			count, sum := 0, 0.0
			for _, family := range families {
				for _, metric := range family.Metric {
					if family.GetName() == "tilelog_monitor_up" {
						count, sum = count+1, sum+metric.Gauge.GetValue()
					}
				}
			}
			return count == expectedCount && sum == expectedSum
		}, timeout, interval)
	}

	require.Eventually(t, func() bool { return checkpointRequestCount.Load() > 1 }, timeout, interval)
	waitForChecks(0, 0)
	isCreated.Store(true)
	waitForChecks(4, 4)
	isCreated.Store(false)
	waitForChecks(4, 3)
	isRetired.Store(true)
	waitForChecks(0, 0)
	isCreated.Store(true)
	isRetired.Store(false)
	waitForChecks(4, 4)
	require.Equal(t, 1, testutil.CollectAndCount(registry, "tilelog_monitor_inconsistent"))
}
