package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// runOnEachS3Server runs a subtest for each implementation. It skips SeaweedFS if that is not installed, unless CI is "true".
func runOnEachS3Server(t *testing.T, test func(*testing.T, harness.S3Server)) {
	installServers(t)
	t.Parallel()
	for _, server := range []harness.S3Server{harness.Versitygw, harness.SeaweedFS} {
		t.Run(string(server), func(t *testing.T) {
			if _, err := exec.LookPath(harness.SeaweedFSProgram); err != nil && server == harness.SeaweedFS && os.Getenv("CI") != "true" {
				t.Skipf("%s is not installed", harness.SeaweedFSProgram)
			}
			test(t, server)
		})
	}
}

// startProxiedMirror returns a mirror whose endpoint is the proxy.
func (cluster fixture) startProxiedMirror(server harness.S3Server, conditions s3.Conditions) (config.Mirror, *s3.Proxy) {
	mirror, _, err := cluster.StartMirrorOn(cluster.t.Context(), server)
	require.NoError(cluster.t, err)
	proxy, err := cluster.StartS3Proxy(&mirror, conditions)
	require.NoError(cluster.t, err)
	return mirror, proxy
}

func TestMirrorIsFilledOnEachS3Server(t *testing.T) {
	runOnEachS3Server(t, func(t *testing.T, server harness.S3Server) {
		cluster := startEvidenceCluster(t)
		mirror, proxy := cluster.startProxiedMirror(server, s3.RemoteService)
		cluster.configureEvidence(config.OutsideEvidence{Mirror: mirror})
		cluster.restartNodes(cluster.Nodes...)
		cluster.waitUntilReady(cluster.Nodes...)
		cluster.appendEntries(tileWidth + 1)
		cluster.waitForCurrentTree(cluster.GetMirrorURL(mirror) + "checkpoint")
		_, err := cluster.FetchBody(t.Context(), cluster.GetMirrorURL(mirror)+"tile/data/000")
		require.NoError(t, err)
		require.Positive(t, proxy.GetCounts()[s3.RequestClass{Method: http.MethodPut, Object: "tile/data"}].Bytes)
	})
}
