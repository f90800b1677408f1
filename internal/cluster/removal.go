package cluster

import (
	"context"
	"fmt"
	"maps"

	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

// removalHistory has an element for each node that was ever removed: true if it
// still is, false if it has joined again. It is cached, so it outlasts the lock's keys.
type removalHistory map[topology.NodeName]bool

func (h removalHistory) applyRecord(next record) {
	if next.Removed || h[next.Name] {
		h[next.Name] = next.Removed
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
		*current = record{Node: topology.Node{Name: name}, Removed: true, revision: current.revision}
		return nil
	})
}

// restoreRemovals writes the tombstones that the lock has lost, so that a stale cache
// or seed list cannot restore a removed node. It never replaces a record. The records
// of nodes that joined again are written first, which blocks a stale cache's tombstones.
func (r *Registry) restoreRemovals(ctx context.Context) {
	for includesTombstones := false; wait.Sleep(ctx, r.options.DownAfter/4); includesTombstones = true {
		isComplete := true
		for name, isRemoved := range r.copyRemovals() {
			known := r.getRow(name)
			restored := record{Node: known.Node}
			if isRemoved {
				restored = record{Node: topology.Node{Name: name}, Removed: true}
			}
			if known.revision != 0 || restored.Name == "" || name == r.options.Self.Name {
				continue
			}
			isComplete = false
			if includesTombstones || !isRemoved {
				_, _ = r.swapRecord(ctx, restored) // The next iteration repeats a failed write.
			}
		}
		if isComplete {
			return
		}
	}
}
