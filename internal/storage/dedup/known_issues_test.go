package dedup

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Only a later entry differs, as after the read of one foreign segment.
func TestIndexWithForeignKeysIsRebuilt(t *testing.T) {
	const entryCount, foreignIndex = 1000, 900
	c := newCluster(t, 1)
	node := c.nodes[0]
	startVerifiedNode := func() {
		c.startNodes(node)
		c.waitUntilIndexed(node)
		testutil.WaitUntil(t, waitTimeout, "the store is verified", func() bool { return len(node.Unverified()) == 0 })
	}
	lookupEntry := func() Result {
		var results []Result
		testutil.WaitUntil(t, waitTimeout, "the lookup is answered", func() bool {
			var err error
			results, err = node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(foreignIndex).Key})
			return err == nil
		})
		return results[0]
	}
	c.log.appendEntries(entryCount)
	c.log.update(func() { c.log.entries[foreignIndex] = makeEntry(-1) })
	startVerifiedNode()
	node.stop()
	c.log.update(func() { c.log.entries[foreignIndex] = makeEntry(foreignIndex) })

	startVerifiedNode()
	result := lookupEntry()
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, result.Found || result.Watermark <= foreignIndex, "entry %d has result %+v", foreignIndex, result)
	})

	// The forced rebuild of docs/deduplication.md.
	node.stop()
	require.NoError(t, os.RemoveAll(getStorePath(node.directory, testLog.ID)))
	startVerifiedNode()
	require.True(t, lookupEntry().Found)
}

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

	testutil.ExpectFailure(t, func(t require.TestingT) {
		for _, node := range others {
			require.EqualValues(t, entryCount, node.getReplica().getWatermarks().Min(keystore.AllPartitions), "lowest watermark of %s", node.peer.Name)
		}
	})
}
