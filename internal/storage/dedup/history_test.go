package dedup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// indexForeignKeys returns a cluster whose stopped node has other keys than the log for the entries [start, end).
func indexForeignKeys(t *testing.T, entryCount, start, end int) (*testCluster, *testNode) {
	c := newCluster(t, 1)
	node := c.nodes[0]
	c.log.appendEntries(entryCount)
	entries, segments := slices.Clone(c.log.entries), c.log.segments
	for index := start; index < end; index++ {
		c.log.entries[index] = makeEntry(-index)
	}
	c.log.segments = nil
	c.log.appendEntries(0)
	c.startNodes(node)
	c.waitUntilIndexed(node)
	node.stop()
	c.log.update(func() { c.log.entries, c.log.segments = entries, segments })
	return c, node
}

func TestIndexWithForeignKeysIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct{ entryCount, foreignStart, foreignEnd int }{
		"one unsealed entry": {1000, 900, 901},
		"a middle segment":   {3 * ct.SegmentSize, ct.SegmentSize, 2 * ct.SegmentSize},
	} {
		t.Run(name, func(t *testing.T) {
			c, node := indexForeignKeys(t, test.entryCount, test.foreignStart, test.foreignEnd)
			c.startNodes(node)
			testutil.WaitUntil(t, waitTimeout, "the replaced entry is found", func() bool {
				results, err := node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(test.foreignStart).Key})
				return err == nil && results[0].Found
			})
		})
	}
}

func TestIndexWithForeignKeysAnswersNoMissBeforeItsComparison(t *testing.T) {
	const foreignIndex = ct.SegmentSize
	c, node := indexForeignKeys(t, 2*ct.SegmentSize, foreignIndex, 2*ct.SegmentSize)
	c.log.update(func() { c.log.areSegmentsUnusable = true }) // The comparison waits.
	c.startNodes(node)
	c.waitUntilIndexed(node)
	testutil.WaitUntil(t, waitTimeout, "the store is verified", func() bool { return len(node.Unverified()) == 0 })
	var results []Result
	testutil.WaitUntil(t, waitTimeout, "the lookup is answered", func() bool {
		var err error
		results, err = node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(foreignIndex).Key})
		return err == nil
	})
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, results[0].Found || results[0].Watermark <= foreignIndex, "entry %d has result %+v", foreignIndex, results[0])
	})
}
