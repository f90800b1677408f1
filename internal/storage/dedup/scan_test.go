package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestScanFindsEveryEntryOfAKey(t *testing.T) {
	const size = 2*ct.SegmentSize + maxTailKeys + 10
	expected, key := []ct.LeafIndex{7, 8, 2*ct.SegmentSize - 1, 2 * ct.SegmentSize, size - 1}, makeEntry(-1).Key
	c := newCluster(t, 1)
	c.log.appendEntries(size)
	for _, index := range expected {
		c.log.entries[index].Key = key
	}
	c.log.segments = nil
	c.log.appendEntries(0)
	c.client.options.Segments = c.segments
	var actual []ct.LeafIndex
	for start := ct.TreeSize(0); start < size; {
		result := testutil.Must(c.client.Scan(t.Context(), testShard, key, start, size))
		if start = result.Watermark; result.Found {
			require.Equal(t, makeEntry(int(result.Index)).Timestamp, result.Timestamp)
			actual, start = append(actual, result.Index), ct.TreeSize(result.Index)+1
		}
	}
	require.Equal(t, expected, actual)

	c.log.areSegmentsUnusable = true
	_, err := c.client.Scan(t.Context(), testShard, key, 9, size)
	require.Error(t, err)
}
