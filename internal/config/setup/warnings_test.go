package setup

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestForbiddenRangesCauseWarnings(t *testing.T) {
	for limits, expected := range map[[2]string]string{
		{"2999-07-01", "2999-10-01"}: "^$",
		{"2999-01-01", "3000-01-01"}: "^$",
		{"2999-07-01", "2999-09-30"}: `^cluster.yaml:12: shards\[1\].not_after_limit: warning: the range is 91 days`,
		{"2999-07-01", "3000-07-02"}: "requires 3 to 12 months",
		{"2999-07-02", "3000-01-01"}: "no shard accepts a NotAfter from 2999-07-01T00:00:00Z",
	} {
		enterDirectory(t)
		require.NoError(t, runInitialize(t, strings.Split(validFile, "\n")[3]+"\n", "", "2027h1", "2999h1", "2027h2", "last, not_after_start: "+limits[0]+", not_after_limit: "+limits[1]))
		var output strings.Builder
		require.NoError(t, CheckFile("cluster.yaml", &output))
		require.Regexp(t, expected, output.String())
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
