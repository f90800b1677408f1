package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer/machine"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestPinnedImportWaitsForMirror(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	defer s.close()
	s.imported.IsPinned, s.imported.SignedNote = true, testutil.Must(getSigner().SignCheckpoint(s.imported.Head)).Note
	s.mirror = &mirror{isDown: true}
	require.ErrorIs(t, s.runCutover(s.hosts[0]), errMirrorDown)
	s.mirror.isDown, s.mirror.Complete.Size = false, s.imported.Head.Size+1
	require.ErrorIs(t, s.runCutover(s.hosts[0]), machine.ErrInvalidImport)
	s.mirror.Complete.Size, s.evidenceError = s.imported.Head.Size, machine.ErrPartialEvidence
	require.NoError(t, s.runCutover(s.hosts[0]), "a silent witness must not block the import")
}

// interruptCutover crashes member after eventLimit events of a cutover, and reports whether that had ended.
func (s *importSource) interruptCutover(member *host, eventLimit int) (wasComplete bool) {
	isDone, eventCount := false, 0
	s.startCutover(s.hosts[0], func(error) { isDone = true })
	s.runUntil(time.Minute, func() bool {
		eventCount++
		return isDone || eventCount > eventLimit
	})
	wasComplete = isDone
	member.crash()
	s.runUntil(time.Minute, func() bool { return isDone })
	return wasComplete
}

// repeatCutover reports whether the cluster has signed the source's final tree.
func (s *importSource) repeatCutover(h *host) bool {
	for attempt := 0; attempt < 5 && s.checker.lastSigned.Size < s.imported.Head.Size; attempt++ {
		s.expect(!errors.Is(s.runCutover(h), machine.ErrInvalidImport), "a valid import")
		s.runFor(time.Second)
	}
	return s.checker.lastSigned.Size >= s.imported.Head.Size
}

func TestCutoverReplacesLostMember(t *testing.T) {
	t.Parallel()
	for step, wasComplete := 0, false; !wasComplete; step++ {
		s := startImport(uint64(step))
		a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
		wasComplete = s.interruptCutover(c, step)
		firstRecord := s.lock.value
		if !a.getReplica().Head().Exists() && !b.getReplica().Head().Exists() {
			s.expect(s.repeatCutover(a) && s.obtainReceipts(1, time.Minute), "receipts without C")
			// The abandoned write set must not sign, although only B then knows of its successor.
			s.lock.value = firstRecord
			s.hosts[3].crash()
			a.rollBack(vfs.NewCrashableMem())
			c.restart()
			s.expect(s.runCutover(c) != nil, "a refused second import")
			s.hosts[3].restart()
		} else {
			c.restart()
			s.expect(s.repeatCutover(a), "a checkpoint once C is back")
		}
		s.expectRecovery()
		s.requireNoViolation(t, step)
	}
}

func TestReplacedMemberCannotCommitItsImportedHead(t *testing.T) {
	t.Parallel()
	s := startImport(1)
	a, c := s.hosts[0], s.hosts[2]
	isCrashed := false
	s.holdMessages(func(m message) bool { return !isCrashed && m.to != c && len(m.getAppend().GetHead()) > 0 })
	s.startCutover(c, func(error) {})
	s.expect(s.runUntil(time.Minute, func() bool { return c.getReplica().Head().Exists() }), "the first head on C")
	s.runFor(10 * time.Millisecond)
	c.crash()
	firstRecord := s.lock.value
	isCrashed = true
	for _, h := range []*host{a, s.hosts[1], s.hosts[3]} {
		h.restart() // It forgets any poll of C.
	}
	s.expect(s.repeatCutover(a) && s.obtainReceipts(1, time.Minute), "receipts without C")
	s.lock.value = firstRecord
	s.hosts[3].crash()
	a.rollBack(vfs.NewCrashableMem())
	c.restart()
	c.startTakeover()
	s.runFor(20 * time.Second)
	s.hosts[3].restart()
	s.expectRecovery()
	s.requireNoViolation(t, 0)
}

// loseMemberAfterFirstHead crashes C once A has the first head, which C then never stores.
func (s *importSource) loseMemberAfterFirstHead() {
	a, c := s.hosts[0], s.hosts[2]
	isCrashed := false
	s.holdMessages(func(m message) bool { return !isCrashed && m.to == c && len(m.getAppend().GetHead()) > 0 })
	s.startCutover(a, func(error) {})
	s.expect(s.runUntil(time.Minute, func() bool { return a.getReplica().Head().Exists() }) && !c.getReplica().Head().Exists(), "the first head on A and not on C")
	c.crash()
	isCrashed = true
}

func TestCutoverSurvivesMemberLostAfterFirstHead(t *testing.T) {
	t.Parallel()
	for _, emptiedIndex := range []int{0, 1} {
		s := startImport(1)
		emptied, other, c, d := s.hosts[emptiedIndex], s.hosts[1-emptiedIndex], s.hosts[2], s.hosts[3]
		s.loseMemberAfterFirstHead()
		firstRecord := s.lock.value
		s.expect(s.obtainReceipts(1, time.Minute), "receipts without C")
		// The first write set must not import the tree again, although only one of its members has a head.
		s.lock.value = firstRecord
		d.crash()
		other.crash()
		emptied.rollBack(vfs.NewCrashableMem())
		c.restart()
		s.expect(s.runCutover(c) != nil, "a refused second import while two hosts are silent")
		other.restart()
		s.expect(s.runCutover(c) != nil, "a refused second import")
		d.restart()
		s.expectRecovery()
		s.requireNoViolation(t, emptiedIndex)
	}
}

// No message is held, so C has stored the first head with some seeds. The spare is chosen after 10 s.
func TestCutoverSurvivesMemberLostWhileStoringFirstHead(t *testing.T) {
	t.Parallel()
	hasHeadByAnySeed := false
	for seed := range uint64(6) {
		s := startImport(1 + seed)
		a, c := s.hosts[0], s.hosts[2]
		s.startCutover(a, func(error) {})
		s.expect(s.runUntil(time.Minute, func() bool { return a.getReplica().Head().Exists() }), "the first head on A")
		hasHeadByAnySeed = hasHeadByAnySeed || c.getReplica().Head().Exists()
		c.crash()
		s.repeatCutover(a)
		s.expect(s.obtainReceipts(1, 15*time.Second), "receipts without C")
		s.requireNoViolation(t, int(seed))
	}
	require.True(t, hasHeadByAnySeed)
}

func TestCutoverWithoutSpareHostSurvivesLostMember(t *testing.T) {
	t.Parallel()
	s := reserveImport(newWorld(1, 3, 3))
	defer s.close()
	s.loseMemberAfterFirstHead()
	isSigned := s.repeatCutover(s.hosts[0]) || s.obtainReceipts(1, time.Minute)
	require.NoError(t, s.violation)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, isSigned) })
}

func TestSlowChunkDoesNotRestartStaging(t *testing.T) {
	t.Parallel()
	s, result := startImport(1), errors.New("no result")
	held := s.holdMessages(func(m message) bool {
		return m.to == s.hosts[2] && len(getPayload(m.request)) > 0
	})
	s.startCutover(s.hosts[0], func(err error) { result = err })
	s.runFor(10 * time.Second)
	s.releaseMessages(held)
	s.runFor(5 * time.Second)
	s.requireNoViolation(t, 0)
	require.NoError(t, result)
}
