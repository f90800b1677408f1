package machine

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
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
)

// term is this node's work in one epoch: a takeover, and then commits until any
// error. Nothing in it is reused afterwards.
type term struct {
	*shard
	cause     Cause
	startTime time.Time
	// err ends the term once it is set.
	err error

	// The takeover is a coroutine, which resumes after every event.
	resumeTakeover func() (struct{}, bool)
	stopTakeover   func()
	yield          func(struct{}) bool
	// hasTakenOver implies that window and published exist.
	hasTakenOver bool
	// onTakeover receives the takeover's result. It may be nil.
	onTakeover func(error)
	// imported is set only for the cutover of an import.
	imported *ImportedTree

	// probedMembers are polled in addition to the write set, during probePeers.
	probedMembers protocol.WriteSet

	epoch     protocol.Epoch
	followers []*follower
	bindings  protocol.Bindings
	adopted   protocol.Head
	claim     generationClaim
	gap       gapCheck
	// needsOutsideEvidence is set once the takeover has turned out to start or complete a cold start.
	needsOutsideEvidence bool
	// minTailSize is observedCommitSize from before the fences. A later value may be that of a later epoch.
	minTailSize ct.TreeSize

	// head is that of the newest batch; it exists once a tail is adopted. Each of
	// head, record.Head, checkpoint and published is at least as new as the next.
	head       protocol.Head
	record     protocol.LockRecord
	checkpoint ct.Checkpoint
	published  protocol.Head
	frontier   tree.Frontier
	lifecycle  protocol.Lifecycle
	// lastJointTimestamp is that of the term's last head that names two write sets, or zero.
	lastJointTimestamp ct.Timestamp

	// batches are consecutive and end with head. The first publishedCount are
	// published, and are retained only for lagging followers.
	batches        []*batch
	publishedCount int
	// retainedBytes is the length of the published batches, and unpublishedBytes that of the rest.
	retainedBytes, unpublishedBytes int
	lastBatchTime                   time.Time
	// mayCutBatch is set during a round.
	mayCutBatch bool
	// swaps are in the order of their heads.
	swaps []*pendingSwap
	// window is nil until it is loaded or inherited.
	window              *window
	hasPrefetchedWindow bool
	// inheritedWindow is that of a renewed term, and is valid only for the tree inheritedHead.
	inheritedWindow *window
	inheritedHead   ct.TreeHead
	// unboundTime is since when a member has had a boot ID that the term cannot write to, or zero.
	unboundTime time.Time
	// renewal is nil until the term starts to claim the next epoch.
	renewal *renewal
	// predecessor is the renewed term until its batches are published, or nil. Its swaps precede this term's.
	predecessor *term
	// isCommitWithheld is set during confirmImportedHead, and during a claim that follows the fences.
	isCommitWithheld bool
	// isFlushing prevents further batches before a renewal.
	isFlushing bool
	// isPinned keeps the shard from following the others, because an operator chose this node.
	isPinned bool
}

func newTerm(s *shard, cause Cause, onTakeover func(error)) *term {
	t := &term{shard: s, cause: cause, startTime: s.env.Now(), onTakeover: onTakeover}
	t.resumeTakeover, t.stopTakeover = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		if err := t.takeOver(); err != nil {
			t.fail(err)
		} else {
			t.recordTakeover()
		}
	})
	return t
}

func (t *term) advance() {
	if t.err == nil && t.predecessor != nil {
		t.advancePredecessor()
	}
	if t.err == nil {
		t.resumeTakeover()
	}
	if t.err == nil && t.head.Exists() {
		t.prefetchWindow()
		t.advanceCommits()
		t.dropFormerMembers()
	}
	if t.err == nil {
		t.resumeTakeover()
	}
}

func (t *term) isLockStalled() bool {
	if len(t.swaps) == 0 {
		return t.predecessor != nil && t.predecessor.isLockStalled()
	}
	return t.env.Now().Sub(t.swaps[0].startTime) > t.machine.extendTimeout(lockStallTimeout)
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
	t.stopTakeover()
	t.finishTakeover(t.err)
	if t.predecessor != nil {
		t.predecessor.close(t.err)
	}
	for _, b := range t.batches[t.publishedCount:] {
		for _, r := range b.requests {
			t.refuseRequest(r)
		}
	}
}

func (t *term) finishTakeover(err error) {
	if done := t.onTakeover; done != nil {
		t.onTakeover = nil
		done(err)
	}
}

func (t *term) recordTakeover() {
	const maxRecordedTakeovers = 16
	takeover := Takeover{
		Time: t.env.WallClock(), Epoch: t.epoch, Cause: t.cause, Duration: t.env.Now().Sub(t.startTime),
		Predecessor: t.adopted.Epoch.Owner, CommitGap: t.published.Timestamp.Time().Sub(t.adopted.Timestamp.Time()),
	}
	if t.machine.CountTakeover != nil {
		t.machine.CountTakeover(t.signer.Name, t.cause)
	}
	t.takeovers = append(t.takeovers[max(0, len(t.takeovers)+1-maxRecordedTakeovers):], takeover)
	t.logger.Info("took over", "epoch", t.epoch.Counter, "cause", t.cause, "duration", takeover.Duration,
		"tree_size", t.head.Size, "write_set", t.head.Membership.Members())
	t.hasTakenOver, t.requiredMembers = true, nil
	t.setProblem("")
	t.finishTakeover(nil)
	t.env.After(0, t.shard.advance)
}

// waitUntil suspends the takeover until condition holds. It reports false if the
// timeout passes or the term ends first.
func (t *term) waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := t.env.Now().Add(t.machine.extendTimeout(timeout)); t.err == nil && !condition(); {
		if t.env.Now().After(deadline) || !t.yield(struct{}{}) {
			return false
		}
	}
	return t.err == nil
}

// awaitResult suspends the takeover until the operation that start begins has a result.
func awaitResult[Value any](t *term, start func(callback func(Value, error))) (Value, error) {
	return startOperation(t, start)()
}

// startOperation calls start, and returns a function that suspends the takeover until there is a result.
func startOperation[Value any](t *term, start func(callback func(Value, error))) func() (Value, error) {
	var value, zero Value
	var err error
	isDone := false
	start(func(resultValue Value, resultErr error) {
		value, err, isDone = resultValue, resultErr, true
		t.shard.advance()
	})
	return func() (Value, error) {
		for !isDone {
			if !t.yield(struct{}{}) {
				return zero, t.err
			}
		}
		return value, err
	}
}

// callFollower sends request to the follower's boot. A refusal becomes an error,
// and a refused epoch ends the term. callback does not run once the term has ended.
func (t *term) callFollower(f *follower, request *protocolpb.Request, callback func(*protocolpb.Response, error)) {
	request.Shard, request.BootId = string(t.signer.Name), uint64(f.bootID)
	t.env.CallMember(f.name, request, t.machine.extendTimeout(callTimeout), func(response *protocolpb.Response, err error) {
		if t.err != nil {
			return
		}
		if refusal := response.GetRefusal(); refusal != protocolpb.Refusal_REFUSAL_NONE {
			err = fmt.Errorf("%s answered %s", f.name, refusal)
			f.hasRestarted = f.hasRestarted || refusal == protocolpb.Refusal_REFUSAL_BOOT_ID
			if report, parseErr := protocol.ParseReport(f.name, response, 0); parseErr == nil && !report.Promised.Admits(t.epoch) && report.Promised != t.getClaimedEpoch() {
				t.observe(report.Promised, report.Head)
				t.fail(fmt.Errorf("%w: %s has promised epoch %v", errSuperseded, f.name, report.Promised))
			}
		}
		callback(response, err)
		t.shard.advance()
	})
}
