package deploy

import (
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// waitForStatus waits until the output of `tilelog status` matches pattern.
func waitForStatus(t *testing.T, cluster *harness.Cluster, pattern string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		if output := runStatus(t, cluster, "--wait=0s"); !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("the status does not match %s: %s", pattern, output)
		}
		return nil
	}))
}

func TestStatusReportsAndAwaitsAStoppedCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	require.NoError(t, harness.KillNodes(cluster.Nodes...))
	output := make(chan string, 1)
	go func() { output <- runStatus(t, cluster, "--wait=1m") }()
	waitForStatus(t, cluster, `^The cluster has an OUTAGE\.\s+No seed node answers.*\s+Effect: .*\s+Next step: .*\s+- node n1: `)
	require.Contains(t, runStatus(t, cluster, "--json"), `"health": "outage"`)
	require.NoError(t, harness.StartNodes(cluster.Nodes...))
	require.Contains(t, <-output, "The cluster is healthy.")
}

func TestStatusReportsRestartsAndUnusableRoots(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	node := cluster.Nodes[2]
	for range 4 {
		require.NoError(t, harness.KillNodes(node))
		require.NoError(t, node.Start())
		require.NoError(t, harness.WaitUntilReady(t.Context(), cluster.Nodes...))
	}
	waitForStatus(t, cluster, `Node n3 restarts repeatedly`)
	_, err := cluster.RunOperatorCommand(t.Context(), "status", "--wait=1m")
	require.NoError(t, err, "an advisory finding must not stop a procedure")
	require.NoError(t, node.Stop(t.Context()))
	require.NoError(t, node.Start())
	waitForStatus(t, cluster, `^The cluster is healthy`)

	configuration, err := config.Load(node.GetConfigFile())
	require.NoError(t, err)
	roots := []byte(readText(t, configuration.RootsFiles[0]))
	require.NoError(t, os.WriteFile(configuration.RootsFiles[0], roots[:300], 0o600))
	waitForStatus(t, cluster, `(?s)The accepted roots cannot be updated on .*node n3 fails at step read_files: .*roots\.pem`)
	require.NoError(t, os.WriteFile(configuration.RootsFiles[0], roots, 0o600))
	waitForStatus(t, cluster, `^The cluster is healthy`)
}

func TestOnlyAProxysOwnRequestIsAHealthCheck(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	trusting, other := cluster.Nodes[0], cluster.Nodes[1]
	require.NoError(t, cluster.EditConfigurations(func(node *config.Node) { node.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")} }))
	require.NoError(t, trusting.Stop(t.Context()))
	require.NoError(t, trusting.Start())
	require.NoError(t, harness.WaitUntilReady(t.Context(), cluster.Nodes...))
	sendCheck := func(node *harness.Node, header http.Header, isCounted bool) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/health/read", nil)
		require.NoError(t, err)
		request.Header = header
		response, err := (&http.Client{Timeout: time.Minute}).Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		waitForMetrics(t, cluster, node, fmt.Sprintf(`tilelog_health_check_age_seconds{checked="%t"} .*`, isCounted))
	}
	sendCheck(other, http.Header{}, false)
	sendCheck(trusting, http.Header{"X-Forwarded-For": {"192.0.2.7"}}, false)
	sendCheck(trusting, http.Header{}, true)
}

// TestAlertRules checks that this metric raises a critical alert at its first evaluation.
func TestMetricNamesTheAbsentNodeAfterAPowerCut(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	require.NoError(t, harness.KillNodes(cluster.Nodes...))
	require.NoError(t, harness.StartNodes(cluster.Nodes[:2]...))
	startTime := time.Now()
	waitForMetrics(t, cluster, cluster.Nodes[1], `tilelog_shard_awaited_member{member="n3",shard="`+cluster.Target.Logs[0].Name+`"} 1`)
	t.Logf("the metric names the absent node %s after the start", time.Since(startTime))
}
