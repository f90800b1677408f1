package client

import (
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-clients-ignore-http-conventions.md.
func TestCatalogIsReadFromABrowsersLogList(t *testing.T) {
	key := base64.StdEncoding.EncodeToString(testutil.Must(x509.MarshalPKIXPublicKey(tilestest.NewLog(t).Signer.PublicKey)))
	var operators []string
	for _, state := range []string{"retired", "readonly", "pending", "usable"} {
		operators = append(operators, fmt.Sprintf(`{"name": "Example", "logs": [{"url": "https://rfc6962.example/"}], "tiled_logs": [{"key": %q, "mmd": 60,
			"submission_url": "https://%[2]s.example/2027h1/", "monitoring_url": "https://cdn.example/%[2]s/", "state": {%[2]q: {"timestamp": "2026-01-01T00:00:00Z"}},
			"temporal_interval": {"start_inclusive": "2027-01-01T00:00:00Z", "end_exclusive": "2027-07-01T00:00:00Z"}}]}`, key, state))
	}
	path := filepath.Join(t.TempDir(), "log_list.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"version": "1.0", "operators": [`+strings.Join(operators, ",")+"]}"), 0o600))
	notAfter := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)

	catalog := testutil.Must(ReadCatalog(t.Context(), path, ""))
	require.Equal(t, []string{"retired.example/2027h1"}, catalog.InactiveOrigins)
	require.Equal(t, "https://cdn.example/usable/", testutil.Must(catalog.FindByNotAfter(notAfter)).MonitoringURL)
	require.Equal(t, metadata.ReadOnly, testutil.Must(catalog.FindByName("readonly.example/2027h1")).Status)
	_, err := catalog.FindByName("2027h1")
	require.ErrorContains(t, err, "give the origin")

	node := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, `{"logs": ["https://pending.example/2027h1/log.v3.json"], "tilelog_shard_names": ["own"]}`)
	}))
	defer node.Close()
	catalog = testutil.Must(ReadCatalog(t.Context(), path, node.URL))
	require.Len(t, catalog.Logs, 1)
	require.Equal(t, node.URL+"/own/", testutil.Must(catalog.FindByNotAfter(notAfter)).SubmissionURL)
}
