package ring_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
)

// queuedStore serves one read per serviceTime, in order of arrival, also after its caller's timeout.
type queuedStore struct {
	ring.Store
	clock       *clock
	serviceTime time.Duration
	idleTime    time.Time
}

func (s *queuedStore) GetSlot(slot, maxBytes int, timeout time.Duration, callback func(ring.Object, error)) {
	delay := max(0, s.idleTime.Sub(s.clock.now)) + s.serviceTime
	if s.idleTime = s.clock.now.Add(delay); delay >= timeout {
		s.clock.After(timeout, func() { callback(ring.Object{}, ringtest.ErrTimeout) })
		return
	}
	s.clock.After(delay, func() { s.Store.GetSlot(slot, maxBytes, timeout-delay, callback) })
}

// Five nodes with three shards each read every key from a service that answers 100 reads a second.
func TestConcurrentSearchesOfASaturatedServiceSucceed(t *testing.T) {
	const searchCount = 15
	f := newFixture(t, 1, ring.DefaultSlotCount, 0)
	f.takeOver().commit(3)
	f.options.Store = &queuedStore{Store: f.options.Store, clock: f.clock, serviceTime: 10 * time.Millisecond}
	var errs []error
	for range searchCount {
		ring.New(f.options).Find(0, func(_ ring.State, err error) { errs = append(errs, err) })
	}
	require.True(t, f.runUntil(2*time.Minute, func() bool { return len(errs) == searchCount }))
	require.Equal(t, make([]error, searchCount), errs)
}

// failingStore refuses its first reads at once, as a closed connection does.
type failingStore struct {
	ring.Store
	clock        *clock
	failureCount int
}

func (s *failingStore) GetSlot(slot, maxBytes int, timeout time.Duration, callback func(ring.Object, error)) {
	if s.failureCount == 0 {
		s.Store.GetSlot(slot, maxBytes, timeout, callback)
		return
	}
	s.failureCount--
	s.clock.After(0, func() { callback(ring.Object{}, io.ErrUnexpectedEOF) })
}

func TestRefusedReadDoesNotSlowTheSearchOfADistantService(t *testing.T) {
	const latency = time.Second
	f := newFixture(t, 1, ring.DefaultSlotCount, 0)
	f.takeOver().commit(3)
	f.network.MedianLatency, f.network.P99Latency = latency, latency
	measureSearch := func() time.Duration {
		startTime, isDone := f.now, false
		ring.New(f.options).Find(0, func(_ ring.State, err error) { isDone = err == nil })
		require.True(t, f.runUntil(time.Minute, func() bool { return isDone }))
		return f.now.Sub(startTime)
	}
	expected := measureSearch()
	store := &failingStore{Store: f.options.Store, clock: f.clock}
	f.options.Store = store
	for _, store.failureCount = range []int{1, 8} {
		require.LessOrEqual(t, measureSearch(), expected+2*latency)
	}
}
