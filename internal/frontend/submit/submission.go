package submit

import (
	"context"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

const (
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 64 * time.Millisecond
	// Up to maxRetryAge after its entry, a duplicate is probably the retry of a CA that is still waiting.
	maxRetryAge = 2 * admission.HoldTimeout
	// After maxDuplicateDelay, which is below the load balancer's timeout of an attempt, a duplicate continues without its turn.
	maxDuplicateDelay = 400 * time.Millisecond
)

var (
	errClientGone     = refusal.Canceled.Errorf("the client closed the connection")
	errTakeover       = refusal.SequencerUnavailable.Errorf("a takeover is in progress")
	errStaleWatermark = refusal.IndexUnavailable.Errorf("the deduplication index is behind the sequencer's window")
	errOverloaded     = refusal.SequencerOverloaded.Errorf("the sequencer's queue is full")
	errFrozen         = refusal.ShardFrozen.Errorf("the shard is read-only")
	errSuspended      = refusal.ShardSuspended.Errorf("the operator has suspended submissions")
	errMirrorStale    = refusal.MirrorStale.Errorf("monitors cannot see new entries within the merge delay, because the mirror lags")
)

// step is where a submission continues, after a retry too.
type step uint8

const (
	// stepLookUp asks the deduplication index for the entry.
	stepLookUp step = iota
	// stepSearchEncodings searches the log for the other encodings of a precertificate that is not canonical DER.
	stepSearchEncodings
	// stepLog passes the entry through the pipeline.
	stepLog
	// stepSearchRejected searches the log for a chain that must not become a new entry.
	stepSearchRejected
	// stepDone means that the receipt's entry is in a published checkpoint.
	stepDone
)

// submission is one add-chain or add-pre-chain request.
type submission struct {
	*services
	shard         *shardState
	client        admission.Client
	clientContext context.Context
	reservation   admission.Reservation
	priority      admission.Priority
	clock         phaseClock

	certificates     [][]byte
	isPrecertificate bool

	step step
	// parsed is valid unless rejection is set. That is the answer if the log lacks the entry.
	parsed    *chain.Submission
	rejection error
	// miss is valid in stepSearchEncodings and stepLog.
	miss dedup.Result
	// receipt is valid in stepDone.
	receipt receipt
}

// receipt is an entry that a published checkpoint contains.
type receipt struct {
	// leaf has its index and timestamp assigned.
	leaf        ct.Leaf
	isDuplicate bool
	signature   []byte
}

// obtainReceipt sets s.receipt, or returns a refusal.
func (s *submission) obtainReceipt(ctx context.Context) error {
	err := s.runStepsWithRetries(ctx)
	if err != nil || s.receipt.signature != nil {
		return err
	}
	// The entry is logged, so the signature has time beyond the deadline of ctx.
	signingContext, cancel := context.WithTimeout(context.Background(), maxSigningDelay)
	defer cancel()
	signed, err := s.runJob(signingContext, jobSign)
	if err == nil {
		s.receipt = signed.receipt
	}
	return err
}

// runStepsWithRetries holds the request across transient failures until ctx ends. During an
// outage, held requests would only accumulate.
func (s *submission) runStepsWithRetries(ctx context.Context) error {
	var previousErr error
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := s.runSteps(ctx)
		// The step that the deadline interrupts is not the cause of the retries. A batch's timer may fire before that of ctx.
		if deadline, _ := ctx.Deadline(); previousErr != nil && errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(deadline) {
			return previousErr
		}
		previousErr = err
		// An abandoned job implies that ctx has ended, so no retry shares its chain.
		if err == nil || !isRetryable(err) || s.sequencer.IsInOutage(s.shard.Signer.Name) || !wait.Sleep(ctx, delay) || ctx.Err() != nil {
			return err
		}
		s.clock.endPhase(phaseRetryWait)
		if s.clientContext.Err() != nil {
			return errClientGone
		}
	}
}

func isRetryable(err error) bool {
	refused, ok := errors.AsType[*refusal.Error](err)
	return ok && (refused.Kind == refusal.SequencerUnavailable || refused.Kind == refusal.IndexUnavailable ||
		refused.Kind == refusal.DuplicateUnverified || refused.Kind == refusal.SequencerOverloaded || refused.Kind == refusal.MirrorStale)
}

// runSteps continues until stepDone, or until a step fails.
func (s *submission) runSteps(ctx context.Context) (err error) {
	for s.step != stepDone && err == nil {
		switch s.step {
		case stepLookUp:
			err = s.lookUpEntry(ctx)
		case stepSearchEncodings:
			err = s.searchEncodings(ctx)
		case stepLog:
			err = s.logEntry(ctx)
		case stepSearchRejected:
			err = s.searchRejectedChain(ctx)
		case stepDone:
		}
	}
	return err
}

func (s *submission) lookUpEntry(ctx context.Context) error {
	found, err := s.shard.finder.lookUpKey(ctx, s.parsed.Leaf().Key())
	s.clock.endPhase(phaseLookup)
	switch {
	case err != nil:
		return err
	case found.Found:
		return s.answerHit(ctx, found)
	case s.parsed.MayHaveOtherEncodings():
		s.step = stepSearchEncodings
	default:
		s.step = stepLog
	}
	s.miss = found
	return nil
}

func (s *submission) answerHit(ctx context.Context, hit dedup.Result) error {
	defer s.clock.endPhase(phaseDuplicate)
	// A new entry can become a duplicate through a retry, and then keeps its priority.
	if s.priority != priorityVerified {
		s.priority = priorityDuplicate
		if err := s.checkAdmission(); err != nil {
			return err
		}
		// Unlike a priority, the scheduler also leaves new entries the disks and processors of other nodes.
		if time.Since(hit.Timestamp.Time()) > maxRetryAge {
			s.scheduler.WaitForClientTurn(ctx, scheduler.Duplicates, s.client, 1, maxDuplicateDelay)
		}
	}
	return s.acceptReceipt(s.shard.finder.verifyHit(ctx, s.parsed.Leaf(), hit))
}

// searchEncodings verifies the chain first, because the search can be costly.
func (s *submission) searchEncodings(ctx context.Context) error {
	if s.priority != priorityVerified {
		if _, err := s.runChainJob(ctx, jobVerify); err != nil || s.step == stepSearchRejected {
			return err
		}
	}
	if others := s.parsed.ListOtherEncodings(); len(others) > 0 {
		// The entry itself may be above the watermark, and then has precedence.
		leaves := append([]ct.Leaf{s.parsed.Leaf()}, others...)
		logged, isFound, err := s.shard.finder.findLoggedEntry(ctx, slices.Values(leaves), searchAllEntries)
		s.clock.endPhase(phaseDuplicate)
		if isFound || err != nil {
			return s.acceptReceipt(logged, err)
		}
	}
	s.step = stepLog
	return nil
}

func (s *submission) logEntry(ctx context.Context) error {
	finished, err := s.runChainJob(ctx, jobLog)
	if err != nil || s.step == stepSearchRejected {
		return err
	}
	switch result := finished.result; result.Outcome {
	case sequencer.Committed:
		return s.acceptReceipt(finished.receipt, nil)
	case sequencer.Unverified:
		defer s.clock.endPhase(phaseDuplicate)
		return s.acceptReceipt(s.shard.finder.verifyDuplicate(ctx, s.parsed.Leaf(), result.Index, result.Timestamp))
	case sequencer.StaleWatermark:
		s.shard.finder.index.ReportStaleMiss(s.miss)
		s.step = stepLookUp
		return errStaleWatermark
	case sequencer.Retry:
		return errTakeover
	case sequencer.Overloaded:
		return errOverloaded
	case sequencer.Frozen:
		return errFrozen
	case sequencer.Suspended:
		return errSuspended
	case sequencer.MirrorStale:
		return errMirrorStale
	}
	return refusal.Unavailable.Errorf("unknown sequencer outcome %d", finished.result.Outcome)
}

// searchRejectedChain never forwards the entry.
func (s *submission) searchRejectedChain(ctx context.Context) error {
	defer s.clock.endPhase(phaseDuplicate)
	var searchErr error
	leaves := s.pipeline.validator.ListPossibleEntries(s.certificates, s.isPrecertificate, func(subject []byte) [][]byte {
		issuers, err := s.findIssuers(ctx, s.shard.Signer.Name, subject)
		searchErr = errors.Join(searchErr, err)
		return issuers
	})
	// Anyone can derive a rejected chain with a logged entry's key, and a scan is costly.
	if logged, isFound, err := s.shard.finder.findLoggedEntry(ctx, leaves, searchFirstEntry); isFound || err != nil {
		return s.acceptReceipt(logged, err)
	}
	if searchErr != nil {
		return refusal.IndexUnavailable.Wrap(searchErr)
	}
	return s.rejection
}

// acceptReceipt ends the steps, unless err is set.
func (s *submission) acceptReceipt(logged receipt, err error) error {
	if err == nil {
		s.receipt = logged
		s.step = stepDone
	}
	return err
}

func (s *submission) rejectChain(rejection error) {
	s.rejection = rejection
	s.priority = priorityDuplicate
	s.step = stepSearchRejected
}

// runChainJob runs a job that verifies the chain. An invalid chain is no error: it leads to stepSearchRejected.
func (s *submission) runChainJob(ctx context.Context, kind jobKind) (*job, error) {
	if err := s.probeOutage(ctx); err != nil {
		return nil, err
	}
	finished, err := s.runJob(ctx, kind)
	if isRejection(err) {
		s.rejectChain(err)
		return nil, nil
	}
	if finished != nil && s.parsed.IsVerified() {
		s.priority = priorityVerified
	}
	return finished, err
}

// runJob returns nil in place of a job that the pipeline still owns.
func (s *submission) runJob(ctx context.Context, kind jobKind) (*job, error) {
	pending := &job{
		kind: kind, signer: s.shard.receipts, priority: s.priority, client: s.client, clientContext: s.clientContext,
		chain: s.parsed, watermark: s.miss.Watermark, receipt: s.receipt, clock: s.clock,
	}
	if kind == jobLog {
		pending.commitDeadline, _ = ctx.Deadline()
	}
	isAbandoned, err := s.pipeline.runJob(ctx, pending)
	if isAbandoned {
		return nil, err
	}
	s.clock = pending.clock
	s.clock.endPhase(phaseWakeup)
	return pending, err
}

// probeOutage sends an empty batch during an outage. Clients then retry every second, and verification is costly.
func (s *submission) probeOutage(ctx context.Context) error {
	name := s.shard.Signer.Name
	if !s.sequencer.IsInOutage(name) {
		return nil
	}
	defer s.clock.endPhase(phaseRetryWait)
	if _, err := s.sequencer.Submit(ctx, name, nil); err != nil {
		return refusal.SequencerUnavailable.Wrap(err)
	}
	return nil
}
