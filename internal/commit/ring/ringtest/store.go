package ringtest

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/commit/ring"
)

// Network is the path to a Bucket. Its fields may change between events.
type Network struct {
	Random *rand.Rand
	// Schedule runs an event after delay, also if the requesting process has ended.
	Schedule func(delay time.Duration, run func())

	// A request's latency is log-normal with this median and 99th percentile. It is constant if P99Latency is smaller.
	MedianLatency, P99Latency time.Duration
	// LossChance is the probability that a request is lost, and also that a response is. The caller then gets an error or a timeout.
	LossChance float64
	// DelayChance is the probability that a PUT fails for the caller, and takes effect up to MaxDelay later.
	DelayChance float64
	MaxDelay    time.Duration
	// InterceptPut, if not nil, decides when a PUT that has arrived takes effect and is answered, if ever.
	InterceptPut func(slot int, execute func())
}

// Connect returns a process's view of bucket. after is that process's timer, which delivers the results.
// A request is lost if isUnreachable, which may be nil, is true when it arrives.
func (n *Network) Connect(bucket *Bucket, after func(delay time.Duration, callback func()), isUnreachable func() bool) ring.Store {
	return &store{n, bucket, after, isUnreachable}
}

func (n *Network) drawChance(probability float64) bool {
	return probability > 0 && n.Random.Float64() < probability
}

func (n *Network) drawLatency() time.Duration {
	if n.P99Latency <= n.MedianLatency {
		return n.MedianLatency
	}
	const normalP99 = 2.326
	ratio := float64(n.P99Latency) / float64(n.MedianLatency)
	return time.Duration(float64(n.MedianLatency) * math.Pow(ratio, n.Random.NormFloat64()/normalP99))
}

type store struct {
	*Network
	bucket        *Bucket
	after         func(time.Duration, func())
	isUnreachable func() bool
}

func (s *store) ListSlots(timeout time.Duration, callback func(map[int]ring.Version, error)) {
	sendRequest(s, timeout, callback, nil, func() (map[int]ring.Version, error) { return s.bucket.ListSlots(context.Background()) })
}

func (s *store) GetSlot(slot, maxBytes int, timeout time.Duration, callback func(ring.Object, error)) {
	sendRequest(s, timeout, callback, nil, func() (ring.Object, error) { return s.bucket.GetSlot(context.Background(), slot, maxBytes) })
}

func (s *store) PutSlot(slot int, expected ring.Tag, content ring.Content, timeout time.Duration, callback func(ring.Version, error)) {
	intercept := func(execute, fail func()) {
		switch {
		case s.InterceptPut != nil:
			s.InterceptPut(slot, execute)
		case s.drawChance(s.DelayChance):
			fail()
			s.Schedule(time.Duration(s.Random.Int64N(int64(s.MaxDelay)+1)), execute)
		default:
			execute()
		}
	}
	sendRequest(s, timeout, callback, intercept, func() (ring.Version, error) {
		return s.bucket.PutSlot(context.Background(), slot, expected, content)
	})
}

func sendRequest[Value any](s *store, timeout time.Duration, callback func(Value, error), intercept func(execute, fail func()), operation func() (Value, error)) {
	var zero Value
	answerAfter := func(delay time.Duration, value Value, err error) {
		s.after(delay, func() {
			if first := callback; first != nil {
				callback = nil
				first(value, err)
			}
		})
	}
	answerAfter(timeout, zero, ErrTimeout)
	oneWayLatency := s.drawLatency() / 2
	fail := func() {
		if s.drawChance(0.5) {
			answerAfter(oneWayLatency, zero, ErrReset)
		}
	}
	execute := func() {
		if value, err := operation(); s.drawChance(s.LossChance) {
			fail()
		} else {
			answerAfter(oneWayLatency, value, err)
		}
	}
	s.Schedule(oneWayLatency, func() {
		switch {
		case s.isUnreachable != nil && s.isUnreachable(), s.drawChance(s.LossChance):
			fail()
		case intercept != nil:
			intercept(execute, fail)
		default:
			execute()
		}
	})
}
