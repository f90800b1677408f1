package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestDrainEndsAfterARestartDuringAnImport(t *testing.T) {
	original, restarted := newCluster(t, 4), newCluster(t, 4)
	original.log.isAbsent = true
	original.log.appendEntries(ct.SegmentSize)
	original.startNodes(original.nodes...)
	testutil.WaitUntil(t, waitTimeout, "the segment is indexed", func() bool {
		indexed, err := original.client.Build(t.Context(), testShard, ct.SegmentSize)
		return err == nil && indexed == ct.SegmentSize
	})
	restarted.log, restarted.segments = original.log, original.segments
	for i, node := range original.nodes {
		node.stop()
		restarted.nodes[i].directory = node.directory
	}
	restarted.startNodes(restarted.nodes...)
	restarted.waitUntilIndexed(restarted.nodes...)

	restarted.updateTable(func(i int, node *topology.Node) { node.Draining = i == 0 })
	testutil.WaitUntil(t, waitTimeout, "the draining node has released its partitions", func() bool {
		return restarted.nodes[0].getReplica().store.Load() == nil
	})
	require.NoError(t, restarted.verifyReplicas(ct.SegmentSize))
}
