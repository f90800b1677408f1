package admission

import (
	"errors"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var clientA, clientB = Client(netip.MustParseAddr("192.0.2.1")), findClientInOtherBucket()

func findClientInOtherBucket() Client {
	first := netip.MustParseAddr("192.0.2.1")
	other := first
	for Client(other).computeBucket() == Client(first).computeBucket() {
		other = other.Next()
	}
	return Client(other)
}

func TestIdentifyClient(t *testing.T) {
	identifier := Identifier{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
	for _, test := range []struct {
		remote    string
		forwarded []string
		expected  string
	}{
		{"192.0.2.1:5", []string{"192.0.2.9"}, "192.0.2.1"},
		{"10.0.0.1:5", nil, "10.0.0.1"},
		{"10.0.0.1:5", []string{"192.0.2.8, 192.0.2.9"}, "192.0.2.9"},
		{"[::ffff:10.0.0.1]:5", []string{"192.0.2.8", "192.0.2.9:44, 10.0.0.2"}, "192.0.2.9"},
		{"10.0.0.1:5", []string{"192.0.2.8, unknown"}, "10.0.0.1"},
		{"10.0.0.1:5", []string{"2001:db8:0:1ff::7"}, "2001:db8:0:100::"},
		{"[2001:db8:0:101::1%eth0]:5", nil, "2001:db8:0:100::"},
	} {
		request := &http.Request{RemoteAddr: test.remote, Header: http.Header{"X-Forwarded-For": test.forwarded}}
		if actual := netip.Addr(identifier.IdentifyClient(request)).String(); actual != test.expected {
			t.Errorf("%+v: client is %s", test, actual)
		}
	}
}

func TestQueueOrdersByPriorityThenClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, order := NewQueue(0, time.Second, time.Second), ""
		for _, request := range []struct {
			name     string
			priority Priority
			client   Client
		}{{"low ", 1, clientB}, {"a1 ", 0, clientA}, {"a2 ", 0, clientA}, {"a3 ", 0, clientA}, {"b1 ", 0, clientB}} {
			go func() {
				if queue.Acquire(t.Context(), request.priority, request.client) == nil {
					order += request.name
					queue.Release()
				}
			}()
			synctest.Wait()
		}
		queue.Release()
		synctest.Wait()
		if expected := "a1 b1 a2 a3 low "; order != expected {
			t.Errorf("order is %q, expected %q", order, expected)
		}
	})
}

func TestQueueShedsOnlyTheBackloggedFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, start, result := NewQueue(0, time.Second, time.Second), time.Now(), make(chan error)
		go func() { result <- queue.Acquire(t.Context(), 1, clientA) }()
		time.Sleep(600 * time.Millisecond)
		if err := queue.Acquire(t.Context(), 1, clientA); !errors.Is(err, ErrQueueDelay) || time.Since(start) != 600*time.Millisecond {
			t.Errorf("error is %v after %s, expected an immediate refusal", err, time.Since(start))
		}
		if err := errors.Join(queue.CheckBacklog(1, clientB), queue.CheckBacklog(0, clientA)); err != nil {
			t.Errorf("refused another flow: %v", err)
		}
		if err := <-result; !errors.Is(err, ErrQueueDelay) || time.Since(start) != time.Second {
			t.Errorf("error is %v after %s, expected a refusal after 1 s", err, time.Since(start))
		}
		if queue.CountWaiters() != 0 || len(queue.waiters.levels[1].flows) != 0 {
			t.Error("the queue retains an expired waiter")
		}
	})
}

func TestMemoryLimits(t *testing.T) {
	memory := NewMemory(1000)
	a, b, c := Reservation{memory: memory, bucket: 1}, Reservation{memory: memory, bucket: 2}, Reservation{memory: memory, bucket: 3}
	for i, step := range []struct {
		reservation        *Reservation
		size, limitPercent int
		expected           error
	}{
		{&a, 750, 100, nil}, {&a, 1, 100, errMemory}, {&b, 176, 70, errMemory}, {&b, 200, 100, nil},
		{&a, 1, 100, errClientMemory}, {&b, 31, 100, errMemory}, {&b, 30, 100, nil},
		// A small client gets exactly the rest of the capacity.
		{&c, 21, 100, errMemory}, {&c, 20, 100, nil},
	} {
		if err := step.reservation.Grow(step.size, step.limitPercent); !errors.Is(err, step.expected) {
			t.Errorf("step %d: error is %v, expected %v", i, err, step.expected)
		}
	}
	a.Release()
	if used := memory.GetUsedBytes(); used != 250 {
		t.Errorf("%d bytes are used, expected 250", used)
	}
}

func TestReputationRecovers(t *testing.T) {
	var reputation Reputation
	for range 1000 {
		reputation.RecordRequest(clientA, false)
	}
	if !reputation.IsSuspect(clientA) || reputation.IsSuspect(clientB) {
		t.Error("expected only client A to be suspect")
	}
	for range suspectScore + 1 {
		reputation.RecordRequest(clientA, true)
	}
	if reputation.IsSuspect(clientA) {
		t.Error("client A is still suspect after valid requests")
	}
}

func TestQueueHoldsABurstButNotAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewFairQueue[int](time.Second)
		// offerLoad serves one value per millisecond, and returns the number of refusals.
		offerLoad := func(valuesPerMillisecond int, duration time.Duration) (refusalCount int) {
			for range duration.Milliseconds() {
				for range valuesPerMillisecond {
					if _, err := queue.Push(0, 0, clientA); err != nil {
						refusalCount++
					}
				}
				queue.Pop()
				time.Sleep(time.Millisecond)
			}
			return refusalCount
		}
		require.Zero(t, offerLoad(450, time.Millisecond)+offerLoad(1, time.Second), "a burst that takes 450 ms")
		offerLoad(3, 3*time.Second)
		require.InDelta(t, 2000, offerLoad(3, time.Second), 20)
		require.InDelta(t, standingDelay.Milliseconds(), queue.Len(), 20)
		require.NoError(t, queue.CheckBacklog(0, clientB))
		offerLoad(0, 2*standingDelay)
		require.Zero(t, offerLoad(450, time.Millisecond)+offerLoad(1, time.Second), "a burst after the overload")
	})
}

func TestYieldToNetworkLosesNoWakeup(t *testing.T) {
	var finishedCount atomic.Int64
	for range 4 {
		go func() {
			for range 500 {
				YieldToNetwork()
			}
			finishedCount.Add(1)
		}()
	}
	require.Eventually(t, func() bool { return finishedCount.Load() == 4 }, time.Minute, time.Millisecond)
}
