package node

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	loadSampleInterval = 100 * time.Millisecond
	// A sample is busy if the process has used over maxQuietCPUTime, or has over maxQuietRunnableCount runnable
	// goroutines. The latter shows a backlog even while other programs take the CPU.
	maxQuietCPUTime       = loadSampleInterval / 3
	maxQuietRunnableCount = 32
	// minQuietSampleCount consecutive quiet samples select one processor.
	minQuietSampleCount = 20
)

// loadHistory counts the consecutive quiet samples.
type loadHistory struct{ quietSampleCount int }

func (h *loadHistory) recordSample(cpuTime time.Duration, runnableCount uint64) {
	if h.quietSampleCount++; cpuTime > maxQuietCPUTime || runnableCount > maxQuietRunnableCount {
		h.quietSampleCount = 0
	}
}

func (h *loadHistory) isQuiet() bool { return h.quietSampleCount >= minQuietSampleCount }

// adaptProcessorCount runs a lightly loaded node on one processor, unless GOMAXPROCS is set. With an idle
// processor, the runtime wakes a thread for each goroutine that becomes runnable. See journal/idle-cost.md.
// It must start after the components have derived their limits from runtime.GOMAXPROCS.
func adaptProcessorCount(ctx context.Context) error {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	defer runtime.SetDefaultGOMAXPROCS()
	var history loadHistory
	var previous, current unix.Timespec
	for runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}; wait.Sleep(ctx, loadSampleInterval); previous = current {
		if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &current); err != nil {
			return err
		}
		metrics.Read(runnable)
		wasQuiet := history.isQuiet()
		history.recordSample(time.Duration(current.Nano()-previous.Nano()), runnable[0].Value.Uint64())
		if history.isQuiet() {
			runtime.GOMAXPROCS(1)
		} else if wasQuiet {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
	return nil
}
