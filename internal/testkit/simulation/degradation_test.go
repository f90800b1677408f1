package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

func TestBrokenLinkDoesNotShrinkWriteSet(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	w.setPartition(true, a, c)
	w.runFor(time.Minute)
	w.expect(w.findSequencer() == b, "a handover to the node that reaches all members")
	a.crash()
	w.expect(w.obtainReceipts(1, 2*time.Second), "a receipt from B and C")
}

func TestMemberWithStalledDiskIsReplaced(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 4)
	w.holdMessages(func(m message) bool {
		return m.to == c && (m.getAppend() != nil || m.request.GetFence() != nil)
	})
	w.runFor(5 * time.Second)
	w.expect(!c.getReplica().IsFollowing(), "C not to count as following")
	w.runFor(10 * time.Second)
	w.expect(slices.Equal(a.getStatus().Head.Membership.Members(), protocol.WriteSet{"A", "B", "D"}), "D to replace C")
}

func TestSequencerWithCorruptBatchStartsNewEpoch(t *testing.T) {
	t.Parallel()
	w, _, _, _ := startSchedule(t, 3)
	w.network.intercept = func(m message) bool {
		if entries := getPayload(m.request); len(entries) > 0 {
			entries[20] ^= 1 // The request aliases the sequencer's batch.
			w.network.intercept = nil
		}
		return false
	}
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
}

func TestCreateRefusesWhileWriteSetMayBeSilent(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 6)
	w.lock.value = nil
	for _, h := range []*host{a, b, c} {
		h.crash()
	}
	creator := w.hosts[3]
	creator.restart()
	w.runFor(time.Second)
	err := w.runCommand(func(done func(error)) { creator.process.machine.Create(shardName, done) })
	w.expect(err != nil && strings.Contains(err.Error(), "`tilelog node remove`"), "create to refuse, and to name the next command")
	w.expectNoSignature()
}

func TestSequencerThatAcceptsNoConnectionsIsReplaced(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.holdMessages(func(m message) bool { return m.to == a && m.from != a })
	w.runFor(3 * time.Second)
	w.expect(w.findSequencer() != a && w.findSequencer() != nil, "another sequencer")
}

func TestReturnOfDownMemberCausesNoHandover(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	sequencer, member := w.hosts[0], w.hosts[4]
	member.crash()
	w.runFor(30 * time.Second)
	// The table lists the member as up before the sequencer has reconnected.
	w.setPartition(true, sequencer, member)
	member.restart()
	w.runFor(500 * time.Millisecond)
	w.setPartition(false, sequencer, member)
	w.runFor(3 * time.Second)
	w.expect(w.findSequencer() == sequencer, "the same sequencer")
	w.expect(member.getReplica().IsFollowing(), "the member to follow the log")
}

func TestCreateProceedsWhileOneHostIsSilent(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 5, 3)
	defer w.close()
	w.nodes[4].Host = w.nodes[3].Host
	w.hosts[3].crash()
	w.hosts[4].crash()
	if w.createShard(); w.violation != nil {
		t.Error(w.violation)
	}
}
