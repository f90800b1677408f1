package submit

import (
	"context"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

const (
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 64 * time.Millisecond
)

var (
	errClientGone     = refusal.Canceled.Errorf("the client closed the connection")
	errTakeover       = refusal.SequencerUnavailable.Errorf("a takeover is in progress")
	errStaleWatermark = refusal.IndexUnavailable.Errorf("the deduplication index is behind the sequencer's window")
	errOverloaded     = refusal.SequencerOverloaded.Errorf("the sequencer's queue is full")
	errFrozen         = refusal.ShardFrozen.Errorf("the shard is read-only")
)

// submission is one add-chain or add-pre-chain request.
type submission struct {
	handler       *Handler
	shard         *shardState
	client        admission.Client
	clientContext context.Context
	reservation   *admission.Reservation
	priority      admission.Priority

	certificates     [][]byte
	isPrecertificate bool
	// parsed is valid unless rejection is set. That is the answer if the log lacks the entry.
	parsed    *chain.Submission
	rejection error
	// hasCredit holds from the verification until the entry is logged or refused.
	hasCredit bool
	// batch is the last one that forwarded the entry, or nil.
	batch         *batch[sequencer.Submission, forwardResult]
	batchPosition int

	// miss is valid while isMiss, and forwarded once isVerified.
	miss               dedup.Result
	forwarded          sequencer.Submission
	isMiss, isVerified bool
	// otherEncodings must be absent from the log before the entry is forwarded.
	otherEncodings []ct.Leaf
}

// receipt is an entry that a published checkpoint contains.
type receipt struct {
	// leaf has its index and timestamp assigned.
	leaf        ct.Leaf
	isDuplicate bool
	signature   []byte
}

func (s *submission) obtainReceipt(ctx context.Context) (receipt, error) {
	logged, err := s.logWithRetries(ctx)
	if err != nil && s.batch != nil {
		go releaseCreditAfterBatch(s.shard.window, s.batch, s.batchPosition)
	} else if s.hasCredit {
		s.shard.window.ReleaseCredit(err == nil)
	}
	if err != nil || logged.signature != nil {
		return logged, err
	}
	// This includes a new entry that became a duplicate through a retry.
	if s.isVerified {
		s.priority = priorityCommitted
	}
	// The queue's delay limit applies, and ctx does not: the entry is logged.
	err = s.runOnProcessor(context.Background(), s.priority, func() (err error) {
		logged.signature, err = s.shard.Signer.SignReceipt(logged.leaf)
		return err
	})
	return logged, err
}

// releaseCreditAfterBatch keeps the entry of an expired request in the window while it is in flight.
// Otherwise the window would admit more entries the slower the commits become.
func releaseCreditAfterBatch(window *admission.Window, pending *batch[sequencer.Submission, forwardResult], position int) {
	result, err := pending.waitForResult(context.Background(), position)
	window.ReleaseCredit(err == nil && result.Outcome == sequencer.Committed)
}

// logWithRetries holds the request across transient failures until ctx ends. During an
// outage, held requests would only accumulate.
func (s *submission) logWithRetries(ctx context.Context) (receipt, error) {
	var previousErr error
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		logged, err := s.logOnce(ctx)
		// The step that the deadline interrupts is not the cause of the retries. A batch's timer may fire before that of ctx.
		if deadline, _ := ctx.Deadline(); previousErr != nil && errors.Is(err, context.DeadlineExceeded) && !time.Now().Before(deadline) {
			return receipt{}, previousErr
		}
		previousErr = err
		if err == nil || !isRetryable(err) || s.handler.sequencer.IsInOutage(s.shard.Signer.Name) {
			return logged, err
		}
		if !wait.Sleep(ctx, delay) {
			return receipt{}, err
		}
		if s.clientContext.Err() != nil {
			return receipt{}, errClientGone
		}
	}
}

func isRetryable(err error) bool {
	refused, ok := errors.AsType[*refusal.Error](err)
	return ok && (refused.Kind == refusal.SequencerUnavailable || refused.Kind == refusal.IndexUnavailable ||
		refused.Kind == refusal.DuplicateUnverified)
}

// lookupKey batches only the lookups that need a disk or another node.
func (s *submission) lookupKey(ctx context.Context, key ct.DedupKey) (dedup.Result, error) {
	if results := s.handler.index.LookupInMemory(s.shard.Signer.Name, []ct.DedupKey{key}); results != nil {
		return results[0], nil
	}
	return s.shard.lookups.sendItem(ctx, key, lookupCost)
}

// logOnce resumes after the steps that earlier attempts completed.
func (s *submission) logOnce(ctx context.Context) (receipt, error) {
	if s.rejection != nil {
		return s.answerRejectedChain(ctx)
	}
	if !s.isMiss {
		found, err := s.lookupKey(ctx, s.parsed.Leaf().Key())
		if err != nil {
			return receipt{}, refusal.IndexUnavailable.Wrap(err)
		}
		if found.Found {
			return s.verifyHit(ctx, s.parsed.Leaf(), found)
		}
		s.miss, s.isMiss = found, true
	}
	if name := s.shard.Signer.Name; s.handler.sequencer.IsInOutage(name) {
		// Clients retry every second, so an empty batch precedes the costly verification.
		if _, err := s.handler.sequencer.Submit(ctx, name, nil); err != nil {
			return receipt{}, refusal.SequencerUnavailable.Wrap(err)
		}
	}
	if !s.isVerified {
		if err := s.shard.window.AcquireCredit(ctx, s.priority, s.client); err != nil {
			return receipt{}, err
		}
		s.hasCredit = true
		if err := s.runOnProcessor(ctx, s.priority, s.verifySignatures); isRejection(err) {
			s.shard.window.ReleaseCredit(false)
			s.hasCredit, s.rejection, s.priority = false, err, priorityDuplicate
			return s.answerRejectedChain(ctx)
		} else if err != nil {
			return receipt{}, err
		}
	}
	if len(s.otherEncodings) > 0 {
		// The entry itself may be above the watermark, and then has precedence.
		leaves := append([]ct.Leaf{s.parsed.Leaf()}, s.otherEncodings...)
		if logged, isFound, err := s.findLoggedEntry(ctx, slices.Values(leaves)); isFound || err != nil {
			return logged, err
		}
	}
	s.otherEncodings = nil
	return s.forwardEntry(ctx)
}

// answerRejectedChain never forwards the entry.
func (s *submission) answerRejectedChain(ctx context.Context) (receipt, error) {
	var searchErr error
	leaves := s.handler.validator.ListPossibleEntries(s.certificates, s.isPrecertificate, func(subject []byte) [][]byte {
		issuers, err := s.handler.findIssuers(ctx, s.shard.Signer.Name, subject)
		searchErr = errors.Join(searchErr, err)
		return issuers
	})
	if logged, isFound, err := s.findLoggedEntry(ctx, leaves); isFound || err != nil {
		return logged, err
	} else if searchErr != nil {
		return receipt{}, refusal.IndexUnavailable.Wrap(searchErr)
	}
	return receipt{}, s.rejection
}

func (s *submission) verifySignatures() (err error) {
	s.forwarded.Leaf, s.forwarded.Issuers, err = s.parsed.Verify()
	if s.isVerified = err == nil; s.isVerified {
		s.otherEncodings = s.parsed.ListOtherEncodings()
	}
	s.handler.reputation.RecordRequest(s.client, s.isVerified)
	return err
}

func (s *submission) forwardEntry(ctx context.Context) (receipt, error) {
	s.forwarded.Watermark = s.miss.Watermark
	leaf := s.forwarded.Leaf
	size := len(leaf.Bytes())
	for _, issuer := range s.forwarded.Issuers {
		size += len(issuer.DER)
	}
	s.batch, s.batchPosition = s.shard.submissions.joinBatch(s.forwarded, size)
	result, err := s.batch.waitForResult(ctx, s.batchPosition)
	if err != nil {
		return receipt{}, refusal.SequencerUnavailable.Wrap(err)
	}
	switch result.Outcome {
	case sequencer.Committed:
		return result.committed, nil
	case sequencer.Unverified:
		return s.verifyDuplicate(ctx, leaf, result.Index, result.Timestamp)
	case sequencer.StaleWatermark:
		s.handler.index.ReportStaleMiss(s.miss)
		s.isMiss = false
		return receipt{}, errStaleWatermark
	case sequencer.Retry:
		return receipt{}, errTakeover
	case sequencer.Overloaded:
		return receipt{}, errOverloaded
	case sequencer.Frozen:
		return receipt{}, errFrozen
	}
	return receipt{}, refusal.Unavailable.Errorf("unknown sequencer outcome %d", result.Outcome)
}

func (s *submission) verifyHit(ctx context.Context, leaf ct.Leaf, hit dedup.Result) (receipt, error) {
	if !s.isVerified {
		s.priority = priorityDuplicate
		if err := s.checkAdmission(); err != nil {
			return receipt{}, err
		}
		wait.Sleep(ctx, s.handler.duplicates.planDelay(s.handler.congestion.GetExcessLatency(), time.Since(hit.Timestamp.Time())))
	}
	logged, err := s.verifyDuplicate(ctx, leaf, hit.Index, hit.Timestamp)
	if errors.Is(err, tiles.ErrNotIncluded) || errors.Is(err, tiles.ErrNotFound) {
		s.handler.index.ReportFalseHit(s.shard.Signer.Name, leaf.Key(), hit)
	}
	return logged, err
}

// verifyDuplicate checks an untrusted index and timestamp. The leaf hash covers
// everything that the receipt signs.
func (s *submission) verifyDuplicate(ctx context.Context, leaf ct.Leaf, index ct.LeafIndex, timestamp ct.Timestamp) (receipt, error) {
	leaf.Assign(index, timestamp)
	if err := s.handler.tiles.VerifyInclusion(ctx, s.shard.Signer.Name, index, leaf.Hash()); err != nil {
		return receipt{}, refusal.DuplicateUnverified.Wrap(err)
	}
	return receipt{leaf: leaf, isDuplicate: true}, nil
}

// runOnProcessor skips work whose client has gone, which CAs do routinely.
func (s *submission) runOnProcessor(ctx context.Context, priority admission.Priority, work func() error) error {
	return s.handler.processors.runWork(ctx, priority, s.client, func() error {
		if s.clientContext.Err() != nil {
			return errClientGone
		}
		return work()
	})
}
