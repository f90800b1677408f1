package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// restoreFormerSmallerWriteSet raises write_set_size to 5 while C is down, and obtains receipts. It
// then stops every host, and restores the lock and the disks of A and B.
func restoreFormerSmallerWriteSet(t *testing.T) *world {
	w, a, b, c := startSchedule(t, 6)
	o := &operator{world: w}
	o.takeBackup()
	c.crash()
	configureHosts(protocol.Settings{Revision: 2, WriteSetSize: 5}, w.hosts...)
	w.expectWriteSet("A", "B", "D", "E", "F")
	w.expectReceipts(3)
	o.cutAllPower()
	o.restoreLock(o.backups[0])
	a.restoreDisk(o.backups[0].disks[a])
	b.restoreDisk(o.backups[0].disks[b])
	require.NoError(t, w.violation)
	return w
}

func TestFormerSmallerWriteSetWaitsForOtherStorageNodes(t *testing.T) {
	t.Parallel()
	w := restoreFormerSmallerWriteSet(t)
	for _, h := range w.hosts[:3] {
		h.start()
	}
	w.runFor(15 * time.Second)
	w.expectNoSignature()
	w.expect(strings.Contains(w.hosts[0].getStatus().Problem, "write_set_size"), "the reason in the status")
	w.restartAllHosts()
	w.expectRecovery()
}

func TestFormerSmallerWriteSetWithRestoredFilesFindsItsSuccessor(t *testing.T) {
	t.Parallel()
	w := restoreFormerSmallerWriteSet(t)
	configureHosts(protocol.Settings{WriteSetSize: 3}, w.hosts[:2]...)
	w.restartAllHosts()
	w.expectRecovery()
}

func TestOneNewerFileKeepsFormerSmallerWriteSetWaiting(t *testing.T) {
	t.Parallel()
	w := restoreFormerSmallerWriteSet(t)
	configureHosts(protocol.Settings{WriteSetSize: 3}, w.hosts[:2]...)
	for _, h := range w.hosts[:3] {
		h.start()
	}
	w.runFor(15 * time.Second)
	w.expectNoSignature()
	w.expect(strings.Contains(w.hosts[0].getStatus().Problem, "write_set_size"), "the reason in the status")
	w.restartAllHosts()
	w.expectRecovery()
}

func TestOneFileWithLargerSizeDelaysNoColdStartOfAllNodes(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	configureHosts(protocol.Settings{Revision: 2, WriteSetSize: 5}, a)
	w.restartAllHosts()
	w.expectReceipts(3)
}

// C has missed the rollout, so the three hosts are exactly as after a power cut before it.
func TestFormerSmallerWriteSetWithRestoredFilesStartsAlone(t *testing.T) {
	t.Parallel()
	w := restoreFormerSmallerWriteSet(t)
	configureHosts(protocol.Settings{WriteSetSize: 3}, w.hosts[:3]...)
	for _, h := range w.hosts[:3] {
		h.start()
	}
	w.expectNoSignature()
	violation := w.violation
	w.violation = nil
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, violation) })
}

// Polls have shown the successor, but the former set answers the fence first.
func TestFormerSmallerWriteSetWaitsForSlowFenceOfItsSuccessor(t *testing.T) {
	t.Parallel()
	w := restoreFormerSmallerWriteSet(t)
	held := w.holdMessages(func(m message) bool { return m.request.GetFence() != nil && m.to.name > "C" })
	// C is a member of the set that these files select, so it is fenced too.
	w.nodes[5].Draining = true
	w.restartAllHosts()
	w.expectNoSignature()
	w.expect(len(*held) > 0, "a fence of the successor")
	w.nodes[5].Draining = false
	w.expectRecovery()
}
