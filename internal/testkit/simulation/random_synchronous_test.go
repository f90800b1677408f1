package simulation

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// bucketFaults cost time, and leave the bucket intact.
var bucketFaults = []fault{
	{"bucket outage", func(i *injector, _ *host) {
		i.mirror.isDown = true
		i.undoLater(func() { i.mirror.isDown = false })
	}},
	{"bucket unreachable", func(i *injector, h *host) {
		h.isMirrorBlocked = true
		i.undoLater(func() { h.isMirrorBlocked = false })
	}},
	{"tiles lag", func(i *injector, _ *host) {
		i.mirror.areTilesBlocked = true
		i.undoLater(func() { i.mirror.areTilesBlocked = false })
	}},
}

// synchronousFaultModels each add faults to an injector, up to the edge of one fault model.
var synchronousFaultModels = []func(*injector){
	(*injector).allowAnyStaleDisks,
	(*injector).allowModeChanges,
	(*injector).allowBucketRestores,
	(*injector).allowDetachments,
	func(i *injector) {
		i.allowDetachments()
		i.allowBucketRestores()
	},
}

func (i *injector) allowAnyStaleDisks() {
	i.hasIntactRing, i.checker.requiresCompleteBucket = true, true
	i.faults = append(i.faults, fault{"restore of every disk and the lock", func(i *injector, _ *host) {
		for _, h := range i.hosts {
			i.replaceDisk(h, drawElement(i.world, i.snapshots[h.name]))
		}
		i.lock.value = drawElement(i.world, i.lock.history)
	}})
}

func (i *injector) allowModeChanges() {
	change := fault{"change of the mode", func(i *injector, _ *host) { i.proposeMirrorMode(!i.hosts[0].settings[shardName].WaitsForMirror) }}
	i.faults = append(i.faults, change, change, change)
}

func (i *injector) forbidStaleDisks() {
	i.faults = slices.DeleteFunc(i.faults, func(f fault) bool { return slices.Contains([]string{"rollback", "wipe", "bit flip", "clone"}, f.name) })
}

// allowDetachments runs the command at any time, so that up to f members are absent.
func (i *injector) allowDetachments() {
	i.forbidStaleDisks()
	i.allowModeChanges()
	detach := fault{"detachment", func(_ *injector, h *host) {
		if h.isRunning() {
			h.startDetachment()
		}
	}}
	i.faults = append(i.faults, detach, detach, detach)
}

func (i *injector) allowBucketRestores() {
	i.forbidStaleDisks()
	i.checker.isBucketIntact = false
	bucket, snapshots := i.getRingBucket(shardName), []ringtest.Snapshot{nil}
	restore := fault{"restore of the bucket", func(i *injector, _ *host) {
		snapshots = append(snapshots, bucket.TakeSnapshot())
		drawElement(i.world, []func(ringtest.Snapshot){bucket.RestoreVolume, bucket.RestoreByUpload})(drawElement(i.world, snapshots))
	}}
	i.faults = append(i.faults, restore, restore)
}

func newSynchronousInjector(seed uint64, allowFaults func(*injector)) *injector {
	w := newSeedWorld(seed)
	w.limits.Ring = ring.Options{SlotCount: drawElement(w, []int{6, 16}), MinInterval: drawElement(w, []time.Duration{5 * time.Millisecond, 0})}
	w.createSynchronousShard()
	i := newInjector(w)
	i.isPastF, i.hasElections = false, w.drawChance(0.3)
	allowFaults(i)
	i.faults = append(i.faults, drawElement(w, bucketFaults))
	network := w.getRingNetwork()
	network.MedianLatency = drawElement(w, []time.Duration{2 * time.Millisecond, 100 * time.Millisecond})
	network.P99Latency, network.MaxDelay = 4*network.MedianLatency, 8*time.Second
	network.LossChance, network.DelayChance = drawElement(w, []float64{0, 0.01, 0.1}), drawElement(w, []float64{0, 0.01, 0.1})
	w.getRingBucket(shardName).LimitsWrites = w.drawChance(0.5)
	return i
}

// expectSynchronousRecovery follows heal, and runs the commands that the status asks for.
func (i *injector) expectSynchronousRecovery() {
	w, network := i.world, i.getRingNetwork()
	network.LossChance, network.DelayChance = 0, 0
	if !w.obtainReceipts(1, 10*time.Second) && (w.hasReason(verdict.ReasonMembersEmpty) || w.hasReason(verdict.ReasonRebuiltElsewhere)) {
		for index := range w.nodes {
			w.nodes[index].Draining = false // A new write set needs its full size.
		}
		w.repeatUntil(10*time.Second, func() bool { return w.findSequencer() != nil }, func() { w.tracef("recovery: %v", w.hosts[0].recoverFromMirror(machine.MirrorRecovery{})) })
	}
	for attempt := 0; attempt < 5 && w.hasReason(verdict.ReasonDetachmentInterrupted); attempt++ {
		w.hosts[0].startDetachment()
		w.obtainReceipts(1, 5*time.Second)
	}
	if !i.hasIntactRing && w.isHistoryUnverified() { // The asynchronous rules apply to a closed or restored ring.
		w.runRecoverWithRetries()
	}
	w.checker.allowsStaleReads = false // The clones have ended.
	w.checker.checkProgress()
}

func runSynchronousSeed(seed uint64) *world {
	i := newSynchronousInjector(seed, synchronousFaultModels[seed%uint64(len(synchronousFaultModels))])
	defer i.close()
	i.runFaults(drawElement(i.world, []time.Duration{6 * time.Second, 16 * time.Second}))
	i.expectSynchronousRecovery()
	return i.world
}

// runMemorySeed returns every machine, with its memory and its requests in flight, to a random instant.
func runMemorySeed(seed uint64) *world {
	startSnapshot := func() *injector {
		i := newSynchronousInjector(seed, (*injector).allowAnyStaleDisks)
		i.scheduleFaults(12 * time.Second)
		i.runFor(time.Duration(i.random.Int64N(int64(6 * time.Second))))
		return i
	}
	restored, original := startSnapshot(), startSnapshot()
	defer restored.close()
	original.runFor(time.Duration(original.random.Int64N(int64(drawElement(original.world, []time.Duration{time.Second, 6 * time.Second})))))
	original.close()
	restored.adoptHistory(original.world)
	// Otherwise no clock shows the restore, and the nonces repeat at first.
	if gap := original.elapsed - restored.elapsed; gap > time.Second {
		restored.elapsed += gap
		for index := range restored.events {
			restored.events[index].time += gap
		}
	}
	restored.runFor(13*time.Second - restored.elapsed)
	restored.heal()
	restored.expectSynchronousRecovery()
	return restored.world
}

func TestRandomRestoresWithMemory(t *testing.T) { runSeeds(t, *memorySeedCount, runMemorySeed) }

func TestRandomSynchronousFaults(t *testing.T) {
	runSeeds(t, *synchronousSeedCount, runSynchronousSeed)
}
