package client

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
)

func TestMonitorChecksShardsThatAnyNodeLists(t *testing.T) {
	log := startLog(t, nil)
	// startNode lists the shards in statuses. It answers 503 for the metadata of one without a status.
	startNode := func(statuses map[string]metadata.Status) string {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			name := path.Base(path.Dir(request.URL.Path))
			switch {
			case path.Base(request.URL.Path) == metadata.OperatorListPath:
				var list metadata.OperatorList
				for name := range statuses {
					list.Logs = append(list.Logs, "https://log.example/"+name+"/"+metadata.LogPath)
				}
				_ = json.NewEncoder(response).Encode(list)
			case path.Base(request.URL.Path) != metadata.LogPath:
				http.NotFound(response, request)
			case statuses[name] == "":
				response.WriteHeader(http.StatusServiceUnavailable)
			default:
				_, _ = response.Write(log.encodeMetadata("log.example/"+name, statuses[name]))
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	runOnce := func(nodeURLs ...string) (*MonitorSet, error) {
		set := NewMonitorSet(CatalogSource{NodeURLs: nodeURLs}, MonitorOptions{Registerer: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
		return set, set.RunOnce(t.Context(), new(strings.Builder))
	}
	outdated := startNode(map[string]metadata.Status{"retired": metadata.Active, "old": metadata.Active})
	current := startNode(map[string]metadata.Status{"retired": metadata.Inactive, "old": metadata.Active, "new": metadata.Active})
	set, _ := runOnce(outdated, current)
	require.Len(t, set.origins["log.example/new"], 2)
	require.Len(t, set.origins["log.example/old"], 2)
	require.Len(t, set.origins["log.example/retired"], 2, "one node has stopped the checks of a shard")
	retiredSet, _ := runOnce(current, current+"/")
	require.Empty(t, retiredSet.origins["log.example/retired"])

	found, err := set.source.FindLog(t.Context(), func(catalog Catalog) (Log, error) { return catalog.FindByName("new") })
	require.NoError(t, err)
	require.Equal(t, current+"/new/", found.SubmissionURL)

	_, err = runOnce(outdated, startNode(map[string]metadata.Status{"retired": metadata.Active, "old": metadata.Active, "new": ""}))
	require.ErrorContains(t, err, "new/"+metadata.LogPath)
	_, err = runOnce(startNode(map[string]metadata.Status{"old": ""}), outdated)
	require.NotContains(t, err.Error(), metadata.LogPath)
}
