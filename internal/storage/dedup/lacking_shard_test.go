package dedup

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestPartitionsHaveAllReplicasWhileANodeLacksTheShard(t *testing.T) {
	const entryCount = 1000
	c := newCluster(t, topology.CopyCount+1)
	outdated, others := c.nodes[0], c.nodes[1:]
	c.log.appendEntries(entryCount)
	index := testutil.Must(New(Options{
		GetRequiredCopies: getRequiredCopies, Registry: c, Pool: outdated.peer.Pool, Name: outdated.peer.Name, WriteSet: c.log,
		Directory: outdated.directory, Server: outdated.peer.Server, Segments: c.segments, Fail: func(err error) { t.Error(err) },
	}))
	var group sync.WaitGroup
	group.Go(func() { _ = index.Run(t.Context()) })
	t.Cleanup(group.Wait)
	outdated.peer.Start()
	c.startNodes(others...)
	c.waitUntilIndexed(others...)

	c.updateTable(func(i int, node *topology.Node) {
		node.LogIDPrefixes = []uint32{topology.GetLogIDPrefix(ct.LogID{1})}
		if i > 0 {
			node.LogIDPrefixes = append(node.LogIDPrefixes, topology.GetLogIDPrefix(testLog.ID))
		}
	})
	c.waitUntilIndexed(others...)
	for _, node := range others {
		require.EqualValues(t, entryCount, node.getReplica().getWatermarks().Min(keystore.AllPartitions), "lowest watermark of %s", node.peer.Name)
	}
	require.NoError(t, c.verifyReplicas(entryCount))
}
