package simulation

import (
	"slices"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/ring/ringtest"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// synchronousOperator moves between the two fault models. It restores either disks or the bucket in one seed.
type synchronousOperator struct {
	*operator
	bucketBackups []bucketBackup
}

type bucketBackup struct {
	ring     ringtest.Snapshot
	evidence machine.MirrorEvidence
}

func (w *world) takeBucketBackup() bucketBackup {
	return bucketBackup{w.getRingBucket(shardName).TakeSnapshot(), w.mirror.MirrorEvidence}
}

func (o *synchronousOperator) listModeOperations() []operation {
	return []operation{
		{"change of the mode", func(*operator, *host) {
			if waitsForMirror := !o.isSynchronousProposed(); waitsForMirror || o.leaveOpenRing(func(*host) bool { return false }) {
				o.proposeMirrorMode(waitsForMirror)
			}
		}},
		{"detachment", func(_ *operator, h *host) {
			o.detachMirror(h)
			o.schedule(o.drawDuration(time.Minute), func() { o.mirror.isDown = false })
		}},
		{"wait for a change of the mode", func(*operator, *host) { o.runFor(11 * time.Second) }},
	}
}

func (o *synchronousOperator) listDiskOperations() []operation {
	return []operation{
		{"restore of every disk", func(*operator, *host) {
			o.cutAllPower()
			restored, isSimultaneous := o.drawBackup(), o.drawChance(0.5)
			for _, h := range o.hosts {
				if o.restoreHost(h, restored); !isSimultaneous {
					restored = o.drawBackup()
				}
			}
			o.restoreLock(restored)
			o.endSomeOutages()
			o.obtainReceipts(1, o.drawDuration(time.Minute)%(8*time.Second))
		}},
		{"loss of every disk", func(*operator, *host) {
			if o.hasOpenRing {
				for _, h := range o.hosts {
					o.staleHosts[h] = true
				}
				o.loseCluster(o.hosts...)
				o.rebuildFromMirror()
			}
		}},
		{"needless rebuild", func(_ *operator, h *host) {
			// Running members that the command does not reach would remain as a second cluster.
			if o.hasOpenRing {
				o.network.isBlocked = map[[2]*host]bool{}
				o.runWithinFaultModel(h, startRebuild)
			}
		}},
	}
}

func (o *synchronousOperator) restoreBucket(*operator, *host) {
	if o.forgetReadyHosts(); len(o.staleHosts) > 0 || !o.leaveOpenRing(func(*host) bool { return false }) {
		return
	}
	bucket, restored := o.getRingBucket(shardName), drawElement(o.world, o.bucketBackups)
	o.isBucketRestored, o.checker.isBucketIntact = true, false
	drawElement(o.world, []func(ringtest.Snapshot){bucket.RestoreVolume, bucket.RestoreByUpload})(restored.ring)
	o.mirror.MirrorEvidence = restored.evidence
}

func (o *synchronousOperator) isSynchronousProposed() bool {
	return o.hosts[0].settings[shardName].WaitsForMirror
}

// leaveOpenRing returns to the fault model of f stale disks, unless the cluster is outside it. Past f, empty nodes are ready too.
func (o *synchronousOperator) leaveOpenRing(isAbsent func(*host) bool) bool {
	isAllowed := o.isWithinFaultModel(isAbsent) && o.getLockRecord().Head.IsCreated() && (!o.hasOpenRing || o.obtainReceipts(1, 100*time.Millisecond))
	o.hasOpenRing = o.hasOpenRing && !isAllowed
	return isAllowed
}

// detachMirror stops the hosts that h cannot reach, so that they are stale until they are ready again.
func (o *synchronousOperator) detachMirror(h *host) {
	isAbsent := func(other *host) bool { return !other.isRunning() || o.network.isBlocked[[2]*host{h, other}] }
	if !h.isRunning() || !o.leaveOpenRing(isAbsent) || o.isBucketRestored && slices.ContainsFunc(o.hosts, isAbsent) {
		return
	}
	o.mirror.isDown = o.drawChance(0.8)
	o.runFor(o.drawDuration(5 * time.Second))
	for _, other := range o.hosts {
		if isAbsent(other) {
			other.crash()
			o.staleHosts[other] = true
		}
	}
	o.runWithinFaultModel(h, func(h *host, done func(error)) { h.process.machine.DetachMirror(shardName, done) })
}

func (o *synchronousOperator) rebuildFromMirror() {
	o.nodes = slices.Clone(o.nodes)
	for index := range o.nodes {
		o.nodes[index].Draining = false // A new write set needs its full size.
	}
	o.runWithinFaultModel(drawElement(o.world, o.hosts), startRebuild)
}

func startRebuild(h *host, done func(error)) {
	h.process.machine.RecoverFromMirror(shardName, machine.MirrorRecovery{}, done)
}

// detectOpenRing uses only what the status shows to an operator.
func (o *synchronousOperator) detectOpenRing() {
	if h := o.findSequencer(); h != nil && !o.isBucketRestored && o.isSynchronousProposed() {
		status := h.getStatus()
		isCurrent := status.SignedHead.TreeHead == o.checker.lastSigned && status.SignedHead.Epoch == o.getLockRecord().Epoch
		o.hasOpenRing = o.hasOpenRing || isCurrent && status.SignedHead.Mirror.Mode == protocol.Synchronous && status.SignedHead.Settings.WaitsForMirror && status.Mirror.IsComplete
	}
}

// followRunbook runs the command that the status asks for, if any.
func (o *synchronousOperator) followRunbook() {
	h := drawElement(o.world, o.hosts)
	switch isCreated := o.getLockRecord().Head.IsCreated(); {
	case o.hasReason(verdict.ReasonDetachmentInterrupted):
		o.runWithinFaultModel(h, func(h *host, done func(error)) { h.process.machine.DetachMirror(shardName, done) })
	case o.hasOpenRing && (o.hasReason(verdict.ReasonMembersEmpty) || o.hasReason(verdict.ReasonRebuiltElsewhere)):
		o.rebuildFromMirror()
	case !isCreated || o.isHistoryUnverified():
		if o.runWithinFaultModel(h, startRecovery); !o.getLockRecord().Head.IsCreated() {
			o.runWithinFaultModel(h, o.startCreation)
		}
		if o.hasOpenRing && !o.getLockRecord().Head.IsCreated() {
			o.rebuildFromMirror()
		}
	}
}

func runSynchronousOperationSeed(seed uint64) *world {
	w := newOperationWorld(seed)
	defer w.close()
	w.limits.Ring = ring.Options{SlotCount: drawElement(w, []int{6, 16}), MinInterval: drawElement(w, []time.Duration{5 * time.Millisecond, 0})}
	w.configureSynchronousMirror()
	w.proposeMirrorMode(w.drawChance(0.7))
	o := &synchronousOperator{operator: newOperator(w), bucketBackups: []bucketBackup{{}}}
	operations := slices.DeleteFunc(o.beginOperations(), func(candidate operation) bool { return candidate.name == "configuration drift" })
	operations = append(operations, slices.Repeat(o.listModeOperations(), w.random.IntN(4))...)
	if w.drawChance(0.3) {
		operations = append(operations, slices.Repeat([]operation{{"restore of the bucket", o.restoreBucket}}, 5)...)
	} else {
		operations = append(operations, slices.Repeat(o.listDiskOperations(), 2)...)
	}
	network := w.getRingNetwork()
	network.MedianLatency = drawElement(w, []time.Duration{2 * time.Millisecond, 100 * time.Millisecond})
	network.P99Latency, network.MaxDelay, network.DelayChance = 4*network.MedianLatency, 8*time.Second, drawElement(w, []float64{0, 0.03})
	o.hadMirrorOutage = true // Slow claims and short terms can keep the record from following.
	for range 10 {
		o.detectOpenRing()
		o.bucketBackups = append(o.bucketBackups, w.takeBucketBackup())
		o.runStep(drawElement(w, operations))
	}
	o.endAllFaults()
	network.DelayChance, w.mirror.interceptClaim = 0, nil
	for attempt := 0; attempt < 15 && w.violation == nil && (!w.obtainReceipts(1, 2*time.Second) || w.lock.value == nil); attempt++ {
		o.followRunbook()
	}
	w.checker.checkProgress()
	o.expectAllReady()
	return w
}

func TestRandomSynchronousOperations(t *testing.T) {
	runSeeds(t, *synchronousOperationSeedCount, runSynchronousOperationSeed)
}
