package deploy

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestHAProxyServesCommittedTilesWithoutAMajority(t *testing.T) {
	requireProgram(t, "haproxy")
	t.Parallel()
	cluster := startCluster(t, 1)
	url, err := cluster.StartHAProxy(t.Context(), false)
	require.NoError(t, err)
	require.NoError(t, harness.WaitForWrites(t.Context(), cluster.Nodes...))
	prefix, expected := url+"/"+cluster.Target.Logs[0].Name+"/", map[string][]byte{}
	for _, path := range []string{"tile/0/000.p/1", "tile/data/000.p/1", "log.v3.json"} {
		expected[path], err = cluster.FetchBody(t.Context(), prefix+path)
		require.NoError(t, err)
	}
	require.NoError(t, harness.KillNodes(cluster.Nodes[0]))
	require.NoError(t, cluster.Nodes[1].Process().Pause())
	// Two checks fail on every node meanwhile.
	time.Sleep(4 * time.Second)
	for path, content := range expected {
		actual, err := cluster.FetchBody(t.Context(), prefix+path)
		require.NoError(t, err, path)
		require.Equal(t, content, actual, path)
	}
	response, err := cluster.SendRequest(t.Context(), http.MethodGet, prefix+"checkpoint", nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
