package worstday

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/load"
	"navarretrust.example/tilelog/internal/testkit/throughput"
)

const (
	// A second is normal if its p99 is at most normalRatio times that of the baseline.
	normalRatio = 2
	// baselineSeconds is the most that is measured before a fault.
	baselineSeconds = 10
	// leadSeconds is how long before a fault the submissions start that it can make late.
	leadSeconds = int64(load.ReceiptDeadline / time.Second)
)

// Period is the time of one fault.
type Period struct {
	// Name selects the goal, if it is that of an Event.
	Name string
	// A zero End is the start of the next period, or the end of the measurement.
	Start, End time.Time
	// Excluded names the nodes that the fault makes unusable. Submissions that start at them are not counted.
	Excluded []string
}

// span is the Unix seconds from first to before limit.
type span struct{ first, limit int64 }

// series maps Unix seconds to their submissions.
type series map[int64]load.Interval

func (s series) addSeconds(start time.Time, seconds []load.EncodedSecond) error {
	for i, second := range seconds {
		index := start.Round(time.Second).Unix() + int64(i)
		interval := s[index]
		if err := interval.AddSecond(second); err != nil {
			return err
		}
		s[index] = interval
	}
	return nil
}

func (s series) sumSpan(seconds span) (total load.Interval) {
	for index := seconds.first; index < seconds.limit; index++ {
		total.AddInterval(s[index])
	}
	return total
}

func (s series) sumLostSeconds(seconds span) (total float64) {
	for index := seconds.first; index < seconds.limit; index++ {
		total += s[index].GetLostShare()
	}
	return total
}

// measureRecovery returns the seconds until the p99 stays within limit, or infinity if that of the last second exceeds it.
func (s series) measureRecovery(seconds span, limit float64) float64 {
	for index := seconds.limit - 1; index >= seconds.first; index-- {
		if s[index].GetQuantile(0.99) > limit {
			if index == seconds.limit-1 {
				return math.Inf(1)
			}
			return float64(index + 1 - seconds.first)
		}
	}
	return 0
}

// window holds the figures of consecutive seconds.
type window struct {
	span
	// submissions are those through the surviving nodes.
	submissions, precertificates load.Interval
	// servedRate counts the receipts through all nodes.
	servedRate, lostSeconds, recoverySeconds float64
	// longestGap is in seconds.
	longestGap float64
	cluster    []throughput.ClusterSecond
}

func (w window) getP99() float64 { return w.submissions.GetQuantile(0.99) }

// figures describes one Period.
type figures struct {
	Period
	before, during, after window
	// whole is during and after.
	whole window
	// capacity is in receipts per second, or zero if it is unknown.
	capacity float64
	// rejoinSeconds runs from End until all excluded nodes count in majorities.
	rejoinSeconds float64

	all, surviving series
	timeline       *throughput.Timeline
}

// measurement is the steps of any clients, which need not cover the same time.
type measurement struct {
	steps    []throughput.StepResult
	capacity float64
}

// measurePeriods takes the normal p99 from before the first period.
func (m measurement) measurePeriods(periods []Period) ([]*figures, error) {
	periods = slices.SortedFunc(slices.Values(periods), func(a, b Period) int { return a.Start.Compare(b.Start) })
	var results []*figures
	for i, period := range periods {
		f, err := m.collectSeries(period)
		if err != nil {
			return nil, fmt.Errorf("event %s: %w", period.Name, err)
		}
		first := f.timeline.Start.Round(time.Second).Unix()
		limit := first + int64(len(f.timeline.Seconds))
		if i+1 < len(periods) {
			limit = min(limit, periods[i+1].Start.Unix()-leadSeconds)
		}
		start, end := period.Start.Unix(), limit
		if !period.End.IsZero() {
			end = min(period.End.Unix(), limit)
		}
		f.before.span = span{max(first, start-leadSeconds-baselineSeconds), start - leadSeconds}
		f.during.span, f.after.span, f.whole.span = span{start, end}, span{end, limit}, span{start, limit}
		if f.before.first >= f.before.limit || start >= end {
			return nil, fmt.Errorf("event %s starts at %d, expected a time from %d to %d and before its end", period.Name, start, first+leadSeconds+1, limit-1)
		}
		results = append(results, f)
		if err := m.fillWindows(f, results[0]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (m measurement) collectSeries(period Period) (*figures, error) {
	f := &figures{Period: period, capacity: m.capacity, all: series{}, surviving: series{}}
	for _, step := range m.steps {
		err := f.all.addSeconds(step.Start, step.Series)
		for name, seconds := range step.Endpoints {
			if !slices.Contains(period.Excluded, name) {
				err = cmp.Or(err, f.surviving.addSeconds(step.Start, seconds))
			}
		}
		if err != nil {
			return nil, err
		}
		if step.Timeline == nil || !coversTime(step, period.Start) {
			continue
		}
		f.timeline = step.Timeline
		for _, name := range period.Excluded {
			if !slices.ContainsFunc(step.Nodes, func(node throughput.NodeResult) bool { return node.Name == name }) {
				return nil, fmt.Errorf("there is no node %q", name)
			}
		}
	}
	if f.timeline == nil {
		return nil, errors.New("no result of client 0 covers its start")
	}
	return f, nil
}

func coversTime(step throughput.StepResult, instant time.Time) bool {
	return !instant.Before(step.Start) && instant.Sub(step.Start) < time.Duration(len(step.Series))*time.Second
}

func (m measurement) fillWindows(f, baseline *figures) error {
	precertificates := series{}
	for _, step := range m.steps {
		if err := precertificates.addSeconds(step.Start, step.Precertificates); err != nil {
			return err
		}
	}
	for _, w := range []*window{&f.before, &f.during, &f.after, &f.whole} {
		w.submissions, w.precertificates = f.surviving.sumSpan(w.span), precertificates.sumSpan(w.span)
		w.servedRate = float64(f.all.sumSpan(w.span).Receipts) / float64(w.limit-w.first)
		w.recoverySeconds = f.surviving.measureRecovery(w.span, normalRatio*baseline.before.getP99())
		w.lostSeconds, w.longestGap, w.cluster = f.surviving.sumLostSeconds(w.span), m.findLongestGap(w.span), f.selectClusterSeconds(w.span)
	}
	lead := span{f.before.limit, f.during.first}
	for _, w := range []*window{&f.during, &f.whole} {
		w.lostSeconds += f.surviving.sumLostSeconds(lead)
		w.longestGap = m.findLongestGap(span{lead.first, w.limit})
	}
	f.rejoinSeconds = math.Inf(1)
	if index := slices.IndexFunc(f.after.cluster, func(second throughput.ClusterSecond) bool {
		return !slices.ContainsFunc(f.Excluded, func(name string) bool { return !second.Nodes[name].IsRecovered })
	}); index >= 0 {
		f.rejoinSeconds = float64(index + 1)
	}
	return nil
}

func (f *figures) selectClusterSeconds(seconds span) []throughput.ClusterSecond {
	first := f.timeline.Start.Round(time.Second).Unix()
	return f.timeline.Seconds[seconds.first-first : seconds.limit-first]
}

// findLongestGap returns the least of the clients' longest write gaps that start in seconds: each sees only some commits.
func (m measurement) findLongestGap(seconds span) float64 {
	var longest []float64
	for _, step := range m.steps {
		if coversTime(step, time.Unix(seconds.first+1, 0)) {
			longest = append(longest, findLongestGap(step.WriteGaps, seconds))
		}
	}
	if longest == nil {
		return 0
	}
	return slices.Min(longest)
}

func findLongestGap(gaps []history.Gap, seconds span) (longest float64) {
	for _, gap := range gaps {
		if start := gap.Start.Unix(); start >= seconds.first && start < seconds.limit {
			longest = max(longest, gap.Seconds)
		}
	}
	return longest
}

// findLastShard returns the latest view of the latest epoch, because a node that is cut off reports an old one.
func findLastShard(seconds []throughput.ClusterSecond) (last harness.ShardStatus) {
	for _, second := range seconds {
		if second.Shard.Sequencer != "" && second.Shard.Epoch >= last.Epoch {
			last = second.Shard
		}
	}
	return last
}
