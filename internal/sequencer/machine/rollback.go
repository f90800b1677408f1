package machine

import (
	"fmt"
	"strings"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/protocol"
	"navarretrust.example/tilelog/internal/topology"
)

// checkForRollback refuses a tail that may lack something acknowledged. Within the
// fault model every check passes; none can make a takeover skip a step.
func (t *term) checkForRollback(reports protocol.Reports, adopted protocol.Head) error {
	halt := func(evidence string) error {
		return fmt.Errorf("%w: %s. Members: %s. Bring back the members' latest data directories, then run `tilelog recover`",
			ErrHalted, evidence, describeMembers(reports, adopted.Membership))
	}
	// While the lock holds the genesis head, nothing was ever committed.
	isNew := t.record.Head.Epoch.Counter == 0 && adopted.Size == 0
	if stored := reports.FindLatestHead(protocol.Head{}); !isNew && (t.record.Head.IsAfter(stored) || !stored.Covers(t.record.Head.TreeHead)) {
		return halt(fmt.Sprintf("no member's tail extends the lock's tree of size %d", t.record.Head.Size))
	}
	for _, report := range reports {
		if report.Checkpoint.Note == nil || adopted.Covers(report.Checkpoint.TreeHead) {
			continue
		}
		if checkpoint, err := t.signer.VerifyCheckpoint(report.Checkpoint.Note); err == nil && !adopted.Covers(checkpoint.TreeHead) {
			return halt(fmt.Sprintf("%s holds a checkpoint of size %d that is ahead of every tail", report.Member, checkpoint.Size))
		}
	}
	if !adopted.Covers(t.operatorEvidence) {
		return halt(fmt.Sprintf("the supplied checkpoint of size %d is ahead of every tail", t.operatorEvidence.Size))
	}
	if adopted.Membership.HasMajority(reports.IsTrusted) {
		return nil
	}

	// No running majority remembers the log, so the disks are all there is.
	isIntact := func(member topology.NodeName) bool {
		report := reports.Get(member)
		return reports.Contains(member) && !report.Suspect && (report.Head.Exists() || isNew)
	}
	if !adopted.Membership.IntersectsEveryMajority(isIntact) {
		return halt("a majority of the write set has a copied, damaged, empty or missing data directory")
	}
	evidence, err := awaitResult(t, func(callback func(ct.TreeHead, error)) { t.env.FetchEvidence(t.signer.Name, callTimeout, callback) })
	if err != nil {
		return fmt.Errorf("waiting for a witness or the mirror to answer: %w", err)
	}
	if !adopted.Covers(evidence) {
		return halt(fmt.Sprintf("outside evidence has a checkpoint of size %d that is ahead of every tail", evidence.Size))
	}
	return nil
}

func describeMembers(reports protocol.Reports, membership protocol.Membership) string {
	var descriptions []string
	for _, member := range membership.Members() {
		descriptions = append(descriptions, reports.DescribeMember(member))
	}
	return strings.Join(descriptions, "; ")
}
