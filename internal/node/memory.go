package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// ballastBytes is never touched, so it is not resident, but it counts as live
	// heap. A small heap is then collected at most once per this much allocation.
	ballastBytes = 32 << 20
	// A node is idle if it allocates less than maxIdleAllocationBytes per idleCheckInterval.
	maxIdleAllocationBytes = 48 << 20
	idleCheckInterval      = 10 * time.Second
	// maxIdleGarbageBytes is the allocation after which an idle node collects.
	maxIdleGarbageBytes = 8 << 20

	// minMemoryLimitBytes leaves room within 1 GB for the program's text.
	minMemoryLimitBytes = 832 << 20
	// Each change of the limit stops the world, so it changes in steps.
	memoryLimitStepBytes = 16 << 20
	memoryLimitInterval  = time.Second
)

// manageHeap holds the ballast, and returns the garbage that it permits to the
// operating system while the node is idle. See journal/idle-cost.md.
func manageHeap(ctx context.Context) {
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	// The runtime zeroes all of it if any page was used before. A failure only leaves it resident.
	_ = unix.Madvise(ballast, unix.MADV_DONTNEED)
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var bytesAtCheck, bytesAtRelease uint64
	for wait.Sleep(ctx, idleCheckInterval) {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		if allocatedBytes-bytesAtCheck < maxIdleAllocationBytes && allocatedBytes-bytesAtRelease > maxIdleGarbageBytes {
			debug.FreeOSMemory()
			bytesAtRelease = allocatedBytes
		}
		bytesAtCheck = allocatedBytes
	}
}

// limitMemory keeps the runtime's soft memory limit current, unless GOMEMLIMIT sets it.
// Without a limit, garbage doubles the heap. See journal/soak.md.
func limitMemory(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for previousLimit := int64(0); wait.SleepUntilTick(ctx, memoryLimitInterval); {
		metrics.Read(samples)
		if limit := computeMemoryLimit(samples[0].Value.Uint64() + samples[1].Value.Uint64()); limit != previousLimit {
			debug.SetMemoryLimit(limit)
			previousLimit = limit
		}
	}
}

// computeMemoryLimit rises with liveBytes, since a fixed limit would make a node
// that needs more collect continuously.
func computeMemoryLimit(liveBytes uint64) int64 {
	return int64(max(minMemoryLimitBytes, (liveBytes+liveBytes/2)/memoryLimitStepBytes*memoryLimitStepBytes))
}
