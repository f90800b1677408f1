package machine

import (
	"errors"
	"log/slog"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// shard is the state that outlives a term.
type shard struct {
	machine *Machine
	env     Environment
	signer  *ct.Signer
	logger  *slog.Logger

	// isRemoved is set once the shard has left Machine.shards.
	isRemoved bool
	// term is nil while the node stands by.
	term *term
	// successor is set during a handover.
	successor topology.NodeName

	// latestEpoch and latestHead are the highest seen anywhere. They say whom to
	// ask and which counter to exceed; a takeover adopts only what a fence reports.
	latestEpoch protocol.Epoch
	latestHead  protocol.Head
	// observedCommitSize is the greatest CommittedSize that latestHead has had.
	observedCommitSize ct.TreeSize
	// requiredMembers are those that the last failed fence needed, until a takeover succeeds.
	requiredMembers protocol.WriteSet

	// restriction merges all that this process has learned. It is never relaxed.
	restriction       protocol.Restriction
	restrictionCopies restrictionCopies

	mirror ringAccess
	entry  modeEntry

	// queue survives a change of term on this node.
	queue        []*request
	queueBytes   int
	sealingLimit sealingLimit
	// issuers caches certificates, so that submit nodes need not send them each time.
	issuers           *issuerCache
	queuedIssuerBytes int

	clock agreedClock
	// maxSuspendedHeadTime bounds the heads that the shard had when this process's last suspension began, or is zero.
	maxSuspendedHeadTime time.Time
	// memberSuspensions has the same bound for each member's first report to this process.
	memberSuspensions map[topology.NodeName]time.Time

	plan plan
	// stalls outlive a term, because the replacement of a member starts a new one.
	stalls map[topology.NodeName]stall
	// hint is the record that refreshHint last read, at hintTime.
	hint                   protocol.LockRecord
	hintTime, nextHintTime time.Time
	// hasReadRecord means that this process has seen a record of the shard in the lock.
	hasReadRecord bool
	// readStartTime is that of the first read of the lock since the last successful one, or
	// zero. slowReadTime is when a read last ended more than pollInterval after that.
	readStartTime, slowReadTime time.Time
	// swapTime is when a swap of this node last committed a batch.
	swapTime time.Time
	// nextAttemptTime delays the next automatic takeover.
	nextAttemptTime time.Time
	// epochTime is when latestEpoch changed, and presenceTime when its owner last did not count as missing.
	epochTime, presenceTime time.Time
	problem                 string
	problemReason           verdict.Reason
	// hasFailedClaim keeps problem until a commit, because each failing claim follows a head that the members accept.
	hasFailedClaim bool
	takeovers      []Takeover
}

// advance does all that the current state allows. Every event ends with it.
func (s *shard) advance() {
	s.openRing()
	switch err := s.checkForFork(); {
	case s.isRemoved:
		s.endTerm(errors.New("the shard has left this node's configuration"))
	case err != nil:
		s.endTerm(err)
		s.setProblem(err)
	case s.term == nil:
		s.watchSequencer()
	default:
		s.reviewTerm()
	}
	if t := s.term; t != nil {
		t.advance()
		if t.err != nil {
			s.endTerm(t.err)
			s.recordFailure(t)
			s.recordHalt(t)
		}
	}
	s.refuseQueue()
}

func (s *shard) observe(epoch protocol.Epoch, head protocol.Head) {
	if epoch.Counter > s.latestEpoch.Counter {
		s.latestEpoch, s.epochTime = epoch, s.env.Now()
	}
	if head.IsAfter(s.latestHead) && head.IsAuthentic(s.signer) {
		s.latestHead = head
	}
	s.observedCommitSize = max(s.observedCommitSize, s.latestHead.CommittedSize)
}

// observeRecord authenticates a value of the lock. It fails if the shard has forked.
func (s *shard) observeRecord(encoded []byte) (protocol.LockRecord, error) {
	record, err := protocol.VerifyLockRecord(s.signer, encoded)
	if err != nil {
		return record, err
	}
	s.observe(record.Epoch, record.Head)
	s.hasReadRecord = s.hasReadRecord || record.Exists()
	s.restriction = s.restriction.Merge(record.Restriction)
	return record, s.checkForFork()
}

func (s *shard) isServing() bool { return s.term != nil && s.term.takeover.hasTakenOver }

// startTerm replaces any current term by a takeover, whose result goes to done.
func (s *shard) startTerm(cause Cause, done func(error)) {
	s.endTerm(errors.New("another takeover started on this node"))
	s.term = newTerm(s, cause, done)
}

// succeedTerm starts a takeover that inherits from previous what it would otherwise read from
// the lock and the members.
func (s *shard) succeedTerm(previous *term, cause Cause) {
	done := previous.takeover.onTakeover
	previous.takeover.onTakeover = nil
	s.observe(previous.record.Epoch, previous.record.Head)
	s.startTerm(cause, done)
	s.term.record, s.term.isPinned = previous.record, previous.isPinned
	// Unless the adopted tail was committed, a prefetched window may have the keys of a later epoch's tail.
	if previous.published.Exists() {
		s.term.takeover.inheritedHead, s.term.takeover.inheritedWindow = previous.head.TreeHead, previous.committer.window
	}
}

func (s *shard) endTerm(cause error) {
	if t := s.term; t != nil {
		s.term = nil
		t.close(cause)
	}
}

// setProblem records why the shard has no sequencer. A nil err clears it.
func (s *shard) setProblem(err error) {
	problem := ""
	if err != nil {
		problem = err.Error()
	} else {
		s.mirror.haltRetry = haltRetry{}
	}
	s.problemReason = verdict.GetReason(err)
	if problem != s.problem && problem != "" {
		s.logger.Warn("cannot take over", "problem", problem)
	}
	s.problem, s.hasFailedClaim = problem, s.hasFailedClaim && problem != ""
}
