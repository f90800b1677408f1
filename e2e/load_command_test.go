package e2e

import (
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/load"
)

// The fault tests call the load package. This test runs the commands of docs/testing.md.
func TestLoadCommandAppliesItsFlags(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	require.NoError(t, cluster.EnablePublicTLS(t.Context()))
	log, directory := cluster.Target.Logs[0], t.TempDir()
	tlsRoots := "--tls-roots=" + filepath.Join(cluster.Directory, "loopback.pem")
	target := []string{
		"--ca", cluster.Target.CADirectory, "--origin", log.Origin, tlsRoots,
		"--public-key", cluster.writeTemporaryFile(string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: log.PublicKey}))),
		"--not-after-start", log.NotAfterStart.Format(time.DateOnly), "--not-after-limit", log.NotAfterLimit.Format(time.RFC3339),
		"--submission-prefix", cluster.Nodes[0].GetShardURL(""), "--monitoring-prefix", cluster.Nodes[1].GetShardURL(""),
	}
	runLoad := func(flags string) (report load.Report) {
		reportFile := filepath.Join(directory, "report.json")
		_, err := cluster.RunCommand(t.Context(), slices.Concat([]string{"load", "--quiet", "--json", reportFile}, target, strings.Fields(flags))...)
		require.NoError(t, err)
		content, err := os.ReadFile(reportFile)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(content, &report))
		return report
	}

	corpus := filepath.Join(directory, "corpus")
	_, err := cluster.RunCommand(t.Context(), slices.Concat([]string{"load", "create-corpus", corpus}, target,
		strings.Fields("--count 20 --key-mix p384 --precertificate-share 1 --old-share 1"))...)
	require.NoError(t, err)
	report := runLoad("--corpus " + corpus + " --connections 2 --duplicate-share 0 --no-record --tailing-monitors 0 --pollers 0 --probe-rate 0")
	require.True(t, report.Generator.CorpusExhausted)
	require.EqualValues(t, 20, report.Classes["old"].Receipts)
	for name, reader := range report.Readers {
		require.Zero(t, reader.Requests, name)
	}

	record := filepath.Join(directory, "record")
	report = runLoad("--rate 60 --duration 2s --seed 7 --duplicate-share 0.3 --invalid-share 0.2 --stalled-connections 2 --bulk-monitors 1 --bulk-rate 1000 " +
		"--poll-interval 100ms --attempt-timeout 10s --retry-timeout 30s --drain-timeout 30s --record " + record)
	require.EqualValues(t, 7, report.Seed)
	require.Positive(t, min(report.Classes["duplicate"].Receipts, report.Classes["invalid"].FinalErrors, report.Readers["bulk"].Requests, report.StalledConnectionsOpened), "%+v", report)
	_, err = cluster.RunCommand(t.Context(), "verify-history", record, tlsRoots, "--max-write-gap=0", "--clock-tolerance=1m")
	require.NoError(t, err)
	_, err = cluster.RunCommand(t.Context(), "verify-history", record, tlsRoots, "--max-write-gap=1ns")
	require.ErrorContains(t, err, "P4/write-gap")
}
