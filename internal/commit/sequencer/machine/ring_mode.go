package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A shard changes its mirror mode by a renewal, under rules M1 to M3 of journal/mirror-commits.md.

// entryRetryInterval separates a node's attempts to enter the synchronous mode.
const entryRetryInterval = 10 * time.Second

var errAsynchronousSettings = errors.New("the settings ask for the asynchronous mode")

// modeEntry is a node's progress toward the synchronous mode.
type modeEntry struct {
	nextAttemptTime time.Time
	// search is the last one that has found all keys of the ring, or nil.
	search *entrySearch
}

// entrySearch is a search of the ring by the serving term of epoch. It has no hint, so it reads every key.
type entrySearch struct {
	epoch protocol.Epoch
	// followers has the boot IDs that were known before the search began.
	followers []*follower
	state     ring.State
}

// followsBootIDs reports whether a takeover of followers may use the search as its own (T1).
func (e *entrySearch) followsBootIDs(followers []*follower) bool {
	return !slices.ContainsFunc(followers, func(f *follower) bool {
		return !slices.ContainsFunc(e.followers, func(known *follower) bool { return known.name == f.name && known.bootID == f.bootID })
	})
}

// checkEntryAllowed returns nil if an asynchronous shard should become synchronous.
func (s *shard) checkEntryAllowed() error {
	switch outdated := topology.ListOutdatedNodes(s.env.Nodes()); {
	case !s.getSettings().WaitsForMirror || s.latestHead.IsPinned():
		return errAsynchronousSettings
	case s.mirror.Ring == nil || !s.machine.Settings[s.signer.Name].WaitsForMirror: // Its file may still name a former bucket.
		return fmt.Errorf("the file of node %s has no synchronous mirror", s.machine.Name)
	case len(outdated) > 0:
		return fmt.Errorf("the nodes %v run an earlier release", outdated)
	default:
		return nil
	}
}

func (s *shard) proposesSynchronous(member topology.NodeName) bool {
	report, _ := s.getReport(member)
	return report.ProposedSettings.WaitsForMirror
}

// prepareModeEntry runs at each tick. It creates and searches the ring's keys while commits continue.
func (s *shard) prepareModeEntry() {
	if !s.isServing() || s.term.head.Mirror.Mode != protocol.Asynchronous || !s.getSettings().WaitsForMirror || s.checkEntryAllowed() != nil {
		s.entry.search = nil
	} else if !s.env.Now().Before(s.entry.nextAttemptTime) {
		s.entry.nextAttemptTime = s.env.Now().Add(entryRetryInterval)
		s.term.searchRingForEntry(true)
	}
}

func (t *term) searchRingForEntry(mayCreateKeys bool) {
	followers := t.newRenewalFollowers()
	logFailure := func(err error) { t.logger.Warn("cannot enter the synchronous mode", "error", err) }
	t.findRing(func(state ring.State, err error) {
		switch {
		case err != nil:
			logFailure(err)
		case !state.HasMissingKeys || !mayCreateKeys:
			t.entry.search = &entrySearch{t.epoch, followers, state}
		default:
			t.mirror.CreateKeys(state, func(err error) {
				if err != nil {
					logFailure(t.recordRingError(err))
				} else if t.err == nil {
					t.searchRingForEntry(false)
				}
			})
		}
	})
}

// inheritEntrySearch spares the renewal that enters the mode its search. As after any slow search, the claim detects an outdated result.
func (t *takeover) inheritEntrySearch(search *entrySearch) {
	if search.followsBootIDs(t.replicator.followers) {
		t.awaitSearch, t.hasSearched = func() (ring.State, error) { return search.state, nil }, true
	}
}

// isLeavingDue waits for a ready write set, because stale disks matter again once the ring is closed.
func (s *shard) isLeavingDue(head protocol.Head) bool {
	return head.Settings.Exists() && !head.Settings.WaitsForMirror && !slices.ContainsFunc(head.Membership.Members(), func(member topology.NodeName) bool {
		return !slices.ContainsFunc(s.env.Nodes(), func(node topology.Node) bool { return node.Name == member && node.State == topology.StateReady })
	})
}

func (t *term) isEntryDue() bool {
	return t.head.Mirror.Mode == protocol.Asynchronous && t.entry.search != nil && t.entry.search.epoch == t.epoch && t.checkEntryAllowed() == nil
}

// isModeChangeDue reports whether the serving term needs a renewal for another mode.
func (t *term) isModeChangeDue() bool {
	return t.isEntryDue() || t.head.Mirror.Mode == protocol.Synchronous && t.isLeavingDue(t.published)
}

func (t *takeover) isRingOpen() bool { return t.ring.writer != nil && verdict.IsOpen(*t.ringState) }

// selectFirstMode returns the mode of the head that follows t.adopted. An asynchronous shard closes an open ring, also
// before it enters the mode again: only a new generation stops a copy from its asynchronous time.
func (t *takeover) selectFirstMode() protocol.MirrorMode {
	adoptedMode := t.adopted.Mirror.Mode
	switch {
	case t.isDetaching:
		return protocol.Detaching
	case t.ring.writer == nil:
		return protocol.Asynchronous
	case adoptedMode == protocol.Asynchronous && t.isRingOpen() && t.cause != CauseCreation:
		return protocol.Leaving
	case adoptedMode == protocol.Synchronous && !t.isLeavingDue(t.adopted), adoptedMode != protocol.Synchronous && t.checkEntryAllowed() == nil:
		return protocol.Synchronous
	case adoptedMode.NeedsPut() || t.isRingOpen():
		return protocol.Leaving
	default:
		return protocol.Asynchronous
	}
}

// enterFirstMode gives a head that opens or closes the ring a new generation, which stops every asynchronous copy of the cluster.
func (t *takeover) enterFirstMode() {
	mode, claim := t.selectFirstMode(), &t.committer.claim
	opensRing := mode == protocol.Synchronous && t.adopted.Mirror.Mode != protocol.Synchronous && !t.isRingOpen()
	if (opensRing || mode == protocol.Leaving) && claim.proposed == (protocol.Generation{}) {
		claim.proposed = protocol.Generation{Number: t.adopted.Generation.Number + 1, Nonce: t.env.Random(), ParentTimestamp: t.adopted.Timestamp}
		claim.current = claim.proposed
	}
	if t.committer.mode = mode; mode != t.adopted.Mirror.Mode {
		t.logger.Info("changing the mirror mode", "from", t.adopted.Mirror.Mode, "to", mode)
	}
}

// isModeTransient reports whether the term's published heads have ended the synchronous mode, and its newest does not say so.
func (c *committer) isModeTransient() bool {
	return c.published.Exists() && (c.mode == protocol.Leaving || c.mode == protocol.Detaching)
}

// advanceMirrorState returns Head.Mirror for the next batch.
func (c *committer) advanceMirrorState() protocol.MirrorState {
	if c.isModeTransient() {
		c.mode = protocol.Asynchronous
	}
	if !c.mode.NeedsPut() {
		return protocol.MirrorState{Mode: c.mode}
	}
	_, number := c.ring.writer.GetConfirmed()
	return protocol.MirrorState{Mode: c.mode, RingID: c.ring.ringID, Location: c.mirror.location, RingHint: number, RebuildCounter: c.head.Mirror.RebuildCounter}
}

// DetachMirror makes a synchronous shard asynchronous without the bucket. It forks the shard if more than f
// members are stale or absent, or if a copy of the cluster reaches the bucket. It does nothing for an asynchronous shard.
func (m *Machine) DetachMirror(name ct.ShardName, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if s.latestHead.Mirror.Mode == protocol.Asynchronous && s.hasWorkingSequencer() {
			done(nil)
			return nil
		}
		s.startTerm(CauseOperatorRecovery, done)
		s.term.takeover.isDetaching = true
		return nil
	})
}

// EndTerm makes the shard's sequencer, if it is this node, compare its write set with the ring in a new takeover (C5).
// signed is a verified checkpoint that the write set lacks, or zero. It reveals a bucket that was restored too.
func (m *Machine) EndTerm(name ct.ShardName, signed ct.TreeHead, reason string, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		s.restriction = s.restriction.Merge(protocol.Restriction{RequiredHead: signed})
		if s.replicateRestriction(); s.isServing() {
			s.term.fail(fmt.Errorf("%w: %s", errSuperseded, reason))
		}
		done(nil)
		return nil
	})
}

// MirrorStatus is a node's view of a shard's synchronous mode. ShardStatus.Head has the mode in force.
type MirrorStatus struct {
	// EntryObstacle is why the sequencer has not entered the mode that the settings ask for, or empty.
	EntryObstacle string
	// IsComplete means that the bucket has every entry that this sequencer has committed.
	IsComplete bool
}

func (s *shard) getMirrorStatus() (status MirrorStatus) {
	if !s.isServing() {
		return status
	}
	if s.term.head.Mirror.Mode.NeedsPut() {
		status.IsComplete = s.term.ring.writer.IsComplete()
	} else if err := s.checkEntryAllowed(); !errors.Is(err, errAsynchronousSettings) {
		status.EntryObstacle = cmp.Or(err, s.mirror.lastError, errors.New("the ring is being prepared")).Error()
	}
	return status
}
