package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func (w *world) getLockRecord() protocol.LockRecord {
	return testutil.Must(protocol.ParseLockRecord(w.lock.value))
}

func (w *world) expectWriteSet(members ...topology.NodeName) {
	w.expect(w.repeatUntil(time.Minute, func() bool {
		membership := w.getLockRecord().Head.Membership
		return membership.Next == nil && slices.Equal(membership.Current, members)
	}, func() {}), "another write set")
}

func TestRecoverGivesPairNoSuccessorWithoutBothMembers(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	w.expectWriteSet("A", "B")
	w.expectReceipts(1)
	b.crash()
	c.start()
	w.expectNoSignature()
	w.expect(errors.Is(a.runRecover(nil), machine.ErrHalted), "recover to refuse")
	w.expectNoSignature()
	b.rollBack(vfs.NewCrashableMem())
	w.expectRecovery()
}

// Earlier releases' recover stored such a write set.
func TestStoredWriteSetOfOneMemberGrows(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	b.crash()
	c.crash()
	head := a.getReplica().Head()
	head.Membership, head.AcceptedTimestamps, head.Timestamp = protocol.Membership{Current: protocol.WriteSet{"A"}}, nil, head.Timestamp+1
	head = head.Authenticate(getSigner())
	operation := &protocolpb.Request_Append{Append: &protocolpb.Append{Epoch: head.Epoch.Encode(), Chunk: &protocolpb.Chunk{Start: uint64(head.Size)}, Head: head.Encoded}}
	bootID := testutil.Must(a.process.replicas.Handle(&protocolpb.Request{Shard: string(shardName), Operation: &protocolpb.Request_Query{}})).BootId
	testutil.Must(a.process.replicas.Handle(&protocolpb.Request{Shard: string(shardName), BootId: bootID, Operation: operation}))
	w.lock.value = protocol.NewLockRecord(getSigner(), head.Epoch, head).Encoded
	a.restart()
	w.expect(!w.obtainReceipts(1, 5*time.Second) && a.getStatus().IsServing, "a sequencer, but no receipt for a single copy")
	c.start()
	w.expectRecovery()
}

func TestRestoredFormerMembersKnowOfTheSuccessor(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 5)
	w.watchesReadiness = true
	o := &operator{world: w}
	o.takeBackup()
	w.nodes[0].Draining, w.nodes[1].Draining = true, true
	w.expectWriteSet("C", "D", "E")
	w.runFor(time.Second)
	for _, h := range []*host{a, b} {
		h.rollBack(o.backups[0].disks[h])
		w.expect(w.runUntil(5*time.Second, func() bool { return h.process.isReady }), "a ready former member")
	}
	w.expectReceipts(3)
	o.cutAllPower()
	w.lock.value = o.backups[0].record
	c.rollBack(o.backups[0].disks[c])
	a.start()
	b.start()
	w.expectNoSignature()
	w.restartAllHosts()
	w.expectRecovery()
}

func TestEmptyMemberIsNotReadyWhileTheLockHasNoRecord(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.watchesReadiness, w.lock.value = true, nil
	a.rollBack(vfs.NewCrashableMem())
	w.expect(!w.runUntil(5*time.Second, func() bool { return a.process.isReady }), "an empty member that is not ready")
}

func TestMemberThatMissedTheFirstHeadIsNotStale(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, 3)
	defer w.close()
	a, c := w.hosts[0], w.hosts[2]
	w.holdMessages(func(m message) bool { return m.to == c && m.getAppend() != nil })
	w.createShard()
	w.expectReceipts(3)
	a.rollBack(vfs.NewCrashableMem())
	if w.expectRecovery(); w.violation != nil {
		t.Error(w.violation)
	}
}

// D is restored as it catches up, and is ready outside the write set. It then joins without a further head.
func TestNodeThatWasReadyBeforeJoiningIsNotStale(t *testing.T) {
	t.Parallel()
	for variant, restoreDisk := range map[string]func(d *host, earlier *vfs.MemFS){
		"empty":       func(d *host, _ *vfs.MemFS) { d.restoreDisk(vfs.NewCrashableMem()) },
		"rolled back": (*host).restoreDisk,
		"file copy":   func(d *host, _ *vfs.MemFS) { d.restoreDisk(d.disk); d.wasCopied = true },
	} {
		t.Run(variant, func(t *testing.T) {
			w, _, b, _ := startSchedule(t, 4)
			w.watchesReadiness, w.nodes[2].Draining = true, true
			d := w.hosts[3]
			held := w.holdMessages(func(m message) bool {
				head := testutil.Must(protocol.ParseHead(m.getAppend().GetHead()))
				return head.Membership.Next != nil && m.to != d || m.getAppend() != nil && m.to == d && d.process.isReady
			})
			w.expect(w.runUntil(time.Minute, func() bool { return d.getReplica().Head().Exists() }), "a head on D")
			earlier := d.snapshotDisk()
			w.expect(w.runUntil(time.Minute, func() bool { return d.getReplica().Head().Membership.Next != nil }), "a joint head on D")
			w.runFor(5 * time.Millisecond)
			restoreDisk(d, earlier)
			d.start()
			w.expectReady(d)
			w.releaseMessages(held)
			w.holdMessages(func(m message) bool { return m.to == d && m.getAppend() != nil })
			w.expectWriteSet("A", "B", "D")
			b.restoreDisk(vfs.NewCrashableMem())
			w.restartAllHosts()
			w.expectRecovery()
		})
	}
}

// C would have only the promise of the cutover's epoch, which proves nothing once the lock returns to that record.
func TestImportSignsNothingWhileOneMemberLacksItsFirstHead(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	signed := s.checker.lastSigned
	s.holdMessages(func(m message) bool { return m.to == s.hosts[2] && len(m.getAppend().GetHead()) > 0 })
	s.expect(s.runCutover(s.hosts[0]) != nil, "the cutover to fail")
	s.runFor(10 * time.Second)
	s.expect(s.checker.lastSigned == signed, "no signature by a standby either")
	s.expectRecovery()
	s.requireNoViolation(t, 0)
}

// B acknowledges the first head and is emptied. No member then has a head, so B is ready.
func TestImportCountsNoAcknowledgementOfEmptiedMember(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	b, signed := s.hosts[1], s.checker.lastSigned
	held := s.holdMessages(func(m message) bool { return m.to != b && len(m.getAppend().GetHead()) > 0 })
	s.startCutover(s.hosts[0], func(error) {})
	s.expect(s.runUntil(time.Minute, func() bool { return b.getReplica().Head().Exists() }), "the first head on B")
	s.runFor(10 * time.Millisecond)
	s.watchesReadiness = true
	b.rollBack(vfs.NewCrashableMem())
	s.expectReady(b)
	s.releaseMessages(held)
	s.expect(s.runUntil(time.Minute, func() bool { return s.checker.lastSigned != signed }), "a signature")
	s.expect(b.getReplica().Head().Exists(), "a head on B before the first signature")
	s.expectRecovery()
	s.requireNoViolation(t, 0)
}

// The last batches that name both sets are never published to B, which the pair needs.
func TestSuccessorPublishesJointBatchesWithoutTheFormerMajority(t *testing.T) {
	t.Parallel()
	w, a, b, c := startSchedule(t, 3)
	c.crash()
	w.expectWriteSet("A", "B")
	c.start()
	w.expect(w.runUntil(time.Minute, func() bool { return a.getReplica().Head().Membership.Next != nil }), "a joint head")
	jointTimestamp := a.getReplica().Head().Timestamp
	held := w.holdMessages(func(m message) bool { return m.to == b && m.request.GetPublish() != nil })
	w.expect(w.runUntil(time.Second, func() bool { return a.getReplica().Checkpoint().Timestamp >= jointTimestamp }), "a joint checkpoint")
	w.runFor(20 * time.Millisecond)
	firstPublication := (*held)[len(*held)-1]
	a.submitNew()
	w.runFor(20 * time.Millisecond)
	firstPublication.deliver()
	w.runFor(20 * time.Millisecond)
	a.submitNew()
	w.expectWriteSet("A", "B", "C")
	b.crash()
	w.expect(w.obtainReceipts(1, time.Second), "a receipt from A and C")
}
