package read

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/scheduler/schedulertest"
	"navarretrust.example/tilelog/internal/format/ct"
)

// countResponses returns the tiles of length bytes that readerCount readers get from class in
// one second. Each takes productionTime.
func countResponses(t *testing.T, class *budget, readerCount, length int, productionTime time.Duration) int {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second-time.Millisecond)
	defer cancel()
	var responseCount atomic.Int64
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for ctx.Err() == nil && class.acquire(query{clientContext: ctx}, newPriority, ct.TileWidth, 0) == nil {
				time.Sleep(productionTime)
				responseCount.Add(1)
				class.releaseSlot(length)
			}
		})
	}
	readers.Wait()
	return int(responseCount.Load())
}

// See journal/bug-monitors-fill-link.md.
func TestReadsLeaveAGigabitLinkFreeWhileReceiptsAreLate(t *testing.T) {
	const linkBytesPerSecond, tileBytes, monitorCount, nodeCount = 125_000_000, 200_000, 40, 2
	synctest.Test(t, func(t *testing.T) {
		classes := newBudgets(schedulertest.NewCongested(3000, nodeCount), 0)
		for _, class := range []*budget{classes.bulk, classes.recent} {
			tileCount := countResponses(t, class, monitorCount, tileBytes, 0)
			require.Less(t, tileCount*tileBytes, linkBytesPerSecond)
			require.GreaterOrEqual(t, nodeCount*tileCount, monitorCount*4500/ct.TileWidth, "two nodes serve 4,500 entries/s to each monitor")
		}
	})
}

func TestBandwidthCapAppliesToAnIdleNode(t *testing.T) {
	const bytesPerSecond, tileBytes = 60_000_000, 200_000
	synctest.Test(t, func(t *testing.T) {
		bulk := newBudgets(scheduler.New(scheduler.Options{}), bytesPerSecond).bulk
		require.InEpsilon(t, bytesPerSecond, tileBytes*countResponses(t, bulk, 40, tileBytes, 0), 0.15)
	})
}

// See journal/bug-get-entries-readers-fall-behind.md.
func TestEntriesReadersKeepUpWhileReceiptsAreLate(t *testing.T) {
	const nodeCount, entriesPerSecond, conversionTime = 3, 3000, 2 * time.Millisecond
	for _, readerCount := range []int{12, 40} {
		synctest.Test(t, func(t *testing.T) {
			conversion := newBudgets(schedulertest.NewCongested(entriesPerSecond, nodeCount), 0).conversion
			responseCount := countResponses(t, conversion, readerCount, 1<<20, conversionTime)
			require.GreaterOrEqual(t, nodeCount*responseCount*ct.TileWidth/readerCount, entriesPerSecond*3/2)
		})
	}
}
