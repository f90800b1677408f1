package cluster

import (
	"context"
	"fmt"
	"maps"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// removalHistory has an element for each node that was ever removed. It is cached,
// so it outlasts the lock's keys.
type removalHistory map[topology.NodeName]removalState

type removalState struct {
	count int
	// isRemoved is false if the node has joined again.
	isRemoved bool
}

// supersedes reports whether a cache from before the latest removal restored stored.
// A record that its node wrote, or that has no count, is never superseded.
func (s removalState) supersedes(stored record) bool {
	return !stored.Removed && stored.BootID == "" && 0 < stored.RemovalCount && stored.RemovalCount < s.count
}

func (h removalHistory) applyRecord(next record) {
	known := h[next.Name]
	if count := max(known.count, next.RemovalCount); (next.Removed || count > 0) && !known.supersedes(next) {
		h[next.Name] = removalState{count: max(count, 1), isRemoved: next.Removed}
	}
}

func (r *Registry) copyRemovals() removalHistory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.removals)
}

// Remove drops a down node from the table. If it starts again, it joins as a new node.
func (r *Registry) Remove(ctx context.Context, name topology.NodeName) error {
	return r.updateRecord(ctx, name, func(current *record) error {
		if current.State != topology.StateDown {
			return fmt.Errorf("node %s is %s; stop it and wait until it is down before removing it", name, current.State)
		}
		count := max(current.RemovalCount, r.copyRemovals()[name].count) + 1
		*current = record{Node: topology.Node{Name: name}, Removed: true, RemovalCount: count, revision: current.revision}
		return nil
	})
}

// restoreDecisions rewrites, until ctx ends, the records whose drain or removal the lock has lost.
func (r *Registry) restoreDecisions(ctx context.Context) {
	for wait.SleepPeriod(ctx, r.options.DownAfter/4) {
		var lost []record
		now := time.Now()
		r.mutex.Lock()
		for _, known := range r.table {
			if known.hasLostDrain(now) && known.Name != r.self.Name {
				known.State = topology.StateDown
			} else if !known.needsRewrite {
				continue
			}
			lost = append(lost, known.record)
		}
		r.mutex.Unlock()
		for _, next := range lost {
			_, _ = r.swapRecord(ctx, next) // The next iteration repeats a failed write.
		}
	}
}

// restoreRemovals writes the tombstones that the lock has lost, so that a stale cache
// or seed list cannot restore a removed node. It replaces only superseded records. Those
// of nodes that joined again are written first, which blocks a stale cache's tombstones.
func (r *Registry) restoreRemovals(ctx context.Context) {
	for includesTombstones := false; wait.SleepPeriod(ctx, r.options.DownAfter/4); includesTombstones = true {
		isComplete := true
		for name, state := range r.copyRemovals() {
			known := r.getRow(name)
			restored := record{Node: known.Node, Removed: state.isRemoved, RemovalCount: state.count, revision: known.revision}
			if state.isRemoved {
				restored.Node = topology.Node{Name: name}
			}
			if known.revision != 0 && !state.supersedes(known.record) || restored.Name == "" || name == r.options.Self.Name {
				continue
			}
			isComplete = false
			if includesTombstones || !state.isRemoved {
				_, _ = r.swapRecord(ctx, restored) // The next iteration repeats a failed write.
			}
		}
		if isComplete {
			return
		}
	}
}
