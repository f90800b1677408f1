package cluster

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// See journal/bug-any-node-writes-membership.md.
func TestInvalidRecordsStopNoNode(t *testing.T) {
	c := startCluster(t, 5)
	values := map[string]string{
		"newer": `{"version": 2}`, "malformed": "{", "other-name": `{"version": 1, "name": "n3", "removed": true}`, "": "{}",
		"n1": `{"version": 2}`, "n4": "null",
	}
	for name, value := range values {
		_, err := c.etcd.Load().Put(t.Context(), tablePrefix+name, value)
		require.NoError(t, err)
	}
	c.waitUntil("n1 and n4 replace their records", func() bool {
		return !slices.ContainsFunc([]string{tablePrefix + "n1", tablePrefix + "n4"}, func(key string) bool {
			response, err := c.etcd.Load().Get(t.Context(), key)
			require.NoError(t, err)
			_, err = decodeRecord(key, response.Kvs[0].Value)
			return err != nil
		})
	})
	// A start reads the whole table.
	for _, index := range []int{1, 4} {
		c.nodes[index].stop()
		c.nodes[index] = c.startNode(c.nodes[index].peer, "")
		c.waitUntil("the restarted node registers", c.nodes[index].Synced)
	}
	for _, node := range c.nodes {
		c.waitForState(c.nodes, node.peer.Name, topology.StateReady)
		require.Len(t, node.Nodes(), len(c.nodes))
		require.Empty(t, node.result)
	}
}
