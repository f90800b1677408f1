package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// These are the schedules of the known issues of the asynchronous mode. See open_bugs_test.go.

// enterSynchronousMode gives a running shard a mirror, and waits for it.
func (w *world) enterSynchronousMode() {
	w.mirror = &mirror{}
	for i := range w.nodes {
		w.nodes[i].ProtocolVersion = topology.ProtocolVersion
	}
	w.proposeMirrorMode(true)
	w.restartAllHosts()
	w.expectMode(protocol.Synchronous)
	w.expectReceipts(3)
}

func TestSynchronousShardSurvivesAbsentAndRolledBackMembers(t *testing.T) {
	t.Parallel()
	for _, runsRecover := range []bool{false, true} {
		w := startSynchronousWorld(t, 3, 3)
		a, b, c := w.hosts[0], w.hosts[1], w.hosts[2]
		c.crash()
		snapshot, record := b.snapshotDisk(), w.lock.value
		w.expectReceipts(3)
		a.crash()
		b.rollBack(snapshot)
		c.start()
		w.lock.value = record
		if w.runFor(time.Second); runsRecover {
			startRecovery(b, func(error) {})
		}
		w.checker.checkProgress()
	}
}

// The standby that has seen the lost commits answers too late, and the generation record shows nothing.
func TestSynchronousShardSurvivesARollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	o := &operator{world: startWorldWithRoles(t, 4, "ABCD", "ABC")}
	o.enterSynchronousMode()
	o.hosts[3].statusDelay, o.mirror.isRecordBlocked, o.mirror.areTilesBlocked = 3*time.Second, true, true
	o.takeBackup()
	o.expectReceipts(3)
	o.restoreLock(o.backups[0])
	for _, h := range o.hosts[:3] {
		h.rollBack(o.backups[0].disks[h])
	}
	o.checker.checkProgress()
}

func TestFormerSmallerWriteSetOfASynchronousShardWaitsForItsSuccessor(t *testing.T) {
	t.Parallel()
	o := &operator{world: startSynchronousWorld(t, 6, 3)}
	o.takeBackup()
	o.hosts[2].crash()
	configureHosts(protocol.Settings{Revision: 5, WriteSetSize: 5, WaitsForMirror: true}, o.hosts...)
	o.expectWriteSet("A", "B", "D", "E", "F")
	o.expectReceipts(3)
	o.cutAllPower()
	o.restoreLock(o.backups[0])
	configureHosts(protocol.Settings{WriteSetSize: 3, WaitsForMirror: true}, o.hosts[:3]...)
	for _, h := range o.hosts[:3] {
		h.rollBack(o.backups[0].disks[h])
	}
	o.expectNoSignature()
	o.hosts[3].start()
	o.checker.checkProgress()
}

// The original keeps its memory, and nothing but the ring tells it of the copy. A restore with memory is the same.
func TestSynchronousShardAndItsCopySignOneTree(t *testing.T) {
	t.Parallel()
	original := startSynchronousWorld(t, 3, 3)
	original.mirror.isRecordBlocked, original.mirror.areTilesBlocked = true, true
	copied := original.startBlockLevelCopy(t)
	copied.checker.entries, copied.checker.roots, copied.checker.frontier = original.checker.entries, original.checker.roots, original.checker.frontier
	copied.proposeMirrorMode(true)
	copied.expectReceipts(3)
	require.NoError(t, copied.violation)

	original.checker.entries, original.checker.roots, original.checker.frontier = copied.checker.entries, copied.checker.roots, copied.checker.frontier
	original.runFor(copied.elapsed - original.elapsed)
	original.checker.checkProgress()
	require.Greater(t, original.checker.lastSigned.Size, copied.checker.lastSigned.Size)
}

func TestOneOfTwoSequencerNodesResumesASynchronousShard(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	w.enterSynchronousMode()
	w.restartAllHosts()
	w.hosts[1].crash()
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

func TestSynchronousShardResumesWithoutAnyOneOfThreeMembers(t *testing.T) {
	t.Parallel()
	w := startSynchronousWorld(t, 3, 3)
	w.hosts[2].crash()
	w.runFor(time.Minute) // An asynchronous shard would shrink to a pair.
	w.expectReceipts(3)
	w.hosts[1].crash()
	w.hosts[2].start()
	w.expect(w.obtainReceipts(1, 30*time.Second), "a receipt")
}
