package machine

import (
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrPartialEvidence accompanies the outside evidence if only some sources answered.
var ErrPartialEvidence = errors.New("the sources that answer lag too far behind to rule out a rollback")

// A source that was healthy when the tail was written is within these limits of it.
const (
	maxEvidenceLagMilliseconds = 10_000
	maxEvidenceLagEntries      = 8192
)

// isEvidenceRecent judges a witness by its size, because it reveals no timestamp.
func isEvidenceRecent(evidence, adopted ct.TreeHead) bool {
	if evidence.Size == adopted.Size || evidence.Timestamp+maxEvidenceLagMilliseconds >= adopted.Timestamp {
		return true
	}
	return evidence.Root == ct.Hash{} && evidence.Size > 0 && evidence.Size+maxEvidenceLagEntries >= adopted.Size
}

// checkOutsideEvidence refuses a cold start on a tail that a witness or the mirror is ahead of.
func (t *term) checkOutsideEvidence(reports protocol.Reports, adopted protocol.Head) error {
	evidence, err := t.fetchEvidence()
	// A source that stopped following long ago must not stand in for a silent one.
	isSufficient := err == nil || errors.Is(err, ErrPartialEvidence) && isEvidenceRecent(evidence, adopted.TreeHead)
	signed := evidence
	if evidence.Root == (ct.Hash{}) {
		// A witness's size is unsigned, so it must not restrict the shard for good.
		signed.Size, evidence.Root = 0, adopted.Root
	}
	if !adopted.Covers(evidence) {
		return t.haltUntilCovered(reports, adopted, signed, fmt.Sprintf("outside evidence has a checkpoint of size %d that is ahead of every tail", evidence.Size))
	}
	if !isSufficient {
		return fmt.Errorf("waiting for a witness or the mirror to answer: %w", err)
	}
	return nil
}

func (t *term) fetchEvidence() (ct.TreeHead, error) {
	return awaitResult(t, func(callback func(ct.TreeHead, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
}

// Halt ends the shard's signing for good: on this node at once, and on all others as
// soon as the lock accepts the reason. The caller must have signed proof of a fork.
func (m *Machine) Halt(name ct.ShardName, reason string, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		if s.restriction.ForkReason == "" {
			s.restriction.ForkReason, s.nextHintTime = reason, time.Time{}
			s.logger.Error("halting the shard", "reason", reason)
			s.refreshHint()
		}
		done(nil)
		return nil
	})
}

func (s *shard) checkForFork() error {
	if s.restriction.ForkReason == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrHalted, s.restriction.ForkReason)
}
