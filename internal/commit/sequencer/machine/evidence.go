package machine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrPartialEvidence accompanies the outside evidence if only some sources answered.
var ErrPartialEvidence = errors.New("the sources that answer lag too far behind to rule out a rollback")

// Evidence is what the sources outside the cluster know about a shard.
type Evidence struct {
	// Head is the newest tree head of any source, or zero. Its root is zero if only the size is known.
	Head ct.TreeHead
	// SourceHeads has the head of each source that has answered.
	SourceHeads []ct.TreeHead
	// HasMirror reports whether a mirror is configured. Mirror is nil unless it has answered.
	HasMirror bool
	Mirror    *MirrorEvidence
	// PartialMirror replaces Mirror if only its field Complete is known.
	PartialMirror *MirrorEvidence
}

// MirrorEvidence is a shard's state in the mirror.
type MirrorEvidence struct {
	Generation protocol.Generation
	// Signed is the newest checkpoint recorded. Complete is the newest whose tiles are uploaded.
	Signed, Complete ct.TreeHead
}

// checkCurrent refuses a head from an outage of the mirror, which would not know of a later history either.
func (m MirrorEvidence) checkCurrent(head protocol.Head) error {
	recordedTimestamp := max(m.Signed.Timestamp, m.Complete.Timestamp)
	if recordedTimestamp >= head.MirrorRequirement.MinTimestamp {
		return nil
	}
	if recordedTimestamp == 0 {
		return newUnverifiedHistoryError(errors.New("it has no checkpoint of the shard"))
	}
	return newUnverifiedHistoryError(fmt.Errorf("its newest checkpoint is %v older than the write set's state",
		head.Timestamp.Time().Sub(recordedTimestamp.Time()).Round(time.Second)))
}

// errUnverifiedHistory has the text by which package diagnosis recognizes it.
var errUnverifiedHistory = errors.New("the mirror cannot rule out a restore or a copy of the cluster")

func newUnverifiedHistoryError(cause error) error {
	return fmt.Errorf("%w: %w; if no host was restored from a snapshot and no copy of the hosts exists, run `tilelog recover`", errUnverifiedHistory, cause)
}

// maxContactInterval bounds the time in which a serving sequencer updates a mirror that
// answers, also if its previous request timed out.
const maxContactInterval = 4 * time.Second

// claimTimeout covers a read and a write of the mirror.
const claimTimeout = 2 * callTimeout

// A source that was healthy when the tail was written is within these limits of it.
const (
	maxEvidenceLagMilliseconds = protocol.MaxEvidenceLagMilliseconds
	maxEvidenceLagEntries      = 8192
)

// isEvidenceRecent judges a witness by its size, because it reveals no timestamp.
func isEvidenceRecent(evidence, adopted ct.TreeHead) bool {
	if evidence.Size == adopted.Size || evidence.Timestamp+maxEvidenceLagMilliseconds >= adopted.Timestamp {
		return true
	}
	return evidence.Root == ct.Hash{} && evidence.Size > 0 && evidence.Size+maxEvidenceLagEntries >= adopted.Size
}

func (e Evidence) hasRecentSource(adopted ct.TreeHead) bool {
	isRecent := func(head ct.TreeHead) bool { return isEvidenceRecent(head, adopted) }
	return isRecent(e.Head) || slices.ContainsFunc(e.SourceHeads, isRecent)
}

// checkOutsideEvidence refuses a cold start on a tail that a witness or the mirror is ahead
// of. With a mirror, it proposes the next generation.
func (t *takeover) checkOutsideEvidence(reports protocol.Reports, adopted protocol.Head) error {
	if adopted.IsPinned() {
		return nil // The shard signs no checkpoint, so it cannot fork.
	}
	t.needsOutsideEvidence = true
	survey := t.surveyStandbys(adopted, t.hasRunningMember(reports, adopted))
	if err := t.checkSurveyedSources(survey, adopted, t.hasRunningMember(reports, adopted)); err != nil {
		return err
	}
	evidence, err := t.fetchEvidence()
	if conflict := evidence.checkCoveredBy(adopted); conflict != nil {
		signed := evidence.Head
		if signed.Root == (ct.Hash{}) {
			signed.Size = 0 // A witness's size is unsigned, so it must not restrict the shard permanently.
		}
		return t.haltUntilCovered(reports, adopted, signed, conflict.Error())
	}
	if conflict := errors.Join(evidence.checkGeneration(adopted), evidence.checkDirectories(reports)); conflict != nil {
		return newRollbackError(reports, adopted, conflict.Error())
	}
	for _, node := range slices.Sorted(maps.Keys(survey.observedCommitSizes)) {
		if err := checkObservedCommit(reports, adopted, node, survey.observedCommitSizes[node]); err != nil {
			return err
		}
	}
	if evidence.HasMirror && evidence.Mirror == nil {
		return fmt.Errorf("waiting for the mirror, which alone can show that no copy of this cluster is running: %w", err)
	}
	// A source that stopped following long ago must not replace a silent one.
	if err != nil && (!errors.Is(err, ErrPartialEvidence) || !evidence.hasRecentSource(adopted.TreeHead)) {
		return fmt.Errorf("waiting for a witness to answer: %w", err)
	}
	if evidence.Mirror == nil {
		return nil
	}
	if err := evidence.Mirror.checkCurrent(adopted); err != nil && !t.hasRunningMember(reports, adopted) && !t.isRecoveringByOperator() {
		return err
	}
	return t.proposeGeneration(*evidence.Mirror, adopted)
}

// hasRunningMember reports whether every majority has a member whose memory rules out a rollback.
func (t *takeover) hasRunningMember(reports protocol.Reports, adopted protocol.Head) bool {
	return adopted.Membership.IntersectsEveryMajority(reports.IsTrusted) && !t.wasSuspendedAt(adopted)
}

func (t *term) isRecoveringByOperator() bool {
	return t.cause == CauseOperatorRecovery && !t.head.Exists()
}

// proposeGeneration sets t.claim.
func (t *takeover) proposeGeneration(mirror MirrorEvidence, adopted protocol.Head) error {
	// These disks are from an outage of the mirror. If they are a copy, the original
	// must get the time to update the mirror, which then refuses the claim.
	if mirror.Signed.Timestamp != 0 && adopted.Timestamp.Time().Sub(mirror.Signed.Timestamp.Time()) > maxContactInterval {
		t.waitUntil(maxContactInterval, func() bool { return false })
	}
	number := max(mirror.Generation.Number, adopted.Generation.Number) + 1
	t.committer.claim.proposed = protocol.Generation{Number: number, Nonce: t.env.Random(), ParentTimestamp: adopted.Timestamp}
	t.committer.claim.current = t.committer.claim.proposed
	if adopted.Generation.Number > mirror.Generation.Number && adopted.Generation != t.record.Head.Generation {
		// An earlier cold start was interrupted. Its claim may still arrive, so it is completed first.
		t.committer.claim.current = adopted.Generation
	}
	return t.err
}

func (e Evidence) checkCoveredBy(head protocol.Head) error {
	known := e.Head
	known.Root = cmp.Or(known.Root, head.Root)
	if !head.Covers(known) {
		return fmt.Errorf("outside evidence has a checkpoint of size %d that is ahead of every tail", known.Size)
	}
	return nil
}

// checkGeneration lets an imported tree, whose head has no epoch, continue any generation
// whose checkpoints it covers.
func (e Evidence) checkGeneration(head protocol.Head) error {
	if e.Mirror == nil || head.Epoch.Counter == 0 && e.Mirror.Signed.Timestamp > e.Mirror.Generation.ParentTimestamp {
		return nil
	}
	return head.Generation.CheckSucceeds(e.Mirror.Generation, e.Mirror.Signed.Timestamp)
}

// checkDirectories refuses to create a shard if all members may have been restored from
// before an earlier creation, and no mirror would know of it.
func (e Evidence) checkDirectories(reports protocol.Reports) error {
	if e.HasMirror || slices.ContainsFunc(reports, func(report protocol.Report) bool { return !report.Suspect }) {
		return nil
	}
	return fmt.Errorf("every member's data directory is a file copy, and no mirror shows that the shard is new; "+
		"if this cluster has never served it, stop node %s, delete the shard's directory under wal/, and start the node", reports[0].Member)
}

func (t *takeover) fetchEvidence() (Evidence, error) {
	return awaitResult(t, func(callback func(Evidence, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
}

// generationClaim is a term's progress in claiming generations from the mirror. It is zero if the term needs none.
type generationClaim struct {
	// current is the generation of new heads: an interrupted one until its claim succeeds, and then proposed.
	current, proposed    protocol.Generation
	isPending, isGranted bool
}

// claimGeneration reports whether a durable head of generation may be committed, and otherwise
// starts its claim. An interrupted generation is never committed, because a copy of the cluster may hold it too.
func (c *committer) claimGeneration(generation protocol.Generation) bool {
	claim := &c.claim
	if claim.proposed == (protocol.Generation{}) {
		return true
	}
	if generation == claim.current && !claim.isGranted && !claim.isPending {
		claim.isPending = true
		c.env.ClaimGeneration(c.signer.Name, generation, claimTimeout, c.finishClaim)
	}
	return generation == claim.proposed && claim.isGranted
}

func (c *committer) finishClaim(err error) {
	claim := &c.claim
	switch claim.isPending = false; {
	case c.err != nil:
	case errors.As(err, new(*protocol.SupersededError)):
		c.fail(fmt.Errorf("%w: %w", ErrHalted, err))
	case err != nil:
		c.hasFailedClaim = true
		c.fail(fmt.Errorf("waiting for the mirror to grant generation %v: %w", claim.current, err))
	case claim.current == claim.proposed:
		claim.isGranted = true
	default:
		claim.current = claim.proposed
		c.cutBatch()
	}
	c.shard.advance()
}

// Halt ends the shard's signing permanently: on this node at once, and on all others as
// soon as the lock accepts the reason. The caller must have signed proof of a fork.
func (m *Machine) Halt(name ct.ShardName, reason string, done func(error)) {
	m.runCommand(name, done, func(s *shard) error {
		s.haltPermanently(reason)
		done(nil)
		return nil
	})
}

func (s *shard) haltPermanently(reason string) {
	if s.restriction.ForkReason == "" {
		s.restriction.ForkReason, s.nextHintTime = reason, time.Time{}
		s.logger.Error("halting the shard", "reason", reason)
		s.refreshHint()
		s.replicateRestriction()
	}
}

func (s *shard) checkForFork() error {
	if s.restriction.ForkReason == "" {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrHalted, s.restriction.ForkReason)
}
