package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	w.mirror = &mirror{}
	for i := range w.nodes {
		w.nodes[i].ProtocolVersion = topology.ProtocolVersion
	}
	w.proposeMirrorMode(true)
	w.restartAllHosts()
	w.createShard()
	w.expectMode(protocol.Synchronous)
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
	bucket.RestoreVolume(snapshot)
	w.restartAllHosts()
	w.expectReceipts(5)
	bucket.RestoreVolume(nil)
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
