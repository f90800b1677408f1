package dedup

import (
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestIndexWithForeignKeysIsRebuilt(t *testing.T) {
	for name, test := range map[string]struct{ entryCount, foreignStart, foreignEnd int }{
		"one unsealed entry": {1000, 900, 901},
		"a middle segment":   {3 * ct.SegmentSize, ct.SegmentSize, 2 * ct.SegmentSize},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			node := c.nodes[0]
			c.log.appendEntries(test.entryCount)
			entries, segments := slices.Clone(c.log.entries), c.log.segments
			for index := test.foreignStart; index < test.foreignEnd; index++ {
				c.log.entries[index] = makeEntry(-index)
			}
			c.log.segments = nil
			c.log.appendEntries(0)
			c.startNodes(node)
			c.waitUntilIndexed(node)
			node.stop()
			c.log.update(func() { c.log.entries, c.log.segments = entries, segments })

			c.startNodes(node)
			testutil.WaitUntil(t, waitTimeout, "the replaced entry is found", func() bool {
				results, err := node.Lookup(t.Context(), testShard, []ct.DedupKey{makeEntry(test.foreignStart).Key})
				return err == nil && results[0].Found
			})
		})
	}
}
