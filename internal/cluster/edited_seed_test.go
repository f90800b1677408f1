package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestNewSeedKeepsItsCachedDrain(t *testing.T) {
	c := startCluster(t, 4)
	require.NoError(t, c.nodes[0].SetDraining(t.Context(), "n4", true))
	options := c.nodes[0].options
	options.CacheFile = c.copyCache(c.nodes[0], `"drain_counts":`)
	seed, _ := c.nodes[0].FindNode("n4")
	seed.Draining, seed.Zone = false, "edited"
	options.Seeds = []topology.Node{seed}

	restarted := &Registry{options: options, removals: removalHistory{}}
	known := testutil.Must(restarted.loadKnownNodes())
	last := known[len(known)-1]
	require.Equal(t, "edited", last.Zone)
	require.True(t, last.Draining)
}
