package dedup

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// scrubStepBytes are read between two waits, because a wait costs more CPU than a bucket.
	scrubStepBytes = 1 << 20
	// scrubInterval is the shortest time between the starts of two passes over a store.
	scrubInterval = 6 * time.Hour
)

// Unverified lists the shards whose runs this boot has yet to read. The
// partitions of a damaged store are in Waiting before its shard leaves this list.
func (x *Index) Unverified() (reasons []string) {
	for _, r := range x.replicas.List() {
		if !r.isVerified.Load() {
			reasons = append(reasons, fmt.Sprintf("the checksums of its deduplication index of shard %s", r.log.Name))
		} else if r.isPresumedNew() && r.updateUnrecovered(0) != 0 {
			reasons = append(reasons, fmt.Sprintf("its deduplication partitions of shard %s", r.log.Name))
		}
	}
	return reasons
}

// verifyStore verifies the store's runs at once, and then periodically
// until ctx ends. Damage ends the store's health, and so starts a rebuild.
func (r *replica) verifyStore(ctx context.Context, store *keystore.Store) {
	x := r.index
	if !x.scrubStore(ctx, store, x.verifySlot) {
		return
	}
	r.isVerified.Store(true)
	for nextPass := time.Now().Add(scrubInterval); wait.Sleep(ctx, time.Until(nextPass)); {
		nextPass = time.Now().Add(scrubInterval)
		if !x.scrubStore(ctx, store, x.scrubSlot) {
			return
		}
	}
}

// scrubStore holds slot, and verifies each run. It returns false if the store fails or ctx ends.
func (x *Index) scrubStore(ctx context.Context, store *keystore.Store, slot *semaphore.Weighted) bool {
	if slot.Acquire(ctx, 1) != nil {
		return false
	}
	defer slot.Release(1)
	unpacedBytes := 0
	limitRate := func(byteCount int) {
		x.metrics.scrubbedBytes.Add(float64(byteCount))
		if unpacedBytes += byteCount; unpacedBytes >= scrubStepBytes {
			_ = x.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, scheduler.ConvertBytes(unpacedBytes)) // Scrub returns when ctx has ended.
			unpacedBytes = 0
		}
	}
	for partition := range keystore.AllPartitions.All() {
		for store.Scrub(ctx, partition, limitRate) != nil {
			if store.Health().Err() != nil || !wait.Sleep(ctx, retryInterval) {
				return false
			}
		}
	}
	return true
}
