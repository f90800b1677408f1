package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

func TestProtocolVersionReturnsAfterAnEarlierReleaseDropsIt(t *testing.T) {
	c := startCluster(t, 3)
	observer, upgraded := c.nodes[0], c.nodes[1]
	upgraded.updateSelf(func(self *topology.Node) { self.ProtocolVersion = topology.ProtocolVersion })
	isPublished := func() bool {
		return slices.Equal(topology.ListOutdatedNodes(observer.Nodes()), []topology.NodeName{"n1", "n3"})
	}
	c.waitUntil("n2 publishes its version", isPublished)

	require.NoError(t, observer.updateRecord(t.Context(), "n2", func(stored *record) error {
		stored.ProtocolVersion, stored.DrainCount = 0, 1
		return nil
	}))
	c.waitUntil("n2 publishes its version again", func() bool { return observer.getRow("n2").DrainCount == 1 && isPublished() })
}
