package simulation

import (
	"flag"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults and TestRandomOperations")
	seedCount = flag.Uint64("seeds", 3000, "number of seeds of TestRandomFaults; a tenth with -short")

	operationSeedCount            = flag.Uint64("operation-seeds", 500, "number of seeds of TestRandomOperations; a tenth with -short")
	synchronousSeedCount          = flag.Uint64("synchronous-seeds", 900, "number of seeds of TestRandomSynchronousFaults; a tenth with -short")
	synchronousOperationSeedCount = flag.Uint64("synchronous-operation-seeds", 240, "number of seeds of TestRandomSynchronousOperations; a tenth with -short")
	memorySeedCount               = flag.Uint64("memory-seeds", 160, "number of seeds of TestRandomRestoresWithMemory; a tenth with -short")
	maxFailureCount               = flag.Int64("max-failures", 5, "number of failed seeds after which a test starts no further seed")
)

// repeatRandomly runs action on a random host at random intervals until deadline.
func (w *world) repeatRandomly(maxInterval, deadline time.Duration, action func(*host)) {
	w.schedule(w.drawDuration(maxInterval), func() {
		if w.elapsed < deadline {
			action(drawElement(w, w.hosts))
			w.repeatRandomly(maxInterval, deadline, action)
		}
	})
}

func newSeedWorld(seed uint64) *world {
	sizes := [][2]int{{3, 3}, {3, 3}, {4, 3}, {5, 5}, {3, 3}, {6, 3}, {3, 3}, {6, 5}}[seed%8]
	w := newWorld(seed, sizes[0], sizes[1])
	w.drawsCallers = true
	w.exchangesReports = true
	return w
}

func runSeed(seed uint64) *world {
	w := newSeedWorld(seed)
	defer w.close()
	w.createShard()
	i := newInjector(w)
	i.hasElections = seed%3 == 0
	i.runFaults(drawElement(w, []time.Duration{3 * time.Second, 6 * time.Second, 6 * time.Second, 16 * time.Second}))
	if i.isPastF {
		w.obtainReceipts(3, 5*time.Second) // The shard may halt, but must not fork.
	} else {
		w.checker.checkProgress()
	}
	return w
}

// runFaults injects faults beside submissions and reads for duration, and then ends them.
func (i *injector) runFaults(duration time.Duration) {
	i.scheduleFaults(duration)
	i.runFor(duration)
	i.heal()
}

func (i *injector) scheduleFaults(duration time.Duration) {
	w := i.world
	w.repeatRandomly(drawElement(w, []time.Duration{duration / 10, duration / 3, duration}), duration, func(h *host) {
		if sequencer := w.findSequencer(); sequencer != nil && w.drawChance(0.3) {
			h = sequencer
		}
		i.injectFault(h)
	})
	w.repeatRandomly(duration/20, duration, func(*host) {
		for _, h := range w.hosts {
			if w.drawChance(0.3) {
				h.submit(w.checker.serialCount-w.random.IntN(40), w.random.IntN(24))
			} else {
				h.submitNew()
			}
		}
	})
	w.repeatRandomly(duration/8, duration, (*host).readCheckpoint)
	w.repeatRandomly(duration/3, duration, i.takeSnapshot)
	w.repeatRandomly(duration/3, duration, func(h *host) {
		if !h.isRunning() {
			return
		}
		if h.process.flushJournal(); h.getReplica().Trim(ct.MaxTreeSize) != nil {
			h.restart()
		}
	})
}

func TestRandomFaults(t *testing.T) { runSeeds(t, *seedCount, runSeed) }

func runSeeds(t *testing.T, count uint64, runSeed func(uint64) *world) {
	if testing.Short() {
		count /= 10
	}
	var group errgroup.Group
	var receiptCount, readCount, failureCount atomic.Int64
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && failureCount.Load() < *maxFailureCount; seed++ {
		group.Go(func() error {
			w := runSeed(seed)
			receiptCount.Add(int64(w.checker.receiptCount))
			readCount.Add(int64(w.checker.readCount))
			if w.violation != nil {
				failureCount.Add(1)
				t.Errorf("seed %d: %v", seed, w.violation)
			}
			return w.violation
		})
	}
	if group.Wait() == nil {
		t.Logf("%d seeds from %d: %d receipts, %d checkpoint reads", count, *firstSeed, receiptCount.Load(), readCount.Load())
	}
}

func TestSeedReplaysIdentically(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		first, second := runSeed(seed), runSeed(seed)
		if first.elapsed != second.elapsed || first.checker.lastSigned != second.checker.lastSigned || first.random.Uint64() != second.random.Uint64() {
			t.Errorf("seed %d: two runs differ", seed)
		}
	}
}

// These seeds lie outside the default range, and each once found a fault.
func TestRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{124703, 457645, 559402} {
		if w := runSeed(seed); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}
