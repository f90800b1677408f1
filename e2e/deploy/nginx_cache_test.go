package deploy

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// nginxMainConfig includes the shipped file as Debian's does, and keeps all files in one directory.
const nginxMainConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    include cache.conf;
}`

// startNginxCache makes the edits that nginx-cache.conf asks of an operator.
func startNginxCache(t *testing.T, nodes []*harness.Node) (url string, client *http.Client) {
	var allocator ports.Allocator
	t.Cleanup(allocator.Close)
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", testutil.Must(allocator.Reserve(1)))
	clientTLS := testutil.Must(harness.WriteLoopbackCertificate(filepath.Join(directory, "tilelog.pem")))
	edits := []string{"/var/cache", directory, "/etc/ssl/private", directory, "listen 443", "listen " + address}
	for i, node := range nodes {
		edits = append(edits, fmt.Sprintf("10.0.0.%d:8400", i+1), strings.TrimPrefix(node.URL, "http://"))
	}
	edited := strings.NewReplacer(edits...).Replace(string(testutil.Must(os.ReadFile("../../deploy/nginx-cache.conf"))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cache.conf"), []byte(edited), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(nginxMainConfig), 0o600))
	group, logFile := testutil.Must(process.NewGroup()), filepath.Join(directory, "log")
	t.Cleanup(group.Close)
	testutil.Must(group.Start([]string{"nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"}, nil, logFile))
	url, client = "https://"+address, &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: true, DisableCompression: true}}
	t.Cleanup(client.CloseIdleConnections)
	err := harness.WaitUntil(t.Context(), func() error {
		_, err := sendFields(t, client, http.MethodGet, url+"/health/read")
		return err
	})
	require.NoError(t, err, "%s", testutil.Must(os.ReadFile(logFile)))
	return url, client
}

// sendFields takes names and values in turn.
func sendFields(t *testing.T, client *http.Client, method, url string, fields ...string) (harness.Response, error) {
	request := testutil.Must(http.NewRequestWithContext(t.Context(), method, url, nil))
	for i := 0; i < len(fields); i += 2 {
		request.Header.Set(fields[i], fields[i+1])
	}
	response, err := client.Do(request)
	if err != nil {
		return harness.Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return harness.Response{StatusCode: response.StatusCode, Header: response.Header, Body: body}, err
}

func TestNginxCachesOnlyWhatIsImmutable(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	cluster := startCluster(t, 1)
	require.NoError(t, harness.WaitForWrites(t.Context(), cluster.Nodes...))
	url, client := startNginxCache(t, cluster.Nodes)
	prefix := url + "/" + cluster.Target.Logs[0].Name + "/"
	get := func(expectedStatus int, path string, fields ...string) harness.Response {
		response := testutil.Must(sendFields(t, client, http.MethodGet, prefix+path, fields...))
		require.Equal(t, expectedStatus, response.StatusCode, "%s: %s", path, response)
		return response
	}

	// Neither a checkpoint nor the absence of a tile outlasts a receipt.
	size := testutil.Must(cluster.Nodes[0].ReadCheckpoint(t.Context())).TreeSize
	paths := []string{fmt.Sprint("tile/data/000.p/", size+1), fmt.Sprint("tile/0/000.p/", size+1)}
	get(http.StatusOK, "checkpoint")
	get(http.StatusNotFound, paths[0])
	require.NoError(t, harness.WaitForWrites(t.Context(), cluster.Nodes[0]))
	current := testutil.Must(cluster.Nodes[0].ReadCheckpoint(t.Context())).TreeSize
	require.Regexp(t, fmt.Sprintf(`^.*\n%d\n`, current), string(get(http.StatusOK, "checkpoint").Body))
	require.Equal(t, http.StatusForbidden, testutil.Must(sendFields(t, client, http.MethodPost, prefix+harness.AddChainPath)).StatusCode)

	// A first request for a range must not store only that range.
	origins := map[string]harness.Response{}
	for _, path := range paths {
		origins[path] = testutil.Must(sendFields(t, client, http.MethodGet, cluster.Nodes[0].GetShardURL(path)))
		require.Equal(t, origins[path].Body[1:4], get(http.StatusPartialContent, path, "Range", "bytes=1-3").Body)
	}
	require.NoError(t, harness.KillNodes(cluster.Nodes[0]))
	for range cluster.Nodes {
		require.NotEqual(t, "unavailable: the cache reaches no node\n", string(testutil.Must(sendFields(t, client, http.MethodGet, prefix+"checkpoint")).Body))
	}

	require.NoError(t, harness.KillNodes(cluster.Nodes[1:]...))
	for path, origin := range origins {
		cached, tag := get(http.StatusOK, path+"?ignored"), origin.Header.Get("ETag")
		require.Equal(t, origin.Body, cached.Body)
		require.Equal(t, "nginx; detail=HIT", cached.Header.Get("Cache-Status"))
		for _, name := range []string{"ETag", "Content-Encoding", "Cache-Control", "Access-Control-Allow-Origin"} {
			require.Equal(t, origin.Header.Get(name), cached.Header.Get(name), name)
		}
		get(http.StatusNotModified, path, "If-None-Match", tag)
		require.Equal(t, origin.Body[5:], get(http.StatusPartialContent, path, "Range", "bytes=5-", "If-Range", tag).Body)
	}
	for _, path := range []string{"checkpoint", "tile/data/001"} {
		require.Equal(t, "1", get(http.StatusServiceUnavailable, path).Header.Get("Retry-After"))
	}
}
