package client

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
)

func TestMonitorFollowsStatusAndKeepsFirstKey(t *testing.T) {
	log, registry := startLog(t, nil), prometheus.NewRegistry()
	log.GrowTo(1)
	// With a MaxAge of zero, every checkpoint is stale.
	set := NewMonitorSet(CatalogSource{}, MonitorOptions{Registerer: registry, Logger: slog.New(slog.DiscardHandler)})
	log.client.Status = metadata.Active
	endpoints, err := set.addLogs(Catalog{Logs: []Log{log.client}})
	require.NoError(t, err)
	runChecks := func(listed Log, status metadata.Status) error {
		listed.Status = status
		added, err := set.addLogs(Catalog{Logs: []Log{listed}})
		require.NoError(t, err)
		require.Empty(t, added)
		_, err = endpoints[0].RunChecks(t.Context())
		return err
	}
	require.ErrorContains(t, runChecks(log.client, metadata.Active), "freshness")
	require.NoError(t, runChecks(log.client, metadata.ReadOnly))
	require.Equal(t, 4, testutil.CollectAndCount(registry, "tilelog_monitor_up"), "get-roots must have no gauge")
	require.ErrorContains(t, runChecks(log.client, metadata.Active), "freshness")

	otherKey := *log.client.Log
	otherKey.ID[0]++
	require.ErrorContains(t, runChecks(Log{Log: &otherKey}, metadata.ReadOnly), "freshness")
}
