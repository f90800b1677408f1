package submit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// windowWorkload is one client's requests to an idle shard whose commits have a fixed latency and unlimited capacity.
type windowWorkload struct {
	priority                                              admission.Priority
	requestCount                                          int
	requestInterval, distance, diskLatency, commitLatency time.Duration
}

func (w windowWorkload) countRefusals(t *testing.T) int64 {
	var refusalCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		window := admission.NewWindow(func() time.Duration { return w.distance }, maxCreditDelays[:]...)
		window.GetDiskLatency = func() time.Duration { return w.diskLatency }
		var requests sync.WaitGroup
		for range w.requestCount {
			requests.Go(func() {
				if window.AcquireCredit(t.Context(), w.priority, admission.Client{}) != nil {
					refusalCount.Add(1)
					return
				}
				time.Sleep(w.commitLatency)
				window.ReleaseCredit(true)
			})
			time.Sleep(w.requestInterval)
		}
		requests.Wait()
	})
	return refusalCount.Load()
}

func TestBurstOf100OldCertificatesIsAdmittedBetweenSites(t *testing.T) {
	workload := windowWorkload{priority: priorityOld, requestCount: 100, distance: 70 * time.Millisecond, commitLatency: 240 * time.Millisecond}
	require.Zero(t, workload.countRefusals(t))
}

// See journal/bug-idle-shard-refuses-burst.md.
func TestIdleShardAdmitsBurstOfOldCertificates(t *testing.T) {
	for name, workload := range map[string]windowWorkload{
		"distant sites": {requestCount: 200, distance: 70 * time.Millisecond, commitLatency: 240 * time.Millisecond},
		"slow disks":    {requestCount: 100, commitLatency: 240 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			workload.priority = priorityCertificate
			require.Zero(t, workload.countRefusals(t))
			workload.priority = priorityOld
			require.Zero(t, workload.countRefusals(t))
		})
	}
}

func TestSlowDisksWithSpareCapacityAdmitEveryRequest(t *testing.T) {
	require.Zero(t, windowWorkload{
		priority: priorityPrecertificate, requestCount: 8000, requestInterval: time.Second / 400,
		diskLatency: 150 * time.Millisecond, commitLatency: 1001 * time.Millisecond,
	}.countRefusals(t))
}

// The node's own disk is fast, as beside a slow external lock. See journal/bug-slow-commits-close-window.md.
func TestSlowCommitsWithSpareCapacityAdmitMostRequests(t *testing.T) {
	workload := windowWorkload{priority: priorityPrecertificate, requestCount: 8000, requestInterval: time.Second / 400, commitLatency: 601 * time.Millisecond}
	refusalLimit := int64(workload.requestCount / 4) // The window may take 5 s to grow.
	require.Less(t, workload.countRefusals(t), refusalLimit)
	workload.commitLatency = 1001 * time.Millisecond
	require.Less(t, workload.commitLatency, admission.HoldTimeout)
	refusalCount := workload.countRefusals(t)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Less(t, refusalCount, refusalLimit) })
}
