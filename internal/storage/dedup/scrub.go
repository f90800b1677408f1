package dedup

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// scrubBytesPerSecond applies over all shards: see journal/index-resources.md.
	scrubBytesPerSecond = 4 << 20
	// scrubStepBytes are read between two waits, because a timer costs more CPU than a bucket.
	scrubStepBytes = 1 << 20
	// scrubInterval is the shortest time between the starts of two passes over a store.
	scrubInterval = 6 * time.Hour
)

// runScrubber verifies the store's files at once and then periodically, until ctx ends.
// Damage ends the store's health, and so starts a rebuild.
func (x *Index) runScrubber(ctx context.Context, store *keystore.Store) {
	unpacedBytes := 0
	limitRate := func(byteCount int) {
		x.metrics.scrubbedBytes.Add(float64(byteCount))
		for unpacedBytes += byteCount; unpacedBytes >= scrubStepBytes; unpacedBytes -= scrubStepBytes {
			_ = x.scrubLimiter.WaitN(ctx, scrubStepBytes) // Scrub returns when ctx has ended.
		}
	}
	for nextPass := time.Now(); wait.Sleep(ctx, time.Until(nextPass)); {
		nextPass = time.Now().Add(scrubInterval)
		// In random order, a node that restarts often still covers every partition.
		for _, partition := range rand.Perm(keystore.PartitionCount) {
			for store.Scrub(ctx, keystore.Partition(partition), limitRate) != nil {
				if store.Health().Err() != nil || !wait.Sleep(ctx, retryInterval) {
					return
				}
			}
		}
	}
}
