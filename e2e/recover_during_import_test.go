package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
