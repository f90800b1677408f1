package setup

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

// `apply` refuses the first run, but only after it has generated the bundles.
func TestFinalTreeReplacesTheRecordOfAnEarlyRetirement(t *testing.T) {
	enterDirectory(t)
	require.NoError(t, runInitialize(t))
	require.Error(t, runInitialize(t, "2027h1", "2027h1, retired: true"))
	require.NoError(t, Initialize(Options{ClusterFile: "cluster.yaml", ConfirmedShards: []string{"2027h1"}, Output: io.Discard}))
	retirement := config.Retirement{RetiredAt: time.Now(), FinalRootHash: make([]byte, 32), FinalTreeSize: 7}
	require.NoError(t, retirement.Save("operator/"+config.RetirementFile("2027h1")))
	require.NoError(t, runInitialize(t, "2027h1", "2027h1, retired: true"))
	node, err := config.Load("nodes/n1/config.yaml")
	require.NoError(t, err)
	require.Equal(t, retirement.FinalTreeSize, node.RetiredShards[0].FinalTreeSize)
}
