package diagnosis

import (
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
)

// refusalFindings lists the reasons that have their own next step. An earlier one hides the other
// nodes' errors, which may date from before all members had started.
var refusalFindings = []struct {
	reason          verdict.Reason
	cause, nextStep string
}{
	{
		verdict.ReasonDetachmentInterrupted, "The detachment from the mirror was interrupted.", "Run `tilelog mirror detach` again.",
	},
	{
		verdict.ReasonMembersEmpty, "The members that answer are empty, and only the mirror has the entries.",
		"Start a member with its data directory. If all are lost, run `tilelog recover --from-mirror`.",
	},
	{
		verdict.ReasonRebuiltElsewhere, "The data directories are from before a rebuild from the mirror.",
		"If these machines were replaced, stop and erase them. Only if their replacements are lost too, run `tilelog recover --from-mirror`.",
	},
	{
		verdict.ReasonHistoryUnverified, "The mirror cannot confirm that the nodes have the latest history.",
		"If no host was restored from a snapshot and no copy of the hosts exists, run `tilelog recover`. " +
			`Otherwise that command forks the log; see "The mirror cannot confirm the history" in the runbook.`,
	},
	{
		verdict.ReasonMirrorUnavailable, "The mirror does not answer after a cold start.",
		`Repair the mirror or its credentials. If that is impossible, follow "A power cut while the mirror is down" in the runbook.`,
	},
}

func (c Cluster) listTakeoverErrors(shard Shard, reason verdict.Reason) (texts []string) {
	for _, node := range c.Nodes {
		if own, _ := node.findShard(shard.Name); own.TakeoverReason == reason {
			texts = append(texts, own.TakeoverError)
		}
	}
	return texts
}

// listRingErrors says why a majority does not suffice for a synchronous shard.
func (c Cluster) listRingErrors(shard Shard) []string {
	if !c.isSynchronous(shard) {
		return nil
	}
	return c.listTakeoverErrors(shard, verdict.ReasonNoQuorum)
}

// describeTakeoverErrors explains a stalled shard whose members and lock answer.
func (c Cluster) describeTakeoverErrors(shard Shard) Finding {
	for _, known := range refusalFindings {
		if details := c.listTakeoverErrors(shard, known.reason); len(details) > 0 {
			return Finding{Cause: known.cause, NextStep: known.nextStep, Details: details}
		}
	}
	finding := Finding{Cause: "No sequencer commits.", NextStep: `Follow "A shard signs nothing" in the runbook.`}
	for _, node := range c.Nodes {
		if own, _ := node.findShard(shard.Name); own.TakeoverError != "" {
			finding.Cause = "No sequencer can take over."
			finding.Details = append(finding.Details, own.TakeoverError)
		}
	}
	return finding
}
