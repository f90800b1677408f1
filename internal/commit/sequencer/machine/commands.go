package machine

import (
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	// ErrAlreadyExists refuses to create a shard whose log ID is known.
	ErrAlreadyExists = errors.New("shard already exists")
	// ErrNotSequencer refuses a command that only the serving sequencer can run.
	ErrNotSequencer = errors.New("node is not the shard's sequencer")
	// ErrHalted reports a fork, or evidence that more than f disks were rolled back.
	ErrHalted = verdict.ErrHalted
)

// runCommand calls done with start's error, if any; otherwise start has arranged
// for the call.
func (m *Machine) runCommand(name ct.ShardName, done func(error), start func(*shard) error) {
	s, err := m.findShard(name)
	if err == nil {
		err = start(s)
		s.advance()
	}
	if err != nil {
		done(err)
	}
}

// Create creates an empty shard with this node as its sequencer.
func (m *Machine) Create(name ct.ShardName, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if s.latestHead.Lifecycle == protocol.Importing {
			return errReserved
		}
		if s.latestHead.Exists() {
			return ErrAlreadyExists
		}
		s.startTerm(CauseCreation, done)
		return nil
	})
}

// Recovery has the arguments of Recover.
type Recovery struct {
	// SignedNote is an optional checkpoint that the recovered tree must cover.
	SignedNote []byte
	// RequiresQuorum means that the operator has not confirmed the risk of omitting a member that an automatic takeover would await.
	RequiresQuorum bool
}

// Recover takes over although members are missing or the lock has no record, if
// the members that answer prove that nothing acknowledged is lost. It does
// nothing for a shard that has a working sequencer.
func (m *Machine) Recover(name ct.ShardName, recovery Recovery, done func(error)) {
	m.startRecovery(name, recovery, nil, done)
}

// startRecovery is Recover, or RecoverFromMirror if fromMirror is not nil.
func (m *Machine) startRecovery(name ct.ShardName, recovery Recovery, fromMirror *MirrorRecovery, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if len(recovery.SignedNote) > 0 {
			checkpoint, err := s.signer.VerifyCheckpoint(recovery.SignedNote)
			if err != nil {
				return err
			}
			s.restriction = s.restriction.Merge(protocol.Restriction{RequiredHead: checkpoint.TreeHead})
		}
		if s.checkForFork() == nil && s.hasWorkingSequencer() {
			done(nil)
		} else {
			s.startTerm(CauseOperatorRecovery, done)
			s.term.takeover.recovery, s.term.takeover.requiresQuorum = fromMirror, recovery.RequiresQuorum
		}
		return nil
	})
}

// Freeze ends the shard's growth. done is called once the final tree is published.
func (m *Machine) Freeze(name ct.ShardName, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if !s.isServing() {
			return ErrNotSequencer
		}
		s.advanceLifecycle(protocol.Frozen, done)
		return nil
	})
}

// Retire marks a frozen shard for deletion. done is called once the lock holds the mark.
func (m *Machine) Retire(name ct.ShardName, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if !s.isServing() {
			return ErrNotSequencer
		}
		if s.term.published.Lifecycle == protocol.Active {
			return fmt.Errorf("shard %s is not frozen", name)
		}
		s.advanceLifecycle(protocol.Retired, done)
		return nil
	})
}

func (s *shard) advanceLifecycle(lifecycle protocol.Lifecycle, done func(error)) {
	s.enqueue(&request{lifecycle: lifecycle, done: func(_ Answer, err error) { done(err) }})
}

// SuspendSubmissions makes the shard refuse new entries, or accept them again. done is called once a head that says so is published.
func (m *Machine) SuspendSubmissions(name ct.ShardName, isSuspended bool, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if !s.isServing() {
			return ErrNotSequencer
		}
		// A shard that waits for the mirror has such heads already.
		if outdated := topology.ListOutdatedNodes(s.env.Nodes()); isSuspended && len(outdated) > 0 && s.term.head.Mirror.Mode == protocol.Asynchronous {
			return fmt.Errorf("the nodes %v are not known to run this release; start, upgrade or remove them", outdated)
		}
		s.enqueue(&request{suspendsSubmissions: &isSuspended, done: func(_ Answer, err error) { done(err) }})
		return nil
	})
}

// Move hands the shard over to successor and pins it there. It does not wait for the takeover.
func (m *Machine) Move(name ct.ShardName, successor topology.NodeName, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if successor == m.Name && s.latestEpoch.Owner == m.Name && s.successor == "" {
			if s.term != nil { // A halted shard has none.
				s.term.isPinned = true
			}
			done(nil)
			return nil
		}
		if !s.canHandOver() || successor == m.Name {
			return ErrNotSequencer
		}
		if !slices.ContainsFunc(s.env.Nodes(), func(node topology.Node) bool {
			return node.Name == successor && node.HasRole(topology.RoleSequencer) && node.State != topology.StateDown && !node.Draining
		}) {
			return fmt.Errorf("node %q is unknown, down, draining or lacks the sequencer role", successor)
		}
		if m.statuses[successor].HasWrongClock {
			return fmt.Errorf("the clock of node %s differs from the write set's by more than %v", successor, maxClockOffset)
		}
		s.handOver(policy.Handover{Successor: successor, Reason: "operator request"}, true)
		done(nil)
		return nil
	})
}

// TakeOver accepts a handover from the sequencer of epoch from. isPinned keeps the
// shard from following the others for as long as this node remains its sequencer.
func (m *Machine) TakeOver(name ct.ShardName, from protocol.Epoch, isPinned bool, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if m.isResigning || from.Counter < s.latestEpoch.Counter {
			return fmt.Errorf("node %s is stopping or knows an epoch after %v", m.Name, from)
		}
		s.observe(from, protocol.Head{})
		s.startTerm(CauseHandover, done)
		s.term.isPinned = isPinned
		return nil
	})
}

// Resign hands every shard over and takes over none again. It may be repeated, and reports
// whether a renewal, or a handover from or to this node, is still in progress.
func (m *Machine) Resign() (isPending bool) {
	m.isResigning = true
	m.reviewPlacement()
	m.advance()
	return slices.ContainsFunc(m.shards, func(s *shard) bool {
		return s.successor != "" || s.term != nil && !s.canHandOver() && (s.isServing() || s.term.cause == CauseHandover || s.term.cause.isRenewal())
	})
}
