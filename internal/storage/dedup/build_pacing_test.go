package dedup

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/storage/segment"
)

func TestBuildsShareARateThatFollowsReceiptLatency(t *testing.T) {
	for latency, expectedRate := range map[time.Duration]float64{20 * time.Millisecond: buildKeysPerSecond, 160 * time.Millisecond: buildKeysPerSecond / 4} {
		synctest.Test(t, func(t *testing.T) {
			var congestion admission.Congestion
			congestion.RecordLatency(testShard, 10*time.Millisecond)
			time.Sleep(time.Second)
			congestion.RecordLatency(testShard, latency)
			index, err := New(Options{GetRequiredCopies: getRequiredCopies, Segments: syntheticSegments{}, Congestion: &congestion})
			require.NoError(t, err)
			require.True(t, index.buildPacer.Limiter.AllowN(time.Now(), ct.SegmentSize))

			const shardCount = 3
			start := time.Now()
			var builds sync.WaitGroup
			for range shardCount {
				builds.Go(func() {
					_, err := (&replica{index: index, log: testLog}).readSegments(t.Context(), segment.KeyRange{Last: math.MaxUint16}, 0, ct.SegmentSize, nil)
					assert.NoError(t, err)
				})
			}
			builds.Wait()
			require.InEpsilon(t, expectedRate, shardCount*ct.SegmentSize/time.Since(start).Seconds(), 0.01)
		})
	}
}
