package deploy

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// optionalMetrics need outside_evidence, public_tls, `tilelog monitor` or a failure.
var optionalMetrics = []string{
	"tilelog_evidence_conflict", "tilelog_evidence_lag_seconds", "tilelog_public_certificate_expiry_timestamp_seconds", "tilelog_public_certificate_start_timestamp_seconds",
	"tilelog_monitor_inconsistent", "tilelog_monitor_up",
	"tilelog_shard_awaited_member", "tilelog_lock_port_unreachable", "tilelog_monitor_metadata_up", "tilelog_zone_critical",
}

func readText(t *testing.T, pathElements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

// findCaptures returns the first group of each match, and requires a match.
func findCaptures(t *testing.T, pattern, text string) (captures []string) {
	t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	require.NotEmpty(t, captures, "no match for %s", pattern)
	return captures
}

func TestAlertRules(t *testing.T) {
	rules := readText(t, repositoryRoot, "deploy/alerts.yml")
	anchors := findCaptures(t, `runbook_url: \S+/docs/alerts.md#(\S+)`, rules)
	names := findCaptures(t, `- alert: (\w+)`, rules)
	require.Equal(t, names, findCaptures(t, `(?m)^### (\w+)$`, readText(t, repositoryRoot, "docs/alerts.md")))
	require.Equal(t, strings.ToLower(strings.Join(names, " ")), strings.Join(anchors, " "))
	require.Subset(t, findCaptures(t, `alertname="(\w+)"`, readText(t, repositoryRoot, "deploy/alerts_test.yml")), names)

	promtool := requireProgram(t, "promtool")
	runProgram(t, repositoryRoot, promtool, "check", "config", "deploy/prometheus.yml")
	runProgram(t, repositoryRoot, promtool, "test", "rules", "deploy/alerts_test.yml")
}

func TestDashboardQueriesAreValid(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readText(t, repositoryRoot, "deploy/grafana-dashboard.json")), &dashboard))
	var rules []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			rules = append(rules, fmt.Sprintf("{record: query%d, expr: %q}", len(rules), strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")))
		}
	}
	require.NotEmpty(t, rules)
	rulesFile := filepath.Join(t.TempDir(), "rules.yml")
	require.NoError(t, os.WriteFile(rulesFile, []byte("groups: [{name: dashboard, rules: ["+strings.Join(rules, ", ")+"]}]"), 0o600))
	runProgram(t, "", requireProgram(t, "promtool"), "check", "rules", rulesFile)
}

// waitForMetrics returns the node's metrics once each pattern matches a whole line.
func waitForMetrics(t *testing.T, cluster *harness.Cluster, node *harness.Node, patterns ...string) (metrics string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		body, err := cluster.FetchBody(t.Context(), node.AdminURL+"/metrics")
		for _, pattern := range patterns {
			if err == nil && !regexp.MustCompile("(?m)^"+pattern+"$").Match(body) {
				err = fmt.Errorf("no metric of %s matches %s", node, pattern)
			}
		}
		metrics = string(body)
		return err
	}))
	return metrics
}

// It is serial, because a node that lacks CPU time logs warnings.
func TestMetricsAndLogs(t *testing.T) {
	cluster := startCluster(t, 1)
	sequencer := findSequencer(t, cluster.Nodes)
	startupLog := readText(t, sequencer.LogFile)
	options := harness.NewLoadOptions(submissionRate)
	options.Duration, options.InvalidShare = 2*time.Second, 0.3
	_, err := cluster.RunLoad(t.Context(), options)
	require.NoError(t, err)
	checkpoint, err := sequencer.ReadCheckpoint(t.Context())
	require.NoError(t, err)
	metrics := waitForMetrics(t, cluster, sequencer, fmt.Sprint(`tilelog_shard_tree_size{.*} `, checkpoint.TreeSize), `tilelog_shard_sequencer{.*} 1`,
		`tilelog_shard_copies{data="write_set",.*} 3`, `tilelog_shard_copies{data="index",.*} 3`,
		`tilelog_wal_sync_duration_seconds_count [1-9]\d*`, `tilelog_lock_swap_duration_seconds_count [1-9]\d*`)
	for line := range strings.Lines(strings.TrimPrefix(readText(t, sequencer.LogFile), startupLog)) {
		require.Contains(t, line, "node is ready", "a healthy node must log nothing after its start")
	}

	exported := findCaptures(t, `# TYPE (tilelog_\w+)`, metrics)
	const metricPattern = `(tilelog_\w+?)(?:_bucket|_count)?\b`
	for _, file := range []string{"deploy/alerts.yml", "deploy/grafana-dashboard.json"} {
		require.Subset(t, slices.Concat(exported, optionalMetrics), findCaptures(t, metricPattern, readText(t, repositoryRoot, file)), file)
	}
	t.Run("lint", func(t *testing.T) {
		command := exec.CommandContext(t.Context(), requireProgram(t, "promtool"), "check", "metrics")
		command.Stdin = strings.NewReader(metrics)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})

	survivors := cluster.Exclude(sequencer)
	require.NoError(t, harness.KillNodes(sequencer))
	require.NoError(t, harness.WaitForWrites(t.Context(), survivors...))
	waitForMetrics(t, cluster, findSequencer(t, survivors), `tilelog_takeovers_total{cause="missing heartbeats",.*} [1-9]`,
		`tilelog_shard_copies{data="write_set",.*} 2`, `tilelog_shard_copies{data="index",.*} 2`)
	require.NoError(t, harness.KillNodes(survivors[0]))
	waitForMetrics(t, cluster, survivors[1], `tilelog_shard_available{.*} 0`)

	sequencer.Command, sequencer.LogFile = append(sequencer.Command, "--log-json"), filepath.Join(cluster.Directory, "json.log")
	require.NoError(t, harness.StartNodes(sequencer, survivors[0]))
	require.NoError(t, harness.WaitUntilReady(t.Context(), cluster.Nodes...))
	for _, line := range findCaptures(t, `(.*)\n`, readText(t, sequencer.LogFile)) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}

func TestIndexPagesAndPlannedRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2)
	node, second := cluster.Nodes[0], cluster.Target.Logs[1]
	logID := sha256.Sum256(second.PublicKey)
	for path, shardCount := range map[string]int{"/": 2, "/" + second.Name + "/": 1} {
		body, err := cluster.FetchBody(t.Context(), node.URL+path)
		require.NoError(t, err)
		page := html.UnescapeString(string(body))
		require.Equal(t, shardCount, strings.Count(page, "<h2>"))
		require.Contains(t, page, base64.StdEncoding.EncodeToString(second.PublicKey))
		require.Contains(t, page, base64.StdEncoding.EncodeToString(logID[:]))
		require.Contains(t, page, second.NotAfterLimit.UTC().Format(time.RFC3339))
	}

	require.NoError(t, node.Stop(t.Context()))
	require.NoError(t, node.Start())
	require.NotContains(t, waitForMetrics(t, cluster, node, "tilelog_node_ready 1"), "tilelog_node_unplanned_boot")
	require.NoError(t, harness.KillNodes(node))
	require.NoError(t, node.Start())
	waitForMetrics(t, cluster, node, `tilelog_node_unplanned_boot_timestamp_seconds .*`)
}
