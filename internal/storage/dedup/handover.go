package dedup

import (
	"context"
	"maps"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/dedup/assignment"
	"navarretrust.example/tilelog/internal/storage/dedup/deduppb"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// A change of the membership table costs time in proportion to the number of
	// nodes, and so does the pause after it.
	assignmentIntervalPerNode = 500 * time.Microsecond
	formerHolderLifetime      = 10 * time.Second
)

// formerHolder is a node that keeps partitions current until their new targets have caught up.
type formerHolder struct {
	partitions keystore.PartitionSet
	expiry     time.Time
}

// followAssignment acquires and releases partitions until ctx ends. It contacts
// other nodes only while this one has surplus or unrecovered partitions.
func (r *replica) followAssignment(ctx context.Context) {
	registry := r.index.options.Registry
	for catchUpStart := time.Now(); ; {
		tableChanged := registry.Changed()
		state, stateChanged := r.getState()
		var retry <-chan time.Time
		if registry.Synced() && !r.applyAssignment(ctx, r.index.assignments.Get(r.log.ID), state.hasCheckpoint && time.Since(catchUpStart) >= retryInterval) {
			retry = time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
		case <-tableChanged:
		case <-stateChanged.Done():
		case <-retry:
		}
		if !wait.Sleep(ctx, time.Duration(len(registry.Nodes()))*assignmentIntervalPerNode) {
			return
		}
		if !state.hasCheckpoint {
			catchUpStart = time.Now()
		}
	}
}

// applyAssignment reports whether nothing is left to ask other nodes. It asks about unrecovered partitions
// only if isCatchUpSlow, or the nodes of a starting cluster would all connect to each other.
func (r *replica) applyAssignment(ctx context.Context, shard *assignment.Shard, isCatchUpSlow bool) (isSettled bool) {
	self := r.index.options.Name
	assigned, indexed := shard.GroupByTarget(keystore.AllPartitions)[self], keystore.AllPartitions
	if store := r.store.Load(); store != nil {
		indexed = store.Watermarks().AtLeast(1)
	}
	state := r.updateState(func(state *replicaState) {
		state.assigned, state.held, state.unrecovered = assigned, state.held|assigned, state.unrecovered&assigned
		// A partition at watermark 0 has nothing to hand over.
		state.released = (state.released | state.held&^indexed) &^ assigned
	})
	surplus, unrecovered := state.held&^assigned&^state.released, r.updateUnrecovered(0)
	if surplus == 0 && (unrecovered == 0 || !isCatchUpSlow) {
		return unrecovered == 0
	}

	targets := shard.GroupByTarget(surplus | unrecovered)
	delete(targets, self)
	statuses, _ := r.index.collectStatuses(ctx, targets, func(ctx context.Context, node deduppb.IndexClient) (*deduppb.Status, error) {
		return node.GetStatus(ctx, &deduppb.StatusRequest{LogId: r.log.ID[:], SurplusPartitions: uint32(surplus)})
	})
	var handedOver, durable keystore.PartitionSet
	for partition := range (surplus | unrecovered).All() {
		copyCount := countCurrentCopies(shard, partition, statuses)
		if copyCount > 0 && copyCount == len(shard[partition].Targets) {
			handedOver |= partition.Set()
		}
		if copyCount >= r.index.options.GetRequiredCopies() {
			durable |= partition.Set()
		}
	}
	r.updateState(func(state *replicaState) { state.released |= handedOver & surplus & state.held })
	r.updateUnrecovered(durable)
	return false
}

func countCurrentCopies(shard *assignment.Shard, partition keystore.Partition, statuses map[topology.NodeName]*deduppb.Status) (copyCount int) {
	for _, target := range shard[partition].Targets {
		if keystore.PartitionSet(statuses[target.Name].GetCurrentPartitions()).Contains(partition) {
			copyCount++
		}
	}
	return copyCount
}

// updateUnrecovered marks the partitions that are current here or durable
// elsewhere as recovered, and returns the rest.
func (r *replica) updateUnrecovered(durable keystore.PartitionSet) keystore.PartitionSet {
	recovered := durable | r.listCurrent()
	return r.updateState(func(state *replicaState) { state.unrecovered &^= recovered }).unrecovered
}

func (r *replica) recordFormerHolder(name topology.NodeName, partitions keystore.PartitionSet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.formerHolders[name] = formerHolder{partitions: partitions, expiry: time.Now().Add(formerHolderLifetime)}
}

// listFormerHolders tells clients where to look when every target of a partition is still building it.
func (r *replica) listFormerHolders() map[string]uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.formerHolders) == 0 {
		return nil
	}
	now, holders := time.Now(), map[string]uint32{}
	maps.DeleteFunc(r.formerHolders, func(_ topology.NodeName, holder formerHolder) bool { return now.After(holder.expiry) })
	for name, holder := range r.formerHolders {
		holders[string(name)] = uint32(holder.partitions)
	}
	return holders
}
