package storage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestMembersBelowTheReserveSealOntoOtherHosts(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 6)
	cluster.fillDisks("n1", "n2", "n3")
	cluster.startAll()
	cluster.publish(ct.SegmentSize)
	for _, node := range cluster.nodes[:3] {
		node.waitUntilTrimmed(ct.SegmentSize)
	}
	for _, node := range cluster.nodes[3:] {
		require.Eventually(t, func() bool { return node.holds(0) }, waitTimeout, observationPeriod/10, "node %s", node.Name)
	}
}

func TestHoldersBelowTheReserveRebuildADamagedSegment(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 5)
	cluster.fillDisks("n1", "n2", "n3")
	for index, node := range cluster.nodes[:3] {
		writeCopies(0, node)
		node.corruptTile(getID(0).GetDataTile(index))
	}
	// These nodes have assessed their losses before the damage is found, so they rebuild nothing.
	for _, node := range cluster.nodes[3:] {
		node.start()
		node.waitUntilVerified()
	}
	for _, node := range cluster.nodes[:3] {
		node.start()
	}
	cluster.nodes[0].waitUntilVerified()
	require.GreaterOrEqual(t, len(cluster.listHolders(0)), 2)
}
