package storage_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func (n *testNode) waitUntilVerified() {
	testutil.WaitUntil(n.cluster.t, waitTimeout, "the node is verified", func() bool { return len(n.store.Unverified()) == 0 && len(n.store.Waiting()) == 0 })
}

// waitUntilUnverified fails the test if the node is verified before it reports reason.
func (n *testNode) waitUntilUnverified(reason string) {
	testutil.WaitUntil(n.cluster.t, waitTimeout, "the node reports "+reason, func() bool {
		unverified := n.store.Unverified()
		require.NotEmpty(n.cluster.t, unverified)
		return strings.Contains(unverified[0], reason)
	})
}

func TestVerifiedNodeHasReplacedItsDamagedCopies(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testNode){
		"first tile":   func(node *testNode) { node.corruptTile(getID(0).GetDataTile(0)) },
		"last tile":    func(node *testNode) { node.corruptTile(getID(0).GetDataTile(ct.TileWidth - 1)) },
		"another tree": func(node *testNode) { node.writeFile(getID(0), buildForeignSegment(t)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newTestCluster(t, 3)
			cluster.configure = disableRepair
			writeCopies(0, cluster.nodes...)
			cluster.startAll()
			for _, node := range cluster.nodes {
				node.stop()
				damage(node)
				node.start()
				node.waitUntilVerified()
				require.True(t, node.holds(0), "node %s", node.Name)
			}
		})
	}
}

func TestCopyThatCannotBeCheckedStaysUnverified(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	writeCopies(0, cluster.nodes...)
	cluster.nodes[1].writeFile(getID(0), appendChecksum([]byte("TLOGSEG\n\x00\x00\x00\x7f")))
	cluster.isWriteSetDown.Store(true)
	for _, node := range cluster.nodes {
		node.start()
	}
	cluster.nodes[0].waitUntilUnverified(errWriteSetDown.Error())
	cluster.isWriteSetDown.Store(false)
	cluster.nodes[0].waitUntilVerified()
	cluster.nodes[1].waitUntilUnverified("version")
}
