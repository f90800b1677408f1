package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrPartialEvidence accompanies the outside evidence if only some sources answered.
var ErrPartialEvidence = errors.New("the sources that answer lag too far behind to rule out a rollback")

// Evidence is what the sources outside the cluster know about a shard.
type Evidence struct {
	// Head is the newest tree head of any source, or zero. Its root is zero if only the size is known.
	Head ct.TreeHead
	// HasMirror reports whether a mirror is configured. Mirror is nil unless it has answered.
	HasMirror bool
	Mirror    *MirrorEvidence
}

// MirrorEvidence is a shard's state in the mirror.
type MirrorEvidence struct {
	Generation protocol.Generation
	// Signed is the newest checkpoint recorded. Complete is the newest whose tiles are uploaded.
	Signed, Complete ct.TreeHead
}

// maxContactInterval bounds the time in which a serving sequencer updates a mirror that
// answers, also if its previous request timed out.
const maxContactInterval = 4 * time.Second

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

// checkOutsideEvidence refuses a cold start on a tail that a witness or the mirror is ahead
// of. With a mirror, it proposes the next generation.
func (t *term) checkOutsideEvidence(reports protocol.Reports, adopted protocol.Head) error {
	if adopted.IsPinned() {
		return nil // The shard signs no checkpoint, so it cannot fork.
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
	if evidence.HasMirror && evidence.Mirror == nil {
		return fmt.Errorf("waiting for the mirror, which alone can show that no copy of this cluster is running: %w", err)
	}
	// A source that stopped following long ago must not replace a silent one.
	if err != nil && (!errors.Is(err, ErrPartialEvidence) || !isEvidenceRecent(evidence.Head, adopted.TreeHead)) {
		return fmt.Errorf("waiting for a witness to answer: %w", err)
	}
	if mirror := evidence.Mirror; mirror != nil {
		t.claim.proposed = protocol.Generation{Number: mirror.Generation.Number + 1, Nonce: t.env.Random(), ParentTimestamp: adopted.Timestamp}
		return t.prepareClaim(*mirror, reports, adopted)
	}
	return nil
}

// prepareClaim completes what must precede the claim of t.claim.proposed.
func (t *term) prepareClaim(mirror MirrorEvidence, reports protocol.Reports, adopted protocol.Head) error {
	// These disks are from an outage of the mirror. If they are a copy, the original
	// must get the time to update the mirror, which then refuses the claim.
	if mirror.Signed.Timestamp != 0 && adopted.Timestamp.Time().Sub(mirror.Signed.Timestamp.Time()) > maxContactInterval {
		if t.waitUntil(maxContactInterval, func() bool { return false }); t.err != nil {
			return t.err
		}
	}
	// A generation that only a minority holds could be lost after its claim, so it is replaced instead.
	holdsGeneration := func(member topology.NodeName) bool { return reports.Get(member).Head.Generation == adopted.Generation }
	if adopted.Generation.Number <= mirror.Generation.Number || !adopted.Membership.HasMajority(holdsGeneration) {
		return nil
	}
	// An earlier cold start was interrupted, and its claim may still arrive.
	t.claim.proposed.Number = adopted.Generation.Number + 1
	_, err := awaitResult(t, func(callback func(struct{}, error)) {
		t.requestGeneration(adopted.Generation, func(err error) { callback(struct{}{}, err) })
	})
	return err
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
	return errors.New("every member's data directory is a file copy, and no mirror shows that the shard is new; " +
		"if this cluster has never served it, stop one node, delete the shard's directory under wal/, and start the node")
}

func (t *term) fetchEvidence() (Evidence, error) {
	return awaitResult(t, func(callback func(Evidence, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
}

// generationClaim is a term's progress in claiming its generation from the mirror.
type generationClaim struct {
	// proposed is zero unless the term is a cold start.
	proposed             protocol.Generation
	isPending, isGranted bool
}

// claimGeneration reports whether a durable head of generation may be committed, and
// otherwise starts the claim. The lock holds only granted generations, so only a cold
// start, or the takeover that completes one, waits for the mirror.
func (t *term) claimGeneration(generation protocol.Generation) bool {
	if generation == t.record.Head.Generation || t.claim.isGranted {
		return true
	}
	if !t.claim.isPending {
		t.claim.isPending = true
		t.requestGeneration(generation, func(err error) {
			if t.claim.isGranted = err == nil; err != nil {
				t.fail(err)
			}
			t.shard.advance()
		})
	}
	return false
}

func (t *term) requestGeneration(generation protocol.Generation, callback func(error)) {
	t.env.ClaimGeneration(t.signer.Name, generation, callTimeout, func(err error) {
		if errors.As(err, new(*protocol.SupersededError)) {
			err = fmt.Errorf("%w: %w", ErrHalted, err)
		} else if err != nil {
			err = fmt.Errorf("waiting for the mirror to grant generation %v: %w", generation, err)
		}
		callback(err)
	})
}

// Halt ends the shard's signing permanently: on this node at once, and on all others as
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
