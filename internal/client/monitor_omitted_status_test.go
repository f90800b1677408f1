package client

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestMonitorKeepsReadOnlyStatusIfMetadataOmitsIt(t *testing.T) {
	log := startLog(t, nil)
	set := NewMonitorSet(CatalogSource{}, MonitorOptions{Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	addMetadata := func(status metadata.Status) []*Endpoint {
		var catalog Catalog
		require.NoError(t, catalog.addLog(log.encodeMetadata(log.Signer.Origin, status), ""))
		return testutil.Must(set.addLogs(catalog))
	}
	endpoint := addMetadata(metadata.ReadOnly)[0]
	require.False(t, endpoint.isActive())
	require.Empty(t, addMetadata(""))
	require.False(t, endpoint.isActive(), "freshness is checked again")
}
