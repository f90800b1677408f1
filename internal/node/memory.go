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
	// minMemoryLimitBytes leaves room within 1 GiB for what the runtime's limit omits: the program's
	// text and data, and the free pages between objects, which a cap on address space counts.
	minMemoryLimitBytes = 768 << 20
	// Each change of the limit stops the world, so it changes in steps.
	memoryLimitStepBytes = 16 << 20
	memoryLimitInterval  = time.Second
)

// limitMemory keeps the runtime's soft memory limit current, unless GOMEMLIMIT sets it.
// Without a limit, garbage doubles the heap. See journal/soak.md.
func limitMemory(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for previousLimit := int64(0); wait.SleepPeriod(ctx, memoryLimitInterval); {
		metrics.Read(samples)
		if limit := computeMemoryLimit(samples[0].Value.Uint64() + samples[1].Value.Uint64()); limit != previousLimit {
			debug.SetMemoryLimit(limit)
			previousLimit = limit
		}
	}
}

// computeMemoryLimit rises with liveBytes, since a fixed limit would make a node
// that needs more collect continuously. With every budget of the public port full, about
// 600 MiB is live, and that must still give the minimum.
func computeMemoryLimit(liveBytes uint64) int64 {
	return int64(max(minMemoryLimitBytes, (liveBytes+liveBytes/4)/memoryLimitStepBytes*memoryLimitStepBytes))
}
