package remote

import (
	"cmp"
	"math"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/placement"
)

const (
	// slowNodePenalty is how long a node that lost to a hedge is asked after the others.
	slowNodePenalty = 5 * time.Second
	maxSlowNodes    = 64
)

// latencyTracker decides when to hedge a read, and which nodes to ask first.
type latencyTracker struct {
	hedge.DelayEstimator
	slowNodes *lru.Cache[topology.NodeName, slowNode]
}

type slowNode struct {
	// abandonedCount is the number of slow attempts since the last success.
	abandonedCount int
	abandonedAt    time.Time
}

func newLatencyTracker() *latencyTracker {
	slowNodes, _ := lru.New[topology.NodeName, slowNode](maxSlowNodes) // The size is valid.
	return &latencyTracker{slowNodes: slowNodes}
}

func (t *latencyTracker) recordSuccess(name topology.NodeName, latency time.Duration) {
	t.RecordLatency(latency)
	t.slowNodes.Remove(name)
}

func (t *latencyTracker) recordAbandoned(name topology.NodeName) {
	previous, _ := t.slowNodes.Peek(name)
	t.slowNodes.Add(name, slowNode{abandonedCount: previous.abandonedCount + 1, abandonedAt: time.Now()})
}

// sortByHealth moves the slow nodes to the end of names, followed by those that are down.
func (t *latencyTracker) sortByHealth(table placement.Table, names []topology.NodeName) []topology.NodeName {
	penalties := make(map[topology.NodeName]int)
	for _, name := range names {
		if node, found := table.Find(name); !found || !placement.IsLive(node) {
			penalties[name] = math.MaxInt
		} else if slow, found := t.slowNodes.Peek(name); found && slow.isPenalized() {
			penalties[name] = slow.abandonedCount
		}
	}
	slices.SortStableFunc(names, func(a, b topology.NodeName) int { return cmp.Compare(penalties[a], penalties[b]) })
	return names
}

func (t *latencyTracker) isSlow(name topology.NodeName) bool {
	slow, found := t.slowNodes.Peek(name)
	return found && slow.isPenalized()
}

func (s slowNode) isPenalized() bool { return time.Since(s.abandonedAt) < slowNodePenalty }
