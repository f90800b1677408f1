package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRecoverSkipsAShardThatIsBeingImported(t *testing.T) {
	cluster := startImportCluster(t)
	source := cluster.writeTesseraCT(100, 100)
	cluster.requireOutput("tree size 0", "import copy", source)
	cluster.killNodes(cluster.Nodes...)
	cluster.startNodes(cluster.Nodes...)
	output, err := cluster.runOperator(2*time.Minute, "recover")
	require.NoError(t, err)
	require.Contains(t, output, "so it is skipped")
	cluster.requireFailure("is being imported", "recover")
	cluster.requireNothingSigned()
}

func TestRecoverRestoresTheReservationOfAnImport(t *testing.T) {
	cluster := newImportFixture(t, harness.Options{SkipCreation: true, ExternalEtcd: true})
	directory := cluster.GetBundles().OperatorDirectory()
	var configuration config.Operator
	testutil.Must(config.DecodeFile(filepath.Join(directory, config.OperatorFile), &configuration))
	configuration.ImportedShards = []ct.ShardName{configuration.Shards[0].Name}
	require.NoError(t, configuration.Save(directory))
	source := cluster.writeTesseraCT(100, 100)
	cluster.requireOutput("tree size 0", "import copy", source)

	cluster.killNodes(cluster.EtcdMembers...)
	for _, member := range cluster.EtcdMembers {
		require.NoError(t, disk.Wipe(member.DataDirectory))
	}
	cluster.startNodes(cluster.EtcdMembers...)
	cluster.restartNodes(cluster.Nodes[0])
	_, err := cluster.runOperator(2*time.Minute, "recover")
	require.NoError(t, err)
	cluster.waitUntilReady(cluster.Nodes...)
	cluster.requireNothingSigned()
	cluster.requireOutput("took over", "import cutover", listStoppedSourceArguments(source)...)
}
