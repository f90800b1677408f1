package e2e

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// clientOutput has the fields of `submit` and `get-entry`.
type clientOutput struct {
	Origin           string `json:"origin"`
	LeafIndex        int    `json:"leaf_index"`
	IsPrecertificate bool   `json:"is_precertificate"`
	Chain            []string
	Checkpoint       string
}

func (cluster fixture) runClient(arguments ...string) (result clientOutput, _ error) {
	output, err := cluster.RunCommand(cluster.t.Context(), append(arguments, "--url", cluster.Nodes[0].URL)...)
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal([]byte(output), &result)
}

func (cluster fixture) readJSON(url string) (fields map[string]any) {
	body, err := cluster.FetchBody(cluster.t.Context(), url)
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, json.Unmarshal(body, &fields))
	return fields
}

func TestClientCommandsUseTheMetadata(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{ShardCount: 2})
	cluster.appendEntries(64)
	first, second := cluster.Target.Logs[0], cluster.Target.Logs[1]

	list := cluster.readJSON(cluster.Nodes[0].URL + "/operator-list.json")
	require.Equal(t, "tilelog.test", list["operator_name"])
	require.Equal(t, []any{"https://" + first.Origin + "/log.v3.json", "https://" + second.Origin + "/log.v3.json"}, list["logs"])
	fields := cluster.readJSON(cluster.Nodes[0].GetShardURL("log.v3.json"))
	require.Equal(t, fields, cluster.readJSON(cluster.Nodes[1].GetShardURL("log.v3.json")))
	key, err := base64.StdEncoding.DecodeString(fields["key"].(string))
	require.NoError(t, err)
	logID, endpoint := sha256.Sum256(key), map[string]any{"url": "https://" + first.Origin + "/"}
	require.Subset(t, fields, map[string]any{
		"log_id": base64.StdEncoding.EncodeToString(logID[:]), "friendly_name": "tilelog.test " + first.Name,
		"log_spec": "static-ct-api", "mmd_seconds": 60.0, "intended_use": "production", "status": "active",
		"submission_endpoint": endpoint, "monitoring_endpoint": endpoint,
		"temporal_interval": map[string]any{"start_inclusive": first.NotAfterStart.Format(time.RFC3339), "end_exclusive": first.NotAfterLimit.Format(time.RFC3339)},
	})
	statusTime, err := time.Parse(time.RFC3339, fields["status_timestamp"].(string))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), statusTime, time.Hour)

	monitor := []string{"monitor", "--once", "--state-directory=", "--url", cluster.Nodes[0].URL, "--logs", cluster.Nodes[0].GetShardURL("log.v3.json")}
	output, err := cluster.RunCommand(t.Context(), monitor...)
	require.NoError(t, err)
	require.Regexp(t, "^ok .*/"+first.Name+"/ tree size \\d+\n$", output)
	_, err = cluster.RunCommand(t.Context(), append(monitor, "--max-age=1ns")...)
	require.ErrorContains(t, err, "freshness")

	// Submitting a logged entry of either type returns its index.
	for index, seenTypes := 0, map[bool]bool{}; len(seenTypes) < 2; index++ {
		entry, err := cluster.runClient("get-entry", first.Name, fmt.Sprint(index))
		require.NoError(t, err)
		seenTypes[entry.IsPrecertificate] = true
		saved := "\ufeff" + strings.ReplaceAll(strings.Join(entry.Chain, "issuer:\n"), "\n", "\r\n")
		receipt, err := cluster.runClient("submit", cluster.writeTemporaryFile(saved))
		require.NoError(t, err)
		require.Equal(t, index, receipt.LeafIndex)
	}
	_, err = cluster.runClient("get-entry", first.Name, "64")
	require.ErrorContains(t, err, "its tree size is 64")

	chain, err := cluster.IssueChain(1)
	require.NoError(t, err)
	var text strings.Builder
	for _, der := range chain {
		require.NoError(t, pem.Encode(&text, &pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	chainFile := cluster.writeTemporaryFile(text.String())
	receipt, err := cluster.runClient("submit", chainFile)
	require.NoError(t, err)
	require.Contains(t, receipt.Checkpoint, second.Origin+"\n1\n")
	_, err = cluster.runClient("submit", chainFile, "--shard", first.Name)
	require.ErrorContains(t, err, "status 400")

	commandTime := time.Now().Truncate(time.Millisecond)
	_, err = cluster.RunCommand(t.Context(), "shard", "freeze", second.Name, "--confirm", second.Name, "--operator", cluster.GetBundles().OperatorDirectory())
	require.NoError(t, err)
	fields = cluster.readJSON(cluster.Nodes[2].URL + "/" + second.Name + "/log.v3.json")
	require.Equal(t, "readonly", fields["status"])
	statusTime, err = time.Parse(time.RFC3339, fields["status_timestamp"].(string))
	require.NoError(t, err)
	require.False(t, statusTime.Before(commandTime), "status_timestamp %v precedes the freeze", statusTime)
	require.Subset(t, fields["final_tree_head"], map[string]any{"tree_size": 1.0})
}

func TestMonitorReportsADeadNode(t *testing.T) {
	cluster := startCluster(t, harness.Options{})
	arguments := []string{"monitor", "--state-directory", filepath.Join(t.TempDir(), "state")}
	for _, node := range cluster.Nodes {
		arguments = append(arguments, "--url", node.URL)
	}
	output, err := cluster.RunCommand(t.Context(), append(arguments, "--once")...)
	require.NoError(t, err)
	require.Equal(t, len(cluster.Nodes), strings.Count(output, "ok "))

	url, monitor := cluster.startServer(binaries[harness.Tilelog], "--listen", append(arguments, "--interval", "200ms")...)
	cluster.killNodes(cluster.Nodes[0])
	for _, expected := range []string{
		fmt.Sprintf(`tilelog_monitor_up\{check="checkpoint".*%s.*\} 0`, cluster.Nodes[0].URL),
		fmt.Sprintf(`tilelog_monitor_up\{check="consistency".*%s.*\} 1`, cluster.Nodes[1].URL),
		`tilelog_monitor_inconsistent\{.*\} 0`,
	} {
		cluster.waitUntil(func() error {
			if metrics, _ := cluster.FetchBody(t.Context(), url+"/metrics"); !regexp.MustCompile(expected).Match(metrics) {
				return fmt.Errorf("no match for %s in:\n%s", expected, metrics)
			}
			return nil
		})
	}
	require.NoError(t, monitor.Stop(t.Context(), syscall.SIGTERM))
	_, err = cluster.RunCommand(t.Context(), append(arguments, "--once")...)
	require.ErrorContains(t, err, "connection refused")
}
