package machine

import (
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

const (
	// callTimeout bounds one call to a member or to the lock.
	callTimeout = 2 * time.Second
	// retryDelay follows a failed call.
	retryDelay = 20 * time.Millisecond
)

var errSuperseded = errors.New("another epoch has started")

// Cause says why a takeover started.
type Cause string

// The causes.
const (
	CauseCreation         Cause = "creation"
	CauseOperatorRecovery Cause = "operator recovery"
	CauseMissingHeartbeat Cause = "missing heartbeats"
	CauseHandover         Cause = "handover"
	CauseNewMemberBoot    Cause = "member joined or restarted"
	CauseModeChange       Cause = "change of the mirror mode"
)

func (c Cause) isRenewal() bool { return c == CauseNewMemberBoot || c == CauseModeChange }

// term is this node's work in one epoch: a takeover, and then commits until any error. Nothing
// in it is reused afterwards. It holds what its four parts share, and runs them after every event.
type term struct {
	*shard
	takeover   *takeover
	committer  *committer
	replicator *replicator
	ring       *ringCommitter

	cause     Cause
	startTime time.Time
	// err ends the term once it is set.
	err error

	epoch   protocol.Epoch
	adopted protocol.Head
	// isAdoptedFromRing means that adopted is the ring's head, which no member need hold.
	isAdoptedFromRing bool
	// head is that of the newest batch; it exists once a tail is adopted. Each of
	// head, record.Head, committer.checkpoint and published is at least as new as the next.
	head      protocol.Head
	record    protocol.LockRecord
	published protocol.Head

	// unboundTime is since when a member has had a boot ID that the term cannot write to, or zero.
	unboundTime time.Time
	// renewal is nil until the term starts to claim the next epoch.
	renewal *renewal
	// predecessor is the renewed term until its batches are published, or nil. Its swaps precede this term's.
	predecessor *term
	// handover is nil unless one waits for the ring.
	handover *pendingHandover
	// isPinned keeps the shard from following the others, because an operator chose this node.
	isPinned bool
}

func newTerm(s *shard, cause Cause, onTakeover func(error)) *term {
	t := &term{shard: s, cause: cause, startTime: s.env.Now()}
	t.takeover = newTakeover(t, onTakeover)
	t.committer = &committer{term: t}
	t.replicator = &replicator{term: t}
	t.ring = &ringCommitter{term: t}
	return t
}

func (t *term) advance() {
	if t.err == nil && t.predecessor != nil {
		t.advancePredecessor()
	}
	if t.err == nil {
		t.takeover.resumeTakeover()
	}
	if t.err == nil && t.head.Exists() {
		t.takeover.prefetchWindow()
		t.committer.advanceCommits()
		t.replicator.dropFormerMembers()
	}
	if t.err == nil {
		t.takeover.resumeTakeover()
	}
}

func (t *term) fail(err error) {
	if t.err == nil {
		t.err = err
	}
}

// close refuses the requests of unpublished batches. The next term may adopt
// their entries.
func (t *term) close(cause error) {
	t.fail(cause)
	t.ring.closeWriter()
	t.takeover.stopTakeover()
	t.takeover.finishTakeover(t.err)
	if t.predecessor != nil {
		t.predecessor.close(t.err)
	}
	for _, b := range t.committer.batches[t.committer.publishedCount:] {
		for _, r := range b.requests {
			t.refuseRequest(r)
		}
	}
}
