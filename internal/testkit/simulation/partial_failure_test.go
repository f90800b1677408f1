package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startWorldWithRoles gives the sequencer and storage roles only to the hosts whose names the strings contain.
func startWorldWithRoles(t *testing.T, nodeCount int, sequencers, storageNodes string) *world {
	w := newWorld(1, nodeCount, 3)
	closeAfterTest(t, w)
	for i, node := range w.nodes {
		w.nodes[i].Roles = nil
		if slices.Contains([]byte(sequencers), node.Name[0]) {
			w.nodes[i].Roles = append(w.nodes[i].Roles, topology.RoleSequencer)
		}
		if slices.Contains([]byte(storageNodes), node.Name[0]) {
			w.nodes[i].Roles = append(w.nodes[i].Roles, topology.RoleStorage)
		}
	}
	w.createShard()
	w.expectReceipts(3)
	w.runFor(3 * time.Second)
	return w
}

func closeAfterTest(t *testing.T, w *world) {
	t.Cleanup(func() {
		if w.close(); w.violation != nil {
			t.Error(w.violation)
		}
	})
}

func (w *world) expectWriteSetWithin(timeout time.Duration, members ...topology.NodeName) {
	w.expect(w.repeatUntil(timeout, func() bool { return slices.Equal(w.getLockRecord().Head.Membership.Members(), members) }, func() {}),
		fmt.Sprintf("the write set %v within %v", members, timeout))
}

func (w *world) expectSuccessorWithin(timeout time.Duration, previous *host) {
	isReplaced := func() bool { return w.findSequencer() != nil && w.findSequencer() != previous }
	w.expect(w.runUntil(timeout, isReplaced), fmt.Sprintf("a successor of %s within %v", previous.name, timeout))
}

func isWrite(m message) bool { return m.getAppend() != nil || m.request.GetFence() != nil }

func TestSequencerWhoseLargePacketsAreLostIsReplaced(t *testing.T) {
	t.Parallel()
	const jumboFrameBytes = 9000
	w, a, _, _ := startSchedule(t, 3)
	w.holdMessages(func(m message) bool {
		isLarge := len(getPayload(m.request)) > 0 || proto.Size(m.request) >= jumboFrameBytes
		return isLarge && (m.from == a) != (m.to == a)
	})
	a.submitNew()
	w.expectSuccessorWithin(1500*time.Millisecond, a)
	for range 40 {
		w.expect(w.obtainReceipts(1, 1500*time.Millisecond), "a receipt within 1.5 s")
		w.runFor(time.Second)
	}
	w.expectRecovery()
}

func TestTakeoverAbandonsATailWhoseLargePacketsAreLost(t *testing.T) {
	t.Parallel()
	const jumboFrameBytes = 9000
	w, a, _, _ := startSchedule(t, 3)
	held := w.holdMessages(func(m message) bool {
		isLarge := len(getPayload(m.request)) > 0 || proto.Size(m.request) >= jumboFrameBytes || m.request.GetReadTail() != nil
		return isLarge && (m.from == a) != (m.to == a)
	})
	a.submitNew()
	faultTime := w.now()
	w.expectSuccessorWithin(2500*time.Millisecond, a)
	gap := w.now().Sub(faultTime)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, gap, 1500*time.Millisecond) })
	w.expect(slices.ContainsFunc(*held, func(m message) bool { return m.to == a && m.request.GetReadTail() != nil }), "a read of the tail that only A holds")
	w.expectReceipts(3)
	w.expectRecovery()
}

func TestStallOfAllDisksChangesNoRole(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 4)
	epoch, held := a.getStatus().Epoch, w.holdMessages(isWrite)
	a.submitNew()
	w.runFor(25 * time.Second)
	w.expect(w.getLockRecord().Epoch == epoch, "no takeover")
	w.releaseMessages(held)
	w.expectReceipts(3)
	w.runFor(5 * time.Second)
	w.expect(w.findSequencer() == a && slices.Equal(a.getStatus().Head.Membership.Members(), protocol.WriteSet{"A", "B", "C"}), "the same sequencer and write set")
}

func TestSequencerThatAcceptsNoConnectionsIsReplacedWithAnyRoles(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][2]string{
		"all roles": {"ABC", "ABC"}, "outside the write set": {"ABC", "BCD"}, "two sequencers": {"AB", "ABC"}, "two dedicated sequencers": {"AB", "CDE"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorldWithRoles(t, 5, roles[0], roles[1])
			w.hosts[0].refusesConnections = true
			w.expectSuccessorWithin(1500*time.Millisecond, w.hosts[0])
			w.expect(!w.runUntil(30*time.Second, func() bool {
				return w.hosts[0].getStatus().Epoch.Counter > 1 && w.hosts[0].getStatus().Epoch.Owner == "A"
			}), "no further epoch of A")
		})
	}
}

func TestTwoSequencersWithBrokenLinkRarelyReplaceEachOther(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 5, "AB", "CDE")
	w.setPartition(true, w.hosts[0], w.hosts[1])
	w.runFor(time.Minute)
	count := len(w.takeoverTimes[machine.CauseMissingHeartbeat])
	w.expect(count <= 3, fmt.Sprintf("at most 3 takeovers in a minute, but there were %d", count))
}

func TestMemberThatAcceptsNoConnectionsLeavesWriteSet(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sequencers, storageNodes string
		timeout                  time.Duration
		expected                 protocol.WriteSet
	}{
		"spare":         {"ABCD", "ABCD", 14 * time.Second, protocol.WriteSet{"A", "B", "D"}},
		"no spare":      {"ABC", "ABC", 14 * time.Second, protocol.WriteSet{"A", "B"}},
		"one sequencer": {"A", "ABCD", 24 * time.Second, protocol.WriteSet{"A", "B", "D"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorldWithRoles(t, 4, test.sequencers, test.storageNodes)
			w.hosts[2].refusesConnections = true
			w.expectWriteSetWithin(test.timeout, test.expected...)
			w.expectNoHandover(30 * time.Second)
			w.expectWriteSetWithin(time.Millisecond, test.expected...)
		})
	}
}

func TestMemberWithStalledDiskIsReplacedBySlowSpare(t *testing.T) {
	t.Parallel()
	w, _, _, c := startSchedule(t, 4)
	w.network.intercept = func(m message) bool {
		if m.to == w.hosts[3] && isWrite(m) {
			w.schedule(60*time.Millisecond, m.deliver)
		}
		return isWrite(m) && (m.to == c || m.to == w.hosts[3])
	}
	w.expectWriteSetWithin(15*time.Second, "A", "B", "D")
}

func TestWriteSetShrinksWithoutMemberWithStalledDisk(t *testing.T) {
	t.Parallel()
	w, _, b, c := startSchedule(t, 3)
	held := w.holdMessages(func(m message) bool { return m.to == c && isWrite(m) })
	w.expectWriteSetWithin(15*time.Second, "A", "B")
	w.runFor(time.Second)
	b.restart()
	w.expect(w.obtainReceipts(1, 2*time.Second), "a receipt after the restart of B")
	w.releaseMessages(held)
	w.expectWriteSetWithin(35*time.Second, "A", "B", "C")
}

func TestStoppingSequencerSkipsFailedStandbyOutsideWriteSet(t *testing.T) {
	t.Parallel()
	w := startWorldWithRoles(t, 6, "ABC", "DEF")
	w.hosts[1].crash()
	w.runFor(3 * time.Second)
	w.hosts[0].process.machine.Resign()
	w.expectSuccessorWithin(200*time.Millisecond, w.hosts[0])
}

func TestRestartedMemberGetsReceiptsBeforeRenewal(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 5)
	a, caller := w.hosts[0], w.hosts[1]
	w.hosts[4].crash() // The renewal then waits for further members.
	caller.restart()
	w.runFor(120 * time.Millisecond)
	receiptCount := w.checker.receiptCount
	a.submitFrom(caller, 1000, 0)
	w.expect(w.runUntil(100*time.Millisecond, func() bool { return w.checker.receiptCount > receiptCount }), "a receipt")
}

func TestSequencerWithGrowingPausesIsReplaced(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	for pause := 200 * time.Millisecond; pause <= 650*time.Millisecond; pause += 25 * time.Millisecond {
		w.pause(pause, a)
		w.runFor(pause + 40*time.Millisecond)
	}
	w.expect(w.getLockRecord().Epoch.Owner != a.name, "another sequencer")
}

func TestSuspicionOfReturningNodeReplacesNoSequencer(t *testing.T) {
	t.Parallel()
	for phase := range 10 {
		w, a, b, c := startSchedule(t, 3)
		w.setPartition(true, c, a, b)
		c.setState(topology.StateDown)
		w.runFor(13*time.Second + time.Duration(phase)*100*time.Millisecond)
		// Its polls arrive before their responses do.
		w.network.isBlocked[[2]*host{c, a}], w.network.isBlocked[[2]*host{c, b}] = false, false
		w.runFor(2 * time.Second)
		w.expect(w.getLockRecord().Epoch.Owner == a.name, "no takeover")
	}
}
