package verdict

import (
	"cmp"
	"errors"
	"fmt"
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

// OutsideAnswer is the result of one request to all sources.
type OutsideAnswer struct {
	Evidence
	// Err is set if a source did not answer.
	Err error
	// WasSuspended is the argument of Facts.HasRunningMember, as of the end of the request.
	WasSuspended bool
}

func (a OutsideAnswer) isMirrorSilent() bool { return a.HasMirror && a.Mirror == nil }

// checkAnswered requires the mirror's answer, and lets a recent source replace a silent witness.
func (a OutsideAnswer) checkAnswered(adopted ct.TreeHead) *Refusal {
	if a.isMirrorSilent() {
		return NewRefusal(ReasonMirrorUnavailable, "waiting for the mirror, which alone can show that no copy of this cluster is running: %v", a.Err)
	}
	// A source that stopped following long ago must not replace a silent one.
	if a.Err != nil && (!errors.Is(a.Err, ErrPartialEvidence) || !a.hasRecentSource(adopted)) {
		return NewRefusal(ReasonWitnessUnavailable, "waiting for a witness to answer: %v", a.Err)
	}
	return nil
}

// CheckCurrent refuses a head from an outage of the mirror, which would not know of a later history either.
func (m MirrorEvidence) CheckCurrent(head protocol.Head) *Refusal {
	recordedTimestamp := max(m.Signed.Timestamp, m.Complete.Timestamp)
	if recordedTimestamp >= head.MirrorRequirement.MinTimestamp {
		return nil
	}
	if recordedTimestamp == 0 {
		return NewUnverifiedHistoryRefusal("it has no checkpoint of the shard")
	}
	return NewUnverifiedHistoryRefusal("its newest checkpoint is %v older than the write set's state", head.Timestamp.Time().Sub(recordedTimestamp.Time()).Round(time.Second))
}

// NewUnverifiedHistoryRefusal returns a Refusal with ReasonHistoryUnverified. The arguments format its cause.
func NewUnverifiedHistoryRefusal(format string, arguments ...any) *Refusal {
	return NewRefusal(ReasonHistoryUnverified, "the mirror cannot rule out a restore or a copy of the cluster: %s; "+
		"if no host was restored from a snapshot and no copy of the hosts exists, run `tilelog recover`", fmt.Sprintf(format, arguments...))
}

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

// CheckCoveredBy fails if a source is ahead of head.
func (e Evidence) CheckCoveredBy(head protocol.Head) error {
	known := e.Head
	known.Root = cmp.Or(known.Root, head.Root)
	if !head.Covers(known) {
		return fmt.Errorf("outside evidence has a checkpoint of size %d that is ahead of every tail", known.Size)
	}
	return nil
}

// CheckGeneration lets an imported tree, whose head has no epoch, continue any generation
// whose checkpoints it covers.
func (e Evidence) CheckGeneration(head protocol.Head) error {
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
