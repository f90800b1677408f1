package worstday

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/testkit/throughput"
)

func (f *figures) isSynchronous() bool {
	return findLastShard(f.whole.cluster).MirrorMode == "synchronous"
}

// getMaxSteadyP99 is in milliseconds.
func (f *figures) getMaxSteadyP99() float64 {
	if f.isSynchronous() {
		return 750
	}
	return 250
}

// goal returns how f misses it, or "".
type goal func(f *figures) string

// newLimit returns the goal that a figure is measured, and at most limit.
func newLimit(name string, limit float64, read func(*figures) float64) goal {
	return func(f *figures) string {
		if value := read(f); !(value <= limit) {
			return fmt.Sprintf("%s %.4g > %g", name, value, limit)
		}
		return ""
	}
}

// selectByMode returns one goal for an asynchronous shard, and another for a synchronous one.
func selectByMode(asynchronous, synchronous goal) goal {
	return func(f *figures) string {
		if f.isSynchronous() {
			return synchronous(f)
		}
		return asynchronous(f)
	}
}

func limitWriteGap(limit float64) goal {
	return newLimit("write gap s", limit, func(f *figures) float64 { return f.whole.longestGap })
}

func limitP99DuringReturn(limit float64) goal {
	return newLimit("p99 ms meanwhile", limit, func(f *figures) float64 {
		return f.surviving.sumSpan(span{f.after.first, int64(min(float64(f.after.first)+f.rejoinSeconds, float64(f.after.limit)))}).GetQuantile(0.99)
	})
}

func limitLostSeconds(limit float64) goal {
	return newLimit("lost s", limit, func(f *figures) float64 { return f.whole.lostSeconds })
}

var (
	normalAfterwards = newLimit("s until normal afterwards", 5, func(f *figures) float64 { return f.after.recoverySeconds })

	steadyGoals = []goal{func(f *figures) string {
		return newLimit("p99 ms", f.getMaxSteadyP99(), func(f *figures) float64 { return f.whole.getP99() })(f)
	}}
	failoverGoals = []goal{selectByMode(limitLostSeconds(0.1), limitLostSeconds(0.25)), selectByMode(limitWriteGap(1), limitWriteGap(1.5))}
	siteGoals     = []goal{
		newLimit("lost s", 0.25, func(f *figures) float64 { return f.during.lostSeconds }),
		newLimit("lost s at the return", 0.25, func(f *figures) float64 { return f.after.lostSeconds }),
	}
	returnGoals = []goal{
		newLimit("s until it counts", 20, func(f *figures) float64 { return f.rejoinSeconds }),
		selectByMode(limitP99DuringReturn(500), limitP99DuringReturn(1500)), // Twice the steady limit.
	}
	slowMachineGoals = []goal{limitLostSeconds(0.5), newLimit("s until normal", 10, func(f *figures) float64 { return f.during.recoverySeconds })}
	spareGoals       = []goal{func(f *figures) string {
		members := findLastShard(f.during.cluster).WriteSet
		if members == nil || slices.ContainsFunc(members, func(name string) bool { return slices.Contains(f.Excluded, name) }) {
			return fmt.Sprint("the write set is ", members)
		}
		return ""
	}}
	stallGoals = []goal{
		limitLostSeconds(6), normalAfterwards,
		newLimit("connection errors", 0, func(f *figures) float64 { return float64(f.whole.submissions.ConnectionErrors) }),
	}
	overloadGoals = []goal{
		normalAfterwards,
		newLimit("% of the capacity unused", 10, func(f *figures) float64 { return 100 - 100*f.during.servedRate/f.capacity }),
		newLimit("ratio of precertificates' loss to that of all", 1, func(f *figures) float64 {
			return f.during.precertificates.GetLostShare() / max(f.during.submissions.GetLostShare(), 1e-9)
		}),
	}
	competitionGoals = []goal{newLimit("ratio of precertificates' p99", 2, func(f *figures) float64 {
		return f.during.precertificates.GetQuantile(0.99) / f.before.precertificates.GetQuantile(0.99)
	})}
	scarcityGoals = []goal{
		newLimit("refusals", 0, func(f *figures) float64 {
			return float64(f.whole.submissions.Refusals + f.whole.submissions.ConnectionErrors)
		}),
		newLimit("takeovers", 0, func(f *figures) (count float64) {
			for _, causeCount := range throughput.CountTakeovers(f.whole.cluster...) {
				count += float64(causeCount)
			}
			return count
		}),
		limitLostSeconds(0.5),
	}
)

// listMisses returns false if the period has no goals.
func (f *figures) listMisses() (misses []string, hasGoals bool) {
	event, err := FindEvent(f.Name)
	for _, check := range event.goals {
		if miss := check(f); miss != "" {
			misses = append(misses, miss)
		}
	}
	return misses, err == nil
}
