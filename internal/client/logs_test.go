package client

import (
	"crypto/x509"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startCatalogServer lists the shards a and b, and answers the first request for failingPath with statusCode.
func startCatalogServer(t *testing.T, failingPath string, statusCode int) (url string) {
	key := testutil.Must(x509.MarshalPKIXPublicKey(tilestest.NewLog(t).Signer.PublicKey))
	var hasFailed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch prefix := "https://log.example" + path.Dir(request.URL.Path); {
		case request.URL.Path == failingPath && !hasFailed.Swap(true):
			response.WriteHeader(statusCode)
		case path.Base(request.URL.Path) == metadata.OperatorListPath:
			_ = json.NewEncoder(response).Encode(metadata.OperatorList{Logs: []string{prefix + "a/log.v3.json", prefix + "b/log.v3.json"}})
		default:
			_ = json.NewEncoder(response).Encode(metadata.Log{Key: key, SubmissionURL: prefix, MonitoringURL: prefix})
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestFindLogRetriesOnlyTransientFailures(t *testing.T) {
	for _, failingPath := range []string{"/operator-list.json", "/b/log.v3.json"} {
		findLog := func(statusCode int) (Log, error) {
			source := CatalogSource{NodeURLs: []string{startCatalogServer(t, failingPath, statusCode)}}
			return source.FindLog(t.Context(), func(catalog Catalog) (Log, error) { return catalog.FindByName("b") })
		}
		log, err := findLog(http.StatusServiceUnavailable)
		require.NoError(t, err)
		require.Equal(t, "log.example/b", log.Origin)
		_, err = findLog(http.StatusNotFound)
		require.ErrorContains(t, err, "status 404")
	}
}

func TestIncompleteCatalogIsReadFromNextNode(t *testing.T) {
	source := CatalogSource{NodeURLs: []string{startCatalogServer(t, "/b/log.v3.json", http.StatusServiceUnavailable), startCatalogServer(t, "", 0)}}
	catalog, err := source.ReadCatalog(t.Context())
	require.NoError(t, err)
	require.Len(t, catalog.Logs, 2)
}
