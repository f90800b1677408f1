package machine

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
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

// checkForRollback refuses a tail that may lack something acknowledged. Within the
// fault model every check passes; none can make a takeover skip a step.
func (t *term) checkForRollback(reports protocol.Reports, adopted protocol.Head) error {
	halt := func(evidence string) error {
		return fmt.Errorf("%w: %s. Members: %s. Bring back the members' latest data directories, then run `tilelog recover`",
			ErrHalted, evidence, describeMembers(reports, adopted.Membership))
	}
	// haltUntilCovered stores signed, with a new epoch, so that its source need not answer again.
	haltUntilCovered := func(signed ct.TreeHead, evidence string) error {
		t.restriction = t.restriction.Merge(protocol.Restriction{RequiredHead: signed})
		return errors.Join(halt(evidence), t.claimEpoch())
	}
	// While the lock holds the genesis head, nothing was ever committed.
	isNew := t.record.Head.Epoch.Counter == 0 && (adopted.Size == 0 || !t.record.Head.IsCreated() && adopted.CommittedSize == 0)
	if stored := reports.FindLatestHead(protocol.Head{}); !isNew && (t.record.Head.IsAfter(stored) || !stored.Covers(t.record.Head.TreeHead)) {
		return halt(fmt.Sprintf("no member's tail extends the lock's tree of size %d", t.record.Head.Size))
	}
	for _, report := range reports {
		if report.Checkpoint.Note == nil || adopted.Covers(report.Checkpoint.TreeHead) {
			continue
		}
		if checkpoint, err := t.signer.VerifyCheckpoint(report.Checkpoint.Note); err == nil && !adopted.Covers(checkpoint.TreeHead) {
			return haltUntilCovered(checkpoint.TreeHead, fmt.Sprintf("%s holds a checkpoint of size %d that is ahead of every tail", report.Member, checkpoint.Size))
		}
	}
	if required := t.restriction.RequiredHead; !adopted.Covers(required) {
		evidence := fmt.Sprintf("an operator or outside evidence has a checkpoint of size %d or more, with timestamp %d, that is ahead of every tail",
			required.Size, required.Timestamp)
		if t.record.RequiredHead != required { // The claim of a renewal carries no restriction.
			return haltUntilCovered(required, evidence)
		}
		return halt(evidence)
	}
	if adopted.Membership.HasMajority(reports.IsTrusted) {
		return nil
	}

	// No running majority remembers the log, so the disks are all there is.
	isIntact := func(member topology.NodeName) bool {
		report := reports.Get(member)
		return reports.Contains(member) && !report.Suspect && (isNew || report.Head.Exists() && !reports.IsRolledBack(member))
	}
	if !adopted.Membership.IntersectsEveryMajority(isIntact) {
		return halt("a majority of the write set has a copied, damaged, rolled back, empty or missing data directory")
	}
	evidence, err := t.fetchEvidence()
	// A source that stopped following long ago must not stand in for a silent one.
	isSufficient := err == nil || errors.Is(err, ErrPartialEvidence) && isEvidenceRecent(evidence, adopted.TreeHead)
	signed := evidence
	if evidence.Root == (ct.Hash{}) {
		// A witness's size is unsigned, so it must not restrict the shard for good.
		signed.Size, evidence.Root = 0, adopted.Root
	}
	if !adopted.Covers(evidence) {
		return haltUntilCovered(signed, fmt.Sprintf("outside evidence has a checkpoint of size %d that is ahead of every tail", evidence.Size))
	}
	if !isSufficient {
		return fmt.Errorf("waiting for a witness or the mirror to answer: %w", err)
	}
	return nil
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

// listAcceptedTimestamps returns the value of Head.AcceptedTimestamps.
func (t *term) listAcceptedTimestamps(writeSet protocol.WriteSet) []ct.Timestamp {
	timestamps := make([]ct.Timestamp, len(writeSet))
	for i, member := range writeSet {
		if f := t.findFollower(member); f != nil {
			timestamps[i] = f.acceptedTimestamp
		}
	}
	return timestamps
}

func (t *term) fetchEvidence() (ct.TreeHead, error) {
	return awaitResult(t, func(callback func(ct.TreeHead, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
}

func describeMembers(reports protocol.Reports, membership protocol.Membership) string {
	var descriptions []string
	for _, member := range membership.Members() {
		descriptions = append(descriptions, reports.DescribeMember(member))
	}
	return strings.Join(descriptions, "; ")
}
