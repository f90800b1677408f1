package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestDrainAndRemovalRefuseAnOutdatedWriteSetSize(t *testing.T) {
	connection := &Connection{Config: &config.Operator{WriteSetSize: 3}}
	running, withDownNode := buildNodes("up up up up up"), buildNodes("down up up up up")
	checkNodes := func(writeSetSizes ...int) []error {
		for i, size := range writeSetSizes {
			running[i].WriteSetSize, withDownNode[i].WriteSetSize = size, size
		}
		return []error{connection.checkDrain(running, "a"), connection.checkRemoval(withDownNode, nil, "a")}
	}
	for _, err := range checkNodes(5, 5, 5, 5, 5) {
		require.ErrorContains(t, err, "write_set_size 5")
	}
	require.Equal(t, []error{nil, nil}, checkNodes(5, 3, 3, 3, 3), "only the leaving node is outdated")
	connection.Config.WriteSetSize = 5
	require.NoError(t, connection.checkRemoval(withDownNode, nil, "a"), "the operator directory has the stricter size")
}
