package setup

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func confirmShards(names ...string) error {
	return Initialize(Options{ClusterFile: "cluster.yaml", ConfirmedShards: names, Output: io.Discard})
}

func readGeneratedFiles(t *testing.T) map[string]string {
	return readFiles(t, "ca/*", "log-keys/*", "nodes/*/*.*", "nodes/*/log-keys/*", "operator/*.*")
}

func deletePaths(t *testing.T, patterns string) {
	for pattern := range strings.FieldsSeq(patterns) {
		paths, _ := filepath.Glob(pattern)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
}

func TestIncompleteRestoreGeneratesNoKey(t *testing.T) {
	for missingPaths, isConfirmable := range map[string]bool{
		"log-keys nodes operator":              true,
		"log-keys/2027h2.* nodes operator":     true,
		"log-keys/2027h2.*.pem nodes operator": false,
		"log-keys/2027h2.key.pem":              false,
		"ca log-keys operator":                 false,
		"ca log-keys nodes":                    false,
	} {
		t.Run(missingPaths, func(t *testing.T) {
			enterDirectory(t)
			require.NoError(t, runInitialize(t))
			deletePaths(t, missingPaths)
			expected := readGeneratedFiles(t)
			require.ErrorContains(t, runInitialize(t), "cluster.yaml:13: shards[1].name: log-keys/2027h2.key.pem is missing")
			require.Equal(t, expected, readGeneratedFiles(t))
			require.Equal(t, isConfirmable, confirmShards("2027h1", "2027h2") == nil)
		})
	}
}

func TestHarmfulChangeNeedsConfirmation(t *testing.T) {
	for name, test := range map[string][3]string{
		"deleted":   {"  - {name: 2027h2}\n", "", "cluster.yaml:12: shards: shard 2027h2 is no longer listed"},
		"renamed":   {"2027h2", "2028h2", "cluster.yaml:12: shards: shard 2027h2 is no longer listed"},
		"retired":   {"2027h2", "2027h2, retired: true", "cluster.yaml:13: shards[1].retired: the nodes would stop serving"},
		"start":     {"2027h2", "2027h2, not_after_start: 2027-08-01, not_after_limit: 2028-01-01", "cluster.yaml:13: shards[1].not_after_start: was 2027-07-01T00:00:00Z"},
		"limit":     {"2027h2", "2027h2, not_after_start: 2027-07-01, not_after_limit: 2028-02-01", "cluster.yaml:13: shards[1].not_after_limit: was 2028-01-01T00:00:00Z"},
		"freeze_at": {"2027h2", "2027h2, freeze_at: 2020-07-08", "cluster.yaml:13: shards[1].freeze_at: 2020-07-08T00:00:00Z is in the past"},
	} {
		t.Run(name, func(t *testing.T) {
			enterDirectory(t)
			require.NoError(t, runInitialize(t))
			expected := readGeneratedFiles(t)
			require.ErrorContains(t, runInitialize(t, test[0], test[1]), test[2])
			require.ErrorContains(t, CheckFile("cluster.yaml", io.Discard), test[2])
			require.ErrorContains(t, confirmShards("2027h1"), "--confirm 2027h2")
			require.Equal(t, expected, readGeneratedFiles(t))
			require.NoError(t, confirmShards("2027h2"))
			require.NoError(t, runInitialize(t, test[0], test[1]))
		})
	}
}

func TestRetiredShardMayBeReplacedAndDeleted(t *testing.T) {
	enterDirectory(t)
	const successor = "2027h2b, not_after_start: 2027-07-01, not_after_limit: 2028-01-01"
	require.NoError(t, runInitialize(t))
	require.NoError(t, runInitialize(t, "2027h2", "2027h2, retired: true}\n  - {name: "+successor))
	require.NoError(t, runInitialize(t, "2027h2", successor))
}

func TestFreezeTimeMayPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock starts at 2000-01-01.
		enterDirectory(t)
		const scheduled = "2027h2, freeze_at: 2000-01-02T05:30:00.5+05:30"
		require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2, freeze_at: 1999-01-02"), "is in the past")
		require.NoError(t, runInitialize(t, "2027h2", scheduled))
		time.Sleep(72 * time.Hour)
		require.NoError(t, runInitialize(t, "2027h2", scheduled))
		require.NoError(t, CheckFile("nodes/n1/config.yaml", io.Discard))
		require.ErrorContains(t, runInitialize(t, "2027h2", "2027h2, freeze_at: 2000-01-03"), "is in the past")
		deletePaths(t, "nodes operator")
		require.NoError(t, runInitialize(t, "2027h2", scheduled))
		require.NoError(t, runInitialize(t, "2027h2", scheduled+"}\n  - {name: 1999h1, freeze_at: 1999-07-08"))
	})
}
