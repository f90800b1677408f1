package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// bottleneck serves requests in order, and then delays each by roundTrip.
type bottleneck struct {
	serviceTime, roundTrip time.Duration

	mutex  sync.Mutex
	idleAt time.Time
}

func (b *bottleneck) serveRequest() {
	b.mutex.Lock()
	b.idleAt = time.Now().Add(max(0, time.Until(b.idleAt)) + b.serviceTime)
	delay := time.Until(b.idleAt) + b.roundTrip
	b.mutex.Unlock()
	time.Sleep(delay)
}

// offerLoad returns the rate of requests that end within HoldTimeout, over 5 s.
func (b *bottleneck) offerLoad(t *testing.T, window *Window, rate int) int {
	const seconds = 5
	var requests sync.WaitGroup
	var servedCount atomic.Int64
	for range seconds * rate {
		requests.Go(func() {
			start := time.Now()
			if err := window.AcquireCredit(t.Context(), 0, Client{}); err == nil {
				b.serveRequest()
				if window.ReleaseCredit(true); time.Since(start) <= HoldTimeout {
					servedCount.Add(1)
				}
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	requests.Wait()
	return int(servedCount.Load()) / seconds
}

func TestWindowKeepsAnOverloadedPathAtCapacity(t *testing.T) {
	for _, rate := range []int{1200, 3000} {
		synctest.Test(t, func(t *testing.T) {
			path, window := &bottleneck{serviceTime: time.Millisecond, roundTrip: 20 * time.Millisecond}, newWindowAtDistance(0)
			require.GreaterOrEqual(t, path.offerLoad(t, window, rate), 980)
			require.Equal(t, 900, path.offerLoad(t, window, 900))
		})
	}
}

func TestWindowRefusesNothingOnADistantPathAfterAJumpOrAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, window := &bottleneck{serviceTime: 100 * time.Microsecond, roundTrip: 300 * time.Millisecond}, newWindowAtDistance(80*time.Millisecond)
		require.Equal(t, 1000, path.offerLoad(t, window, 1000), "a jump before the first commit")
		require.Equal(t, 46, path.offerLoad(t, window, 46))
		require.Equal(t, 3000, path.offerLoad(t, window, 3000))
		path.idleAt = time.Now().Add(time.Second)
		require.Equal(t, 1000, path.offerLoad(t, window, 1000))
	})
}

func newWindowAtDistance(distance time.Duration) *Window {
	return NewWindow(func() time.Duration { return distance }, 1300*time.Millisecond)
}

func TestManyNodesShareTheMinimumSize(t *testing.T) {
	for nodeCount, expectedSize := range map[int]int{0: minWindowSize, 9: minWindowSize, 20: 4, 1000: largeClusterMinSize} {
		synctest.Test(t, func(t *testing.T) {
			window, size := NewWindow(func() time.Duration { return 0 }, time.Second), 0
			window.GetNodeCount = func() int { return nodeCount }
			for window.AcquireCredit(t.Context(), 0, Client{}) == nil {
				size++
			}
			if size != expectedSize {
				t.Errorf("with %d nodes the size is %d, expected %d", nodeCount, size, expectedSize)
			}
		})
	}
}

func TestWindowRefusesNothingWithUniformlySlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, window := &bottleneck{serviceTime: 100 * time.Microsecond, roundTrip: 500 * time.Millisecond}, newWindowAtDistance(0)
		path.offerLoad(t, window, 130)
		require.Equal(t, 130, path.offerLoad(t, window, 130))
	})
}
