package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// startSynchronousWorld is startWorld with a mirror, for which every file asks to wait.
func startSynchronousWorld(t *testing.T, nodeCount, writeSetSize int) *world {
	w := newWorld(1, nodeCount, writeSetSize)
	t.Cleanup(func() {
		w.close()
		if w.violation != nil {
			t.Error(w.violation)
		}
	})
	w.createSynchronousShard()
	w.expectReceipts(3)
	return w
}

func (w *world) createSynchronousShard() {
	w.configureSynchronousMirror()
	w.createShard()
	w.expectMode(protocol.Synchronous)
}

func (w *world) configureSynchronousMirror() {
	w.mirror, w.checker.isBucketIntact = &mirror{}, true
	for i := range w.nodes {
		w.nodes[i].ProtocolVersion = topology.ProtocolVersion
	}
	w.proposeMirrorMode(true)
	w.restartAllHosts()
}

func (w *world) proposeMirrorMode(waitsForMirror bool) {
	for _, h := range w.hosts {
		settings := h.settings[shardName]
		settings.WaitsForMirror, settings.Revision = waitsForMirror, settings.Revision+1
		h.settings[shardName] = settings
	}
}

func (w *world) expectMode(mode protocol.MirrorMode) {
	w.expect(w.runUntil(30*time.Second, func() bool {
		sequencer := w.findSequencer()
		return sequencer != nil && sequencer.getStatus().Head.Mirror.Mode == mode
	}), "the mode "+mode.String())
}

func (w *world) hasReason(reason verdict.Reason) bool {
	return slices.ContainsFunc(w.hosts, func(h *host) bool { return h.isRunning() && h.getStatus().Reason == reason })
}

func (w *world) expectReason(reason verdict.Reason) {
	w.expect(w.runUntil(30*time.Second, func() bool { return w.hasReason(reason) }), "the reason "+string(reason))
}

func TestSynchronousShardSurvivesFailoversAndRestarts(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	for range 3 {
		sequencer := w.findSequencer()
		sequencer.crash()
		w.expectReceipts(3)
		sequencer.start()
		w.runFor(2 * time.Second)
		w.expectReceipts(3)
	}
	w.expect(w.findSequencer().getStatus().Mirror.IsComplete, "a complete bucket")
}

func TestAnyMajorityOfASynchronousShardResumesAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		for absent := range size {
			w := startSynchronousWorld(t, size, size)
			w.close()
			for i := size / 2; i < size; i++ {
				w.hosts[(absent+i)%size].start()
			}
			w.expect(w.obtainReceipts(3, 10*time.Second), "receipts from a majority")
		}
	}
}

func TestSynchronousShardSignsNothingWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.mirror.isDown = true
	w.expectNoSignature()
	w.expectReason(verdict.ReasonMirrorUnavailable)
	w.mirror.isDown = false
	w.expect(w.obtainReceipts(3, 5*time.Second), "receipts soon after the outage")
}

func TestIdleSynchronousShardSignsRarely(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.runFor(5 * time.Second)
	bucket := w.getRingBucket(shardName)
	putCount := bucket.PutCount
	w.runFor(2 * time.Minute)
	w.expect(bucket.PutCount-putCount >= 9 && bucket.PutCount-putCount <= 10, "one PUT in 12 s")
}

func TestShardLeavesAndEntersTheSynchronousMode(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	for range 2 {
		generation := w.mirror.Generation
		w.proposeMirrorMode(false)
		w.expectMode(protocol.Asynchronous)
		w.expect(w.mirror.Generation.Number > generation.Number, "a new generation")
		w.mirror.isDown = true
		w.expectReceipts(3)
		w.mirror.isDown = false
		w.runFor(2 * time.Second)
		w.restartAllHosts()
		w.expectReceipts(3)
		w.proposeMirrorMode(true)
		w.expectMode(protocol.Synchronous)
		w.expectReceipts(3)
	}
}

func TestEmptiedOrRestoredBucketAloneIsHarmless(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	bucket := w.getRingBucket(shardName)
	snapshot := bucket.TakeSnapshot()
	w.expectReceipts(5)
	w.restoreRing(snapshot)
	w.restartAllHosts()
	w.expectReceipts(5)
	w.restoreRing(nil)
	w.expectReceipts(5)
	w.expectMode(protocol.Synchronous)
}

func TestCopiedDisksOfASynchronousShardResume(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.close()
	for _, h := range w.hosts {
		h.wasCopied = true
		h.start()
	}
	w.expect(w.obtainReceipts(3, 10*time.Second), "receipts")
}

func TestEmptyMembersDoNotResumeFromTheBucketByThemselves(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.close()
	for _, h := range w.hosts {
		h.disk = vfs.NewCrashableMem()
		h.start()
	}
	w.expectNoSignature()
	w.expectReason(verdict.ReasonMembersEmpty)
}

func TestOperatorContinuesWithoutTheBucket(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.mirror.isDown = true
	w.expectNoSignature()
	err := w.runCommand(func(done func(error)) { w.hosts[1].process.machine.DetachMirror(shardName, done) })
	w.expect(err == nil, "a detachment")
	w.expectMode(protocol.Asynchronous)
	w.expectReceipts(3)
	w.findSequencer().restart()
	w.expectReceipts(3)
	w.mirror.isDown = false
	w.expectMode(protocol.Synchronous)
	w.expectReceipts(3)
}

// The next four tests are the synchronous counterparts of those in open_bugs_test.go.

func TestSynchronousShardSurvivesRecoverWithAbsentAndRolledBackMembers(t *testing.T) {
	t.Parallel()
	w, _, b, c := startSynchronousSchedule(t)
	c.crash()
	restoreCluster := w.backUpCluster()
	w.expectReceipts(3)
	restoreCluster(b)
	startHosts(b, c)
	w.runFor(time.Second)
	w.expect(b.runRecover(nil) == nil, "a recovery")
	w.expectRecovery()
}

func TestSynchronousShardSurvivesARollbackOfAllDisksIntoUnrecordedTime(t *testing.T) {
	t.Parallel()
	for _, unrecordedDuration := range []time.Duration{0, 8 * time.Second, time.Minute} {
		w := startIdleSynchronousWorld(t)
		w.mirror.isRecordBlocked, w.mirror.areTilesBlocked = true, true
		w.runFor(unrecordedDuration)
		restoreCluster := w.backUpCluster()
		w.expectReceipts(3)
		restoreCluster(w.hosts...)
		startHosts(w.hosts...)
		w.expectRecovery()
	}
}

func TestCopyBesideASynchronousOriginalSharesItsHistory(t *testing.T) {
	t.Parallel()
	original := startIdleSynchronousWorld(t)
	original.mirror.isRecordBlocked, original.mirror.areTilesBlocked = true, true
	copied := original.startBlockLevelCopy(t)
	copied.nodes, copied.checker.isBucketIntact = original.nodes, false
	copied.proposeMirrorMode(true)
	copied.restartAllHosts()
	// The two worlds take turns, and hand over the checker.
	active, next := original, copied
	for range 6 {
		active.expectReceipts(3)
		active.runFor(time.Second)
		next.checker = active.checker
		next.checker.world, next.checker.allowsStaleReads = next, true
		next.pause(active.elapsed-next.elapsed, next.hosts...)
		next.runFor(active.elapsed - next.elapsed)
		active, next = next, active
	}
	require.NoError(t, copied.violation)
}

func TestSynchronousWritesResumeWithoutUnverifiableParty(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*world){
		"absent member": func(w *world) {
			w.restartAllHosts()
			w.hosts[2].crash()
		},
		"lagging tiles": func(w *world) {
			w.mirror.areTilesBlocked = true
			w.runLoad(20 * time.Second)
			w.restartAllHosts()
		},
		"suspension": (*world).pauseAllHosts,
		"silent witness": func(w *world) {
			w.evidenceError = errTimeout
			w.restartAllHosts()
		},
		"second failure after the first member's return": func(w *world) {
			w.hosts[2].crash()
			w.runFor(30 * time.Second)
			w.hosts[1].crash()
			w.hosts[2].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startIdleSynchronousWorld(t)
			injectFault(w)
			w.expect(w.obtainReceipts(1, 30*time.Second), "a receipt")
		})
	}
}
