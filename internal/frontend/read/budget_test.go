package read

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-monitors-fill-link.md.
func TestBulkReadsLeaveAGigabitLinkFreeWhileReceiptsAreLate(t *testing.T) {
	const linkBytesPerSecond, tileBytes, monitorCount = 125_000_000, 200_000, 40
	countBytesInOneSecond := func(bulkBytesPerSecond int) int64 {
		var byteCount atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			congestion := new(admission.Congestion)
			congestion.RecordLatency("shard", time.Millisecond)
			time.Sleep(time.Second)
			congestion.RecordLatency("shard", time.Second)
			bulk := newBudgets(congestion, bulkBytesPerSecond).bulk
			ctx, cancel := context.WithTimeout(t.Context(), time.Second-time.Millisecond)
			defer cancel()
			var monitors sync.WaitGroup
			for range monitorCount {
				monitors.Go(func() {
					for ctx.Err() == nil && bulk.acquire(query{clientContext: ctx}, newPriority, 0) == nil {
						byteCount.Add(tileBytes)
						bulk.releaseSlot(tileBytes)
					}
				})
			}
			monitors.Wait()
		})
		return byteCount.Load()
	}
	require.Less(t, countBytesInOneSecond(linkBytesPerSecond/2), int64(linkBytesPerSecond))
	byteCount := countBytesInOneSecond(0)
	require.Less(t, byteCount, int64(linkBytesPerSecond))
	require.GreaterOrEqual(t, 2*byteCount/tileBytes, int64(monitorCount*4500/ct.TileWidth), "two nodes serve 4,500 entries/s to each monitor")
}

// See journal/bug-get-entries-readers-fall-behind.md.
func TestEntriesReadersKeepUpWhileReceiptsAreLate(t *testing.T) {
	const nodeCount, readerCount, entriesPerSecond = 3, 12, 3000
	responseCount := 0
	synctest.Test(t, func(t *testing.T) {
		congestion := new(admission.Congestion)
		congestion.RecordLatency("shard", time.Millisecond)
		time.Sleep(time.Second)
		congestion.RecordLatency("shard", time.Second)
		conversion := newBudgets(congestion, 0).conversion
		ctx, cancel := context.WithTimeout(t.Context(), time.Second-time.Millisecond)
		defer cancel()
		for ctx.Err() == nil && conversion.acquire(query{clientContext: ctx}, newPriority, 0) == nil {
			responseCount++
			conversion.releaseSlot(1 << 20)
		}
	})
	responsesPerFourCores := responseCount / max(1, runtime.GOMAXPROCS(0)/4)
	require.Positive(t, responsesPerFourCores)
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.GreaterOrEqual(t, nodeCount*responsesPerFourCores*ct.TileWidth/readerCount, entriesPerSecond*3/2)
	})
}
