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
		verdict.ReasonHistoryUnverified, "The mirror cannot confirm that the nodes have the latest history.",
		"If no host was restored from a snapshot and no copy of the hosts exists, run `tilelog recover`. " +
			`Otherwise that command forks the log; see "The mirror cannot confirm the history" in the runbook.`,
	},
	{
		verdict.ReasonMirrorUnavailable, "The mirror does not answer after a cold start.",
		`Repair the mirror or its credentials. If that is impossible, follow "A power cut while the mirror is down" in the runbook.`,
	},
}

// describeTakeoverErrors explains a stalled shard whose members and lock answer.
func (c Cluster) describeTakeoverErrors(shard Shard) Finding {
	finding := Finding{Cause: "No sequencer commits.", NextStep: `Follow "A shard signs nothing" in the runbook.`}
	errorsByReason := map[verdict.Reason][]string{}
	for _, node := range c.Nodes {
		if own, _ := node.findShard(shard.Name); own.TakeoverError != "" {
			finding.Cause = "No sequencer can take over."
			finding.Details = append(finding.Details, own.TakeoverError)
			errorsByReason[own.TakeoverReason] = append(errorsByReason[own.TakeoverReason], own.TakeoverError)
		}
	}
	for _, known := range refusalFindings {
		if details := errorsByReason[known.reason]; len(details) > 0 {
			return Finding{Cause: known.cause, NextStep: known.nextStep, Details: details}
		}
	}
	return finding
}
