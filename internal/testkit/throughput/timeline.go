package throughput

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/operator/dev"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// Timeline is what the nodes report in each second of a step.
type Timeline struct {
	Start   time.Time       `json:"start"`
	Seconds []ClusterSecond `json:"seconds"`
	// Bounds holds the bucket bounds of each phase.
	Bounds map[string][]float64 `json:"bounds"`

	mutex sync.Mutex
}

// ClusterSecond includes the earlier seconds in which a node did not answer. Keys are those of sample.
type ClusterSecond struct {
	Nodes map[string]NodeSecond `json:"nodes"`
	// Counts has the takeovers and refusals by cause, and Phases the phase histograms, over all nodes.
	Counts map[string]float64      `json:"counts"`
	Phases map[string]Distribution `json:"phases"`
	// Shard is one node's view of the first shard, if it answered.
	Shard harness.ShardStatus `json:"shard,omitzero"`
}

// NodeSecond describes a node at the end of a second.
type NodeSecond struct {
	Cores             float32 `json:"cores"`
	ResidentMebibytes int     `json:"mebibytes"`
	// IsRecovered means that the node counts in commit majorities. For a release without that metric, it means serving, which is no earlier.
	IsRecovered bool `json:"is_recovered"`
}

func newTimeline(start time.Time, duration time.Duration) *Timeline {
	timeline := &Timeline{Start: start, Bounds: map[string][]float64{}}
	for range duration / time.Second {
		timeline.Seconds = append(timeline.Seconds, ClusterSecond{Nodes: map[string]NodeSecond{}, Counts: map[string]float64{}, Phases: map[string]Distribution{}})
	}
	return timeline
}

func (timeline *Timeline) getTime(index int) time.Time {
	return timeline.Start.Add(time.Duration(index) * time.Second)
}

// addSample adds the change from previous to next to the second that ends nearest to next.
func (timeline *Timeline) addSample(name string, previous, next *sample) {
	if !next.isSameProcess(previous) {
		previous = &sample{time: time.UnixMilli(int64(1000 * next.gauges[startTimeName]))}
	}
	timeline.mutex.Lock()
	defer timeline.mutex.Unlock()
	index := int(next.time.Sub(timeline.Start).Round(time.Second)/time.Second) - 1
	second := timeline.Seconds[min(max(index, 0), len(timeline.Seconds)-1)]
	recovered, isExported := next.gauges[recoveredName]
	if !isExported {
		recovered = next.gauges[servingName]
	}
	second.Nodes[name] = NodeSecond{
		Cores:             float32((next.counters[processCPUName] - previous.counters[processCPUName]) / max(next.time.Sub(previous.time).Seconds(), 0.1)),
		ResidentMebibytes: int(next.gauges[residentBytesName] / mebibyte), IsRecovered: recovered > 0,
	}
	for key, value := range next.counters {
		if change := value - previous.counters[key]; change > 0 && isEventKey(key) {
			second.Counts[key] += change
		}
	}
	for key, distribution := range next.durations {
		if change := distribution.addScaled(previous.durations[key], -1); change.Count > 0 && strings.Contains(key, "_phase_seconds") {
			timeline.Bounds[key] = change.Bounds
			change = change.addScaled(second.Phases[key], 1)
			change.Bounds = nil
			second.Phases[key] = change
		}
	}
}

// followRoles asks another node in each second.
func (timeline *Timeline) followRoles(ctx context.Context, nodes []dev.ManifestNode) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for i := range timeline.Seconds {
		wait.Sleep(ctx, time.Until(timeline.getTime(i+1)))
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if status, err := FetchStatus(ctx, nodes[i%len(nodes)]); err == nil && len(status.Shards) > 0 {
				timeline.mutex.Lock()
				defer timeline.mutex.Unlock()
				timeline.Seconds[i].Shard = status.Shards[0]
			}
		})
	}
}

// PhaseTime summarizes one phase in milliseconds. P99 is the upper bound of a bucket.
type PhaseTime struct{ Mean, P99 float64 }

// SummarizePhases returns the phases of seconds, by names such as "commit_phase swap".
func (timeline *Timeline) SummarizePhases(seconds []ClusterSecond) map[string]PhaseTime {
	phases := map[string]PhaseTime{}
	for key, bounds := range timeline.Bounds {
		total := Distribution{Bounds: bounds}
		for _, second := range seconds {
			total = total.addScaled(second.Phases[key], 1)
		}
		bound, isFound := total.getQuantileBound(0.99)
		if !isFound {
			bound = math.Inf(1)
		}
		if total.Count > 0 {
			phases[shortenKey(key)] = PhaseTime{total.getMeanMilliseconds(), 1000 * bound}
		}
	}
	return phases
}

// ListPhases returns the sorted names that SummarizePhases can return.
func (timeline *Timeline) ListPhases() (names []string) {
	for _, key := range slices.Sorted(maps.Keys(timeline.Bounds)) {
		names = append(names, shortenKey(key))
	}
	return names
}

// CountTakeovers returns the takeovers in seconds by cause.
func CountTakeovers(seconds ...ClusterSecond) map[string]int {
	return countCauses(takeoversName, seconds)
}

// CountRefusals returns the nodes' error responses in seconds by cause.
func CountRefusals(seconds ...ClusterSecond) map[string]int {
	return countCauses(refusalsName, seconds)
}

func countCauses(name string, seconds []ClusterSecond) map[string]int {
	counts := map[string]int{}
	for _, second := range seconds {
		for key, count := range second.Counts {
			if cause, isFound := strings.CutPrefix(key, name+" "); isFound {
				counts[cause] += int(count)
			}
		}
	}
	return counts
}

func isEventKey(key string) bool {
	return strings.HasPrefix(key, refusalsName) || strings.HasPrefix(key, takeoversName)
}
