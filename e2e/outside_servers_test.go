package e2e

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

func installServers(t *testing.T) {
	for _, program := range []harness.ExternalProgram{harness.Omniwitness, harness.S3Gateway} {
		executable, err := program.Install(t.Context())
		require.NoError(t, err)
		require.FileExists(t, executable)
	}
}

// .ci/run runs this test by itself, beside other compilations.
func TestOutsideServersCompile(t *testing.T) { installServers(t) }

// startEvidenceCluster compiles the servers before the test becomes parallel, so that
// the compiler does not disturb timed tests.
func startEvidenceCluster(t *testing.T) fixture {
	installServers(t)
	return startIdleCluster(t, harness.Options{})
}

// startAsynchronousEvidenceCluster is for tests whose subject is a mirror that commits do not wait for.
func startAsynchronousEvidenceCluster(t *testing.T) fixture {
	cluster := startEvidenceCluster(t)
	cluster.MirrorMode = config.MirrorAsynchronous
	return cluster
}

func (cluster fixture) startServer(executable, addressFlag string, arguments ...string) (url string, _ *process.Process) {
	server, err := cluster.StartServer(cluster.t.Context(), executable, addressFlag, arguments...)
	require.NoError(cluster.t, err)
	return server.URL, server.Process()
}

func (cluster fixture) writeTemporaryFile(content string) string {
	file := filepath.Join(cluster.t.TempDir(), "file")
	require.NoError(cluster.t, os.WriteFile(file, []byte(content), 0o600))
	return file
}

func (cluster fixture) startWitness(name string, generateKey harness.WitnessKeyGenerator, logKeyFlags ...string) (config.Witness, *process.Process) {
	witness, server, err := cluster.StartWitness(cluster.t.Context(), name, generateKey, logKeyFlags...)
	require.NoError(cluster.t, err)
	return witness, server.Process()
}

func (cluster fixture) startMirror() (_ config.Mirror, shardURL string, _ *process.Process) {
	mirror, server, err := cluster.StartMirror(cluster.t.Context())
	require.NoError(cluster.t, err)
	return mirror, cluster.GetMirrorURL(mirror), server.Process()
}

// configureEvidence takes effect at each node's next start.
func (cluster fixture) configureEvidence(sources config.OutsideEvidence) {
	require.NoError(cluster.t, cluster.EditConfigurations(func(node *config.Node) { node.OutsideEvidence = sources }))
}

// restartWithMirror is a cold start with a new mirror.
func (cluster fixture) restartWithMirror(witnesses ...config.Witness) (shardURL string, _ *process.Process) {
	mirror, shardURL, server := cluster.startMirror()
	cluster.configureEvidence(config.OutsideEvidence{Witnesses: witnesses, Mirror: mirror})
	cluster.restartNodes(cluster.Nodes...)
	cluster.waitUntilReady(cluster.Nodes...)
	return shardURL, server
}

// interceptMirror points mirror at a proxy that forwards a request only if intercept returns 200.
func (cluster fixture) interceptMirror(mirror *config.Mirror, intercept func(*http.Request) (statusCode int)) {
	endpoint, err := url.Parse(mirror.Endpoint)
	require.NoError(cluster.t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if statusCode := intercept(request); statusCode != http.StatusOK {
			writer.WriteHeader(statusCode)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	cluster.t.Cleanup(server.Close)
	mirror.Endpoint = server.URL
}
