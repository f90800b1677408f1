package setup

import (
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
)

func TestForbiddenRangesCauseWarnings(t *testing.T) {
	for limits, expected := range map[[2]string]string{
		{"2999-07-01", "2999-10-01"}: "^$",
		{"2999-01-01", "3000-01-01"}: "^$",
		{"2999-07-01", "2999-09-30"}: `^cluster.yaml:12: shards\[1\].not_after_limit: warning: the range is 91 days`,
		{"2999-07-01", "3000-07-02"}: "requires 3 to 12 months",
		{"2999-07-02", "3000-01-01"}: "no shard accepts a NotAfter from 2999-07-01T00:00:00Z",
	} {
		require.Regexp(t, expected, readWarnings(t, "2027h2", "last, not_after_start: "+limits[0]+", not_after_limit: "+limits[1]))
	}
}

// readWarnings applies pairs of replacements to a file that causes no warning.
func readWarnings(t *testing.T, replacements ...string) string {
	enterDirectory(t)
	require.NoError(t, os.WriteFile("roots.pem", []byte(chaintest.EncodePEM(chaintest.IssueCA(nil, monitorRootName))), 0o600))
	defaults := []string{strings.Split(validFile, "\n")[3] + "\n", "", "[tls/cluster-ca.pem]", "[roots.pem]", "2027h1", "2999h1", "2027h2", "2999h2"}
	require.NoError(t, runInitialize(t, append(replacements, defaults...)...))
	var output strings.Builder
	require.NoError(t, CheckFile("cluster.yaml", &output))
	return output.String()
}

// See journal/browser-rules.md.
func TestForbiddenLimitsCauseWarnings(t *testing.T) {
	for replacement, expected := range map[[2]string]string{
		{"version: 1", "version: 1\nclient_limits: {reads_per_second: 36}"}:                                "^$",
		{"version: 1", "version: 1\nclient_limits: {reads_per_second: 3}"}:                                 "reads_per_second: warning: .* only 256 entries a second",
		{"version: 1", "version: 1\nclient_limits: {reads_per_second: 3}\nmetadata: {intended_use: test}"}: "^$",
		{"2027h1", "2999h1, freeze_at: 2999-07-01"}:                                                        "^$",
		{"2027h1", "2999h1, freeze_at: 2999-06-01"}:                                                        "freeze_at: warning: precedes not_after_limit",
		{"[tls/cluster-ca.pem]", "[tls/cluster-ca.pem]"}:                                                   "roots_files: warning: .*Merge Delay Monitor Root",
	} {
		require.Regexp(t, expected, readWarnings(t, replacement[:]...))
	}
}

func TestExpiredPublicCertificateIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		enterDirectory(t)
		require.NoError(t, runInitialize(t))
		time.Sleep(4 * 365 * 24 * time.Hour)
		for _, path := range []string{"cluster.yaml", "nodes/n1/config.yaml"} {
			require.ErrorContains(t, CheckFile(path, io.Discard), "public_tls: the certificate expired at 2003-01-01")
		}
	})
}

func TestRetiredShardKeepsItsOrigin(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t, "2027h1", "2027h1, origin: log.example"))
	require.NoError(t, config.Retirement{RetiredAt: time.Now()}.Save("operator/"+config.RetirementFile("2027h1")))
	require.NoError(t, runInitialize(t, "2027h1", "2027h1, retired: true"))
	node, err := config.Load("nodes/n1/config.yaml")
	require.NoError(t, err)
	require.Equal(t, "log.example", node.RetiredShards[0].Origin)
}

func TestPublicURLBelongsToOneShard(t *testing.T) {
	enterDirectory(t)
	require.ErrorContains(t, runInitialize(t, "2027h1", "2027h1, origin: log.example", "2027h2", "2027h2, monitoring_url: 'https://LOG.example:443/'"),
		"shards[1].monitoring_url: is also a public URL of shard 2027h1")
}

func TestCriticalZoneCausesAWarning(t *testing.T) {
	for zone, expected := range map[string]string{"b": "^$", "a": `nodes: warning: the loss of zone "a" would stop the log.*\[lock storage\]`} {
		require.Regexp(t, expected, readWarnings(t, "name: n1", "name: n1, zone: a", "name: n2", "name: n2, zone: "+zone, "name: n3", "name: n3, zone: c"))
	}
}
