package monitor

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxDelay bounds a sample, so that a few long stalls cannot outweigh the others.
	maxDelay = time.Second
	// distancePeriodCount periods pass before a longer round trip counts as distance, and twice as many at most.
	distancePeriodCount = int(5 * time.Minute / Period)
)

// statistic selects the period with the rank-th greatest value among the newest periodCount.
type statistic struct{ rank, periodCount int }

var (
	// A node is judged by its sustained delay, and compared with the others' peaks. A fault that all share
	// therefore shows in the reference earlier, and for longer, than in any node's own value.
	sustained = statistic{rank: 4, periodCount: 16}
	peak      = statistic{rank: 1, periodCount: maxPeriodCount}
	// These exclude a single stall.
	recurring = statistic{rank: 2, periodCount: maxPeriodCount}
	current   = statistic{rank: 2, periodCount: 6}
)

const maxPeriodCount = 20

type period struct {
	sampleCount int
	// sumOfSquares is in square nanoseconds.
	sumOfSquares float64
	longest      time.Duration
}

// getRootMeanSquare weights the long samples, which decide a receipt's 99th percentile.
func (p period) getRootMeanSquare() time.Duration {
	return time.Duration(math.Sqrt(p.sumOfSquares / float64(max(1, p.sampleCount))))
}

func (p period) getLongest() time.Duration { return p.longest }

// series holds the recent delays of one kind of operation on one node.
type series struct {
	// periods[0] is the current one.
	periods [maxPeriodCount]period
	// idlePeriodCount is the number of periods that have ended since the last sample.
	idlePeriodCount int
	// leastLatencies are those of the current and the previous distancePeriodCount periods, or 0.
	leastLatencies [2]time.Duration
	// pendingTime is the start of the unfinished write, or zero.
	pendingTime time.Time
	// demotionTime is the end of the last demotion.
	demotionTime time.Time
	verdict      verdict
}

func (s *series) addDelay(delay time.Duration) {
	delay = min(delay, maxDelay)
	newest := &s.periods[0]
	newest.sampleCount++
	newest.sumOfSquares += float64(delay) * float64(delay)
	newest.longest = max(newest.longest, delay)
	s.idlePeriodCount = 0
}

// addLatency adds the part of a call's latency that the distance does not explain.
func (s *series) addLatency(latency time.Duration) {
	latency = max(1, latency)
	s.leastLatencies[0] = min(cmp.Or(s.leastLatencies[0], latency), latency)
	s.addDelay(latency - s.getLeastLatency())
}

// getLeastLatency returns 0 if it is unknown.
func (s *series) getLeastLatency() time.Duration {
	newer, older := s.leastLatencies[0], s.leastLatencies[1]
	return min(cmp.Or(newer, older), cmp.Or(older, newer))
}

func (s *series) hasSamples() bool { return s.idlePeriodCount < maxPeriodCount }

func (s *series) startPeriod(number int) {
	copy(s.periods[1:], s.periods[:])
	s.periods[0] = period{}
	s.idlePeriodCount++
	if number%distancePeriodCount == 0 {
		s.leastLatencies = [2]time.Duration{0, s.leastLatencies[0]}
	}
}

func (s *series) compute(selected statistic, getValue func(period) time.Duration) time.Duration {
	var values [maxPeriodCount]time.Duration
	for i, p := range s.periods[:selected.periodCount] {
		values[i] = getValue(p)
	}
	slices.Sort(values[:])
	return values[maxPeriodCount-selected.rank]
}

func (s *series) computeDelay(selected statistic) time.Duration {
	return s.compute(selected, period.getRootMeanSquare)
}

// selectLowerMedian sorts values, which must not be empty. Of two or three values, one fault cannot raise it.
func selectLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
