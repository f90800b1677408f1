package submit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const (
	worstDayRate = 24000
	// worstDayLatency is three round trips of 30 ms, and batching.
	worstDayLatency = 120 * time.Millisecond
	normalP99       = 250 * time.Millisecond
	unlimitedRate   = 200_000
)

func newInterval(startSecond, endSecond float64) interval {
	return interval{time.Duration(startSecond * float64(time.Second)), time.Duration(endSecond * float64(time.Second))}
}

// newIssuanceStreams divides rate equally between precertificates and their final certificates.
func newIssuanceStreams(period interval, rate int) []stream {
	return []stream{{interval: period, rate: rate / 2, priority: priorityPrecertificate}, {interval: period, rate: rate / 2, priority: priorityCertificate}}
}

// newWorstDay gives each node half of the worst day's 8 cores, because monitors and storage need processors too.
func newWorstDay(seconds float64) loadScenario {
	period := newInterval(0, seconds)
	return loadScenario{
		duration: period.end, nodeCount: 5, coreCount: 4,
		path: commitPath{capacity: unlimitedRate, latency: worstDayLatency}, streams: newIssuanceStreams(period, worstDayRate),
	}
}

func TestFailoverAtThePeakRefusesNothing(t *testing.T) {
	for _, nodeCount := range []int{4, 3} {
		scenario := newWorstDay(8)
		scenario.nodeCount = nodeCount
		scenario.path.outage = newInterval(2, 2.9)
		result := runLoadModel(t, scenario)
		require.Zero(t, result.refusalCount, "%d nodes", nodeCount)
		require.Zero(t, result.summarize(newInterval(0, 8)).lostSeconds)
		require.Less(t, result.summarize(newInterval(5, 8)).p99, normalP99)
	}
}

func TestServiceIsNormalSoonAfterAStall(t *testing.T) {
	stall := newInterval(2, 7)
	for name, isPaused := range map[string]func(int, time.Duration) bool{
		"commit path":   nil,
		"every machine": func(_ int, elapsed time.Duration) bool { return stall.contains(elapsed) },
	} {
		scenario := newWorstDay(15)
		scenario.path.outage, scenario.isPaused = stall, isPaused
		result := runLoadModel(t, scenario)
		t.Logf("%s: %+v", name, result.summarize(newInterval(0, 15)))
		require.LessOrEqual(t, result.summarize(newInterval(0, 15)).lostSeconds, 6.0, name)
		require.Less(t, result.summarize(newInterval(12, 15)).p99, normalP99, name)
	}
}

func TestOutageCostsNothingAfterItsEnd(t *testing.T) {
	for _, test := range []struct {
		endSecond float64
		isPause   bool
	}{{5.5, false}, {7, false}, {5.5, true}, {9, true}} {
		scenario := newWorstDay(15)
		scenario.path.latency = 350 * time.Millisecond
		scenario.path.outage = newInterval(4, test.endSecond)
		scenario.isPaused = func(_ int, elapsed time.Duration) bool { return test.isPause && scenario.path.outage.contains(elapsed) }
		// A load balancer sends nothing to nodes whose health checks fail.
		scenario.streams = append(newIssuanceStreams(newInterval(0, 4.6), worstDayRate), newIssuanceStreams(newInterval(test.endSecond+0.2, 15), worstDayRate)...)
		lostSeconds := runLoadModel(t, scenario).summarize(newInterval(test.endSecond+0.2, 15)).lostSeconds
		t.Logf("%+v: %.2f s lost", test, lostSeconds)
		assert.Less(t, lostSeconds, 0.01, "%+v", test)
	}
}

func TestDrainedBacklogLeavesRoomForTheUsualLoad(t *testing.T) {
	scenario := newWorstDay(12)
	scenario.path.latency, scenario.path.capacity = 350*time.Millisecond, 30000
	// A load balancer sends a burst, and then sheds load until the burst has been answered.
	scenario.streams = slices.Concat(newIssuanceStreams(newInterval(0, 4), worstDayRate),
		newIssuanceStreams(newInterval(4, 4.25), 5*worstDayRate), newIssuanceStreams(newInterval(5.5, 12), worstDayRate))
	lostSeconds := runLoadModel(t, scenario).summarize(newInterval(5.5, 12)).lostSeconds
	t.Logf("%.2f s lost", lostSeconds)
	require.Less(t, lostSeconds, 0.01)
}

func TestOverloadedCommitPathStaysAtCapacity(t *testing.T) {
	const capacity = 5000
	for _, test := range []struct {
		loadPercent, minPercent int
		path                    commitPath
	}{
		{120, 95, commitPath{latency: 20 * time.Millisecond}},
		{200, 95, commitPath{latency: worstDayLatency}},
		{600, 95, commitPath{latency: worstDayLatency}},
		{200, 95, commitPath{latency: 900 * time.Millisecond}},
		{200, 90, commitPath{latency: worstDayLatency, hidesQueueDelay: true}},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			scenario := newWorstDay(38)
			scenario.path = test.path
			scenario.path.capacity = capacity
			scenario.streams = append(newIssuanceStreams(newInterval(0, 30), capacity*test.loadPercent/100), newIssuanceStreams(newInterval(30, 38), capacity/2)...)
			result := runLoadModel(t, scenario)
			t.Logf("%+v; precertificates %+v", result.summarize(newInterval(0, 30)), result.summarize(newInterval(10, 30), priorityPrecertificate))
			require.GreaterOrEqual(t, result.summarize(newInterval(10, 30)).receiptRate, capacity*test.minPercent/100)
			require.GreaterOrEqual(t, result.summarize(newInterval(10, 30), priorityPrecertificate).servedShare, 0.9*min(1, 200/float64(test.loadPercent)))
			require.Less(t, result.summarize(newInterval(35, 38)).p99, test.path.latency+50*time.Millisecond)
		})
	}
}

func TestOverloadedProcessorsServePrecertificatesFirst(t *testing.T) {
	scenario := newWorstDay(38)
	scenario.nodeCount, scenario.coreCount = 3, 1
	capacity := int(3 * time.Second / receiptCost)
	scenario.streams = []stream{
		{interval: newInterval(0, 38), rate: capacity / 2, priority: priorityPrecertificate},
		{interval: newInterval(2, 30), rate: capacity * 3 / 2, priority: priorityCertificate},
	}
	result := runLoadModel(t, scenario)
	overload := newInterval(10, 30)
	t.Logf("capacity %d: %+v; precertificates %+v; %d handshakes", capacity, result.summarize(overload), result.summarize(overload, priorityPrecertificate), result.handshakeCount)
	// Each excess submission is refused twice, which costs processor time too.
	refusedRate := 2 * (2*capacity - result.summarize(overload).receiptRate)
	remainingCapacity := capacity - int(time.Duration(refusedRate)*refusalCost/receiptCost)
	require.GreaterOrEqual(t, result.summarize(overload).receiptRate, remainingCapacity*90/100)
	require.Greater(t, result.summarize(overload, priorityPrecertificate).servedShare, 0.99)
	require.Less(t, result.summarize(newInterval(35, 38)).p99, normalP99)
}

func TestOverloadOfPrecertificatesEndsWithItsCause(t *testing.T) {
	scenario := newWorstDay(20)
	scenario.nodeCount, scenario.coreCount = 3, 1
	capacity := int(3 * time.Second / receiptCost)
	scenario.streams = []stream{
		{interval: newInterval(0, 20), rate: capacity / 2, priority: priorityPrecertificate},
		{interval: newInterval(2, 12), rate: capacity * 3 / 2, priority: priorityPrecertificate},
	}
	require.Less(t, runLoadModel(t, scenario).summarize(newInterval(17, 20)).p99, normalP99)
}

func TestFloodOfOldCertificatesDisplacesNoPrecertificate(t *testing.T) {
	runFlood := func(coreCount int) loadResult {
		scenario := newWorstDay(12)
		scenario.coreCount = coreCount
		scenario.streams = append(scenario.streams, stream{interval: newInterval(4, 12), rate: 12000, priority: priorityOld})
		return runLoadModel(t, scenario)
	}
	result := runFlood(2)
	require.Less(t, result.summarize(newInterval(4, 12), priorityPrecertificate).p99, 2*result.summarize(newInterval(2, 4)).p99)
	result = runFlood(1) // The flood exceeds the capacity.
	require.Greater(t, result.summarize(newInterval(4, 12), priorityPrecertificate).servedShare, 0.99)
	require.Positive(t, result.summarize(newInterval(8, 12), priorityOld).receiptRate)
}

func TestNodesShareAnOverloadedCommitPath(t *testing.T) {
	scenario := newWorstDay(20)
	scenario.nodeCount = 2
	scenario.path.capacity = 5000
	scenario.streams = []stream{
		{interval: newInterval(0, 20), rate: 10000, priority: priorityCertificate, nodeCount: 1},
		{interval: newInterval(5, 20), rate: 3000, priority: priorityPrecertificate},
	}
	require.Greater(t, runLoadModel(t, scenario).summarize(newInterval(10, 20), priorityPrecertificate).servedShare, 0.99)
}

func TestSlowCommitsWithSpareCapacityAdmitEveryRequest(t *testing.T) {
	for _, latency := range []time.Duration{240 * time.Millisecond, 601 * time.Millisecond, 1001 * time.Millisecond, 1200 * time.Millisecond} {
		for _, priority := range []admission.Priority{priorityPrecertificate, priorityOld} {
			scenario := newWorstDay(16)
			scenario.path.latency = latency
			scenario.streams = []stream{
				{interval: newInterval(0, 0.001), rate: 1000 * 1000, priority: priority}, // A burst at an idle shard.
				{interval: newInterval(2, 6), rate: 46, priority: priority},
				{interval: newInterval(6, 16), rate: 3000, priority: priority},
			}
			require.Zero(t, runLoadModel(t, scenario).refusalCount, "latency %s, priority %d", latency, priority)
		}
	}
}

func TestCommitsNearTheDeadlineAdmitEveryRequest(t *testing.T) {
	scenario := newWorstDay(16)
	scenario.path.latency = admission.HoldTimeout - 50*time.Millisecond
	scenario.streams = newIssuanceStreams(newInterval(0, 16), 3000)
	result := runLoadModel(t, scenario)
	require.Positive(t, result.summarize(newInterval(8, 16)).receiptRate)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, result.refusalCount) })
}

func TestStarvedHostsWithSpareCapacityAdmitEveryRequest(t *testing.T) {
	for _, rate := range []int{3000, worstDayRate} {
		scenario := newWorstDay(10)
		scenario.streams = newIssuanceStreams(newInterval(0, 10), rate)
		scenario.isPaused = func(node int, elapsed time.Duration) bool {
			const pause = 190 * time.Millisecond
			return (elapsed+time.Duration(node)*pause/2)%(pause*5/2) < pause
		}
		require.Zero(t, runLoadModel(t, scenario).refusalCount, "rate %d", rate)
	}
}
