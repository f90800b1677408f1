package submit

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestBatcherMergesWithinIntervalAndByteLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var batchLengths []int
		echo := batcher[int, int]{interval: time.Millisecond, send: func(_ context.Context, _ ct.ShardName, items []int) ([]int, error) {
			mutex.Lock()
			batchLengths = append(batchLengths, len(items))
			mutex.Unlock()
			time.Sleep(time.Second)
			return items, nil
		}}
		start := time.Now()
		var group sync.WaitGroup
		for item := range 12 {
			group.Go(func() {
				if result, err := echo.sendItem(t.Context(), item, maxBatchBytes/8); result != item || err != nil {
					t.Errorf("item %d: result %d, error %v", item, result, err)
				}
			})
			synctest.Wait()
		}
		group.Wait()
		slices.Sort(batchLengths)
		if elapsed := time.Since(start); !slices.Equal(batchLengths, []int{1, 3, 8}) || elapsed != time.Second+time.Millisecond {
			t.Errorf("batches %v took %s, expected [1 3 8] in 1.001s", batchLengths, elapsed)
		}
	})
}
