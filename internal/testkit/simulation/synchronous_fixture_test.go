package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startSynchronousSchedule returns an idle synchronous shard, whose members hold the same head. a is the sequencer.
func startSynchronousSchedule(t *testing.T) (w *world, a, b, c *host) {
	w = startSynchronousWorld(t, 3, 3)
	w.runFor(2 * time.Second)
	return w, w.hosts[0], w.hosts[1], w.hosts[2]
}

// startShardBeforeEntry returns an asynchronous shard that could enter the mode. Its members are the first three hosts.
func startShardBeforeEntry(t *testing.T, nodeCount int) *world {
	w := newWorld(1, nodeCount, 3)
	closeAfterTest(t, w)
	for index := 3; index < nodeCount; index++ {
		w.nodes[index].Roles = w.nodes[index].Roles[:1]
	}
	w.configureSynchronousMirror()
	w.proposeMirrorMode(false)
	w.createShard()
	w.expectReceipts(3)
	w.runFor(2 * time.Second)
	return w
}

// changeMode returns once a head of the proposed mode has been signed.
func (w *world) changeMode(mode protocol.MirrorMode) {
	w.proposeMirrorMode(mode == protocol.Synchronous)
	w.expectMode(mode)
	w.expectReceipts(1)
}

// backUpCluster returns a function that stops every host, and restores the lock and the disks of hosts.
func (w *world) backUpCluster() (restore func(hosts ...*host)) {
	o := &operator{world: w}
	o.takeBackup()
	return func(hosts ...*host) {
		w.close()
		w.network, w.lock.value = network{isBlocked: map[[2]*host]bool{}}, o.backups[0].record
		for _, h := range hosts {
			h.restoreDisk(o.backups[0].disks[h])
		}
	}
}

// backUpBucket returns a function that restores the ring and the generation record, and leaves no evidence in them.
func (w *world) backUpBucket() (restore func()) {
	taken := w.takeBucketBackup()
	return func() {
		w.restoreRing(taken.ring)
		w.mirror.MirrorEvidence = taken.evidence
	}
}

// uploadRingAgain gives an intact ring the modification times of a restored one.
func (w *world) uploadRingAgain() {
	w.runFor(2 * time.Minute)
	bucket := w.getRingBucket(shardName)
	for slot, object := range bucket.TakeSnapshot() {
		bucket.Overwrite(slot, object.Content)
	}
}

func startHosts(hosts ...*host) {
	for _, h := range hosts {
		h.start()
	}
}

// signOneEntry adds one head, so that no head's CommittedSize shows its commit.
func (w *world) signOneEntry() {
	receiptCount := w.checker.receiptCount
	w.expect(w.runUntil(30*time.Second, func() bool { return w.findSequencer() != nil }), "a sequencer")
	if sequencer := w.findSequencer(); sequencer != nil {
		sequencer.submitNew()
	}
	w.expect(w.runUntil(time.Second, func() bool { return w.checker.receiptCount > receiptCount }), "a receipt")
	w.runFor(20 * time.Millisecond)
}

// expectNoSignatureAfterColdStart outlasts the wait for absent members.
func (w *world) expectNoSignatureAfterColdStart() {
	for range 4 {
		w.expectNoSignature()
	}
}

// holdPuts withholds every PUT from now on, and returns a function that executes those.
func (w *world) holdPuts() (release func()) {
	var held []func()
	w.getRingNetwork().InterceptPut = func(_ int, execute func()) { held = append(held, execute) }
	return func() {
		w.getRingNetwork().InterceptPut = nil
		for _, execute := range held {
			execute()
		}
	}
}

// runUntilAccepted returns once each of hosts has fsynced a head that matches.
func (w *world) runUntilAccepted(matches func(protocol.Head) bool, hosts ...*host) {
	w.expect(w.runUntil(30*time.Second, func() bool {
		return !slices.ContainsFunc(hosts, func(h *host) bool { return !matches(h.getReplica().Head()) })
	}), "an accepted head")
}

// holdPutsFromMode is holdPuts, from the first append of a head in mode.
func (w *world) holdPutsFromMode(mode protocol.MirrorMode) (release func()) {
	w.network.onResponse = func(m message, _ *protocolpb.Response) {
		if release == nil && m.getAppend() != nil && m.to.getReplica().Head().Mirror.Mode == mode {
			release = w.holdPuts()
		}
	}
	w.expect(w.runUntil(30*time.Second, func() bool { return release != nil }), "a head in the mode "+mode.String())
	w.network.onResponse = nil
	w.runFor(50 * time.Millisecond)
	return release
}

func hasMode(mode protocol.MirrorMode) func(protocol.Head) bool {
	return func(head protocol.Head) bool { return head.Mirror.Mode == mode }
}

func (h *host) startDetachment() { h.process.machine.DetachMirror(shardName, func(error) {}) }

func (h *host) expectDetachment() {
	err := h.world.runCommand(func(done func(error)) { h.process.machine.DetachMirror(shardName, done) })
	h.world.expect(err == nil, fmt.Sprint("a detachment, not ", err))
	h.world.runFor(100 * time.Millisecond)
}

func (w *world) expectNoHalt() {
	w.expect(!w.hasReason(verdict.ReasonFork) && w.getLockRecord().ForkReason == "", "no halt")
}

// restoreWithMemory returns every machine and the lock as start has left them, with the bucket and the history as after
// continueOriginal. A seed replays identically, so a second run of start is such a snapshot. No clock shows the restore.
func restoreWithMemory(t *testing.T, start func(*testing.T) *world, continueOriginal func(*world)) *world {
	restored, original := start(t), start(t)
	require.Equal(t, original.lock.value, restored.lock.value)
	continueOriginal(original)
	restored.adoptHistory(original)
	return restored
}

// adoptHistory gives w the bucket and the checker of original, which must not run again.
func (w *world) adoptHistory(original *world) {
	w.checker, w.violation = original.checker, original.violation
	w.checker.world, w.checker.allowsStaleReads = w, true
	w.checker.serialCount += 1000
	w.getRingBucket(shardName).RestoreVolume(original.getRingBucket(shardName).TakeSnapshot())
	w.mirror.MirrorEvidence, w.mirror.tileSize = original.mirror.MirrorEvidence, original.mirror.tileSize
}

func startIdleSynchronousWorld(t *testing.T) *world {
	w, _, _, _ := startSynchronousSchedule(t)
	return w
}

// publishCheckpoint gives h a checkpoint, as a reader's write-back does.
func (w *world) publishCheckpoint(h *host, head ct.TreeHead) {
	writeBack := &protocolpb.Request_WriteBackNote{WriteBackNote: testutil.Must(getSigner().SignCheckpoint(head)).Note}
	testutil.Must(h.process.replicas.Handle(&protocolpb.Request{Shard: string(shardName), Operation: writeBack}))
}
