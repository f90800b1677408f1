package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// collectionInterval is the time between garbage collections that a busy node aims at.
	collectionInterval = time.Second
	// Each change of the percentage stops the world, so it changes by factors of two.
	minGCPercent, maxGCPercent = 100, 800
)

// paceCollections lets the heap grow by what the node allocates in a collectionInterval, unless GOGC is set.
// A busy node so trades memory for CPU time, up to the memory limit, and an idle node stays small.
// See journal/request-pipeline.md.
func paceCollections(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	previousPercent := minGCPercent
	for previousBytes := samples[0].Value.Uint64(); wait.SleepPeriod(ctx, collectionInterval); previousBytes = samples[0].Value.Uint64() {
		metrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()-previousBytes, samples[1].Value.Uint64()); percent != previousPercent {
			debug.SetGCPercent(percent)
			previousPercent = percent
		}
	}
}

// computeGCPercent takes the bytes allocated in the last collectionInterval.
func computeGCPercent(allocatedBytes, liveBytes uint64) int {
	percent := uint64(minGCPercent)
	for percent < maxGCPercent && liveBytes*percent/100 < allocatedBytes {
		percent *= 2
	}
	return int(percent)
}
