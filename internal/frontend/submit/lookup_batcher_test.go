package submit

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

func TestLookupsAreMergedWithinIntervalAndKeyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var batchLengths []int
		echo := lookupBatcher{lookUp: func(_ context.Context, keys []ct.DedupKey) (results []dedup.Result, _ error) {
			mutex.Lock()
			batchLengths = append(batchLengths, len(keys))
			mutex.Unlock()
			time.Sleep(time.Second)
			for _, key := range keys {
				results = append(results, dedup.Result{Index: ct.LeafIndex(binary.BigEndian.Uint64(key[:]))})
			}
			return results, nil
		}}
		start := time.Now()
		var group sync.WaitGroup
		for index := range ct.LeafIndex(1 + maxLookupKeyCount + 3) {
			group.Go(func() {
				var key ct.DedupKey
				binary.BigEndian.PutUint64(key[:], uint64(index))
				if result, err := echo.lookUpKey(t.Context(), key); result.Index != index || err != nil {
					t.Errorf("key %d: result %d, error %v", index, result.Index, err)
				}
			})
			synctest.Wait()
		}
		group.Wait()
		slices.Sort(batchLengths)
		require.Equal(t, []int{1, 3, maxLookupKeyCount}, batchLengths)
		require.Equal(t, time.Second+lookupInterval, time.Since(start))
	})
}
