package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainAndItsReversalAreCachedAtOnce(t *testing.T) {
	t.Parallel()
	// Other changes are cached only after a tenth of this duration.
	c := newCluster(t, 1, 1, 10*time.Hour)
	c.startNodes()
	node := c.nodes[0]
	c.copyCache(node, `"nodes":`)
	require.NoError(t, node.SetDraining(t.Context(), "n1", true))
	c.copyCache(node, `"drain_counts":{"n1":1}`)
	require.NoError(t, node.SetDraining(t.Context(), "n1", false))
	c.copyCache(node, `"drain_counts":{"n1":2}`)
}
