package dedup

import (
	"context"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// scrubBytesPerSecond applies over all shards. It verifies a billion keys in about
	// 3 hours, with about 0.5% of a core.
	scrubBytesPerSecond = 4 << 20
	// scrubStepBytes are read between two waits, because a timer costs more CPU than a bucket.
	scrubStepBytes = 1 << 20
	// scrubInterval is the shortest time between the starts of two passes over a store.
	scrubInterval = 6 * time.Hour
)

// Unverified lists the shards whose store this boot has yet to read completely. The
// partitions of a damaged store are in Waiting before its shard leaves this list.
func (x *Index) Unverified() (reasons []string) {
	for _, log := range x.options.Logs {
		if r := x.replicas[log.ID]; r != nil && !r.isVerified.Load() {
			reasons = append(reasons, fmt.Sprintf("the checksums of its deduplication index of shard %s", log.Name))
		}
	}
	return reasons
}

// verifyStore reads the store once at full speed, unless new entries are delayed, and then scrubs it until ctx ends.
func (r *replica) verifyStore(ctx context.Context, store *keystore.Store) {
	x := r.index
	if x.verifySlot.Acquire(ctx, 1) != nil {
		return
	}
	isIntact := x.scrubStore(ctx, store, x.verifyPacer.WaitIfCongested)
	x.verifySlot.Release(1)
	if isIntact {
		r.isVerified.Store(true)
	}
	if wait.Sleep(ctx, scrubInterval) {
		x.runScrubber(ctx, store)
	}
}

// runScrubber verifies the store's files at once and then periodically, until ctx ends.
// Damage ends the store's health, and so starts a rebuild.
func (x *Index) runScrubber(ctx context.Context, store *keystore.Store) {
	for nextPass := time.Now(); wait.Sleep(ctx, time.Until(nextPass)); {
		nextPass = time.Now().Add(scrubInterval)
		if !x.scrubStore(ctx, store, x.scrubPacer.WaitForBudget) {
			return
		}
	}
}

// scrubStore verifies each file once. It returns false if the store fails or ctx ends.
func (x *Index) scrubStore(ctx context.Context, store *keystore.Store, waitForBudget func(ctx context.Context, byteCount int) error) bool {
	unpacedBytes := 0
	limitRate := func(byteCount int) {
		x.metrics.scrubbedBytes.Add(float64(byteCount))
		for unpacedBytes += byteCount; unpacedBytes >= scrubStepBytes; unpacedBytes -= scrubStepBytes {
			_ = waitForBudget(ctx, scrubStepBytes) // Scrub returns when ctx has ended.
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
