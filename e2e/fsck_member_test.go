package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestFsckNamesMemberWithDamagedWAL(t *testing.T) {
	cluster := startImportCluster(t)
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(cluster.writeTesseraCT(100, 100))...)
	cluster.restartNodes(cluster.Nodes[1]) // It writes the issuer file and a snapshot.
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireOutput(" 0 problems", "fsck")

	directory := filepath.Join(cluster.Nodes[1].DataDirectory, "wal")
	for _, pattern := range []string{cluster.shard + "/*.wal", "_journal/*.wal"} {
		path := slices.Max(testutil.Must(filepath.Glob(filepath.Join(directory, pattern))))
		flipByte(t, path, 38)
		cluster.requireFailure("write set member n2: WAL is corrupt: "+path, "fsck")
		flipByte(t, path, 38)
	}
	issuerFile := filepath.Join(directory, cluster.shard, "issuers")
	require.NoError(t, os.Rename(issuerFile, issuerFile+".moved"))
	cluster.requireFailure("write set member n2: stat "+issuerFile, "fsck")
	require.NoError(t, os.Rename(issuerFile+".moved", issuerFile))
	cluster.requireOutput(" 0 problems", "fsck")

	_, chain, err := cluster.options.IssueEntry(0)
	require.NoError(t, err)
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(directory, "*/*.wal"))) {
		if offset := bytes.Index(testutil.Must(os.ReadFile(path)), getSignatureSample(chain[0])); offset >= 0 {
			flipByte(t, path, int64(offset))
		}
	}
	cluster.requireFailure("write set member n2: WAL is corrupt", "fsck")
}
