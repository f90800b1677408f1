package machine

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
)

func computeKey(index int) ct.DedupKey { return sha256.Sum256(fmt.Append(nil, index)) }

func TestWindowKeepsItsDurationBetweenItsKeyCounts(t *testing.T) {
	const entryCount = 5000
	limit := WindowLimit{Duration: 100 * time.Millisecond, MinKeyCount: 50, MaxKeyCount: 700}
	// The rates, in entries per 10 ms, reach the minimum count, the duration and the maximum count.
	for rate, expectedCount := range map[int]int{1: 50, 30: 300, 1000: 700} {
		w := newWindow(limit, 0, nil)
		getResult := func(index int) Result { return Result{Committed, ct.LeafIndex(index), ct.Timestamp(1 + index/rate*10)} }
		for index := range entryCount {
			w.add(computeKey(index), getResult(index))
			count := index + 1 - int(w.start)
			require.True(t, min(index+1, expectedCount) <= count && count <= 2*expectedCount, "rate %d: %d keys after entry %d", rate, count, index)
		}
		for index := range entryCount + 100 {
			result, isFound := w.get(computeKey(index))
			require.Equal(t, int(w.start) <= index && index < entryCount, isFound)
			require.True(t, !isFound || result == getResult(index))
		}
	}
}

func TestLoadedWindowReturnsTheLowestIndexOfAKey(t *testing.T) {
	var records []ct.KeyRecord
	for i := range 64 {
		records = append(records, ct.KeyRecord{Key: computeKey(i % 40), Timestamp: ct.Timestamp(i)})
	}
	w := newWindow(DefaultLimits.Window, 1000, records)
	for i := range 40 {
		result, _ := w.get(computeKey(i))
		require.Equal(t, Result{Unverified, ct.LeafIndex(1000 + i), ct.Timestamp(i)}, result)
	}
}
