package diagnosis

import "strings"

// IsHistoryUnverified reports whether takeoverError is that of a shard that signs only after `tilelog recover`
// or, after a suspension, an answer of the mirror.
func IsHistoryUnverified(takeoverError string) bool {
	return strings.Contains(takeoverError, "the mirror cannot rule out a restore or a copy")
}

func describeUnverifiedHistory(takeoverErrors []string) Finding {
	return Finding{
		Cause: "The mirror cannot confirm that the nodes have the latest history.", Details: takeoverErrors,
		NextStep: "If no host was restored from a snapshot and no copy of the hosts exists, run `tilelog recover`. " +
			`Otherwise that command forks the log; see "The mirror cannot confirm the history" in the runbook.`,
	}
}
