package diagnosis

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/traffic"
)

const (
	// minErrorRate, per second, keeps a few requests to an idle log from being a finding.
	minErrorRate = 1
	// maxRefusedShare is that of the alert TilelogSubmissionsRefused.
	maxRefusedShare = 0.01
	// Any public log receives invalid submissions, so they are a finding only as a majority.
	majorityShare = 0.5
)

const overloadStep = "The nodes are overloaded. Add a node, or find the heaviest clients with `tilelog status --clients` and set `client_limits`."

var nextStepsByCause = map[refusal.Cause]string{
	refusal.Cause(chain.ReasonUnknownRoot):        `If the log should accept these chains, follow "Add a root" in the runbook.`,
	refusal.Cause(chain.ReasonNotAfterOutOfRange): "Compare the client's log list with the ranges in `tilelog shard list`.",
	refusal.UnknownShard.Cause:                    "Compare the client's log list with the names in `tilelog shard list`.",
	refusal.QueueDelay.Cause:                      overloadStep,
	refusal.MemoryLimit.Cause:                     overloadStep,
	refusal.ClientLimit.Cause:                     overloadStep,
	refusal.RateLimit.Cause:                       "If the client is legitimate, raise `client_limits` or exempt the client.",
}

// MergeTraffic sums the reports of the described nodes.
func (c Cluster) MergeTraffic() (submissions, reads traffic.Report) {
	var submissionReports, readReports []traffic.Report
	for _, node := range c.Nodes {
		submissionReports, readReports = append(submissionReports, node.Submissions), append(readReports, node.Reads)
	}
	return traffic.MergeReports(submissionReports), traffic.MergeReports(readReports)
}

// isRefusal distinguishes a lack of capacity or availability from a client's error. Other findings
// report a shard that is suspended or not created.
func isRefusal(item traffic.ErrorRate) bool {
	hasOwnFinding := item.Cause == refusal.ShardNotCreated.Cause || item.Cause == refusal.ShardSuspended.Cause
	return item.Status == http.StatusServiceUnavailable && !hasOwnFinding || item.Status == http.StatusTooManyRequests
}

// isRejection excludes the answer of a frozen or suspended shard, which the operator has asked for.
func isRejection(item traffic.ErrorRate) bool {
	return !isRefusal(item) && item.Cause != refusal.ShardFrozen.Cause && item.Cause != refusal.ShardSuspended.Cause
}

// summarizeErrors returns the share of requests with a matching error, the most frequent cause, and a sample of each cause.
func summarizeErrors(report traffic.Report, matches func(traffic.ErrorRate) bool) (share float64, mainCause refusal.Cause, details []string) {
	var rate float64
	for _, item := range report.Errors {
		if item.PerSecond > 0 && matches(item) && len(item.Samples) > 0 {
			rate, mainCause = rate+item.PerSecond, cmp.Or(mainCause, item.Cause)
			details = append(details, fmt.Sprintf("%s, for %.0f%% of attempts, such as from %s: %s",
				item.Cause, 100*item.PerSecond/report.PerSecond.Requests, item.Samples[0].Client, item.Samples[0].Message))
		}
	}
	if rate < minErrorRate {
		return 0, "", nil
	}
	return rate / report.PerSecond.Requests, mainCause, details
}

func diagnoseRefusals(report traffic.Report, noun, alert string) []Finding {
	share, cause, details := summarizeErrors(report, isRefusal)
	return reportIf(share > maxRefusedShare, Finding{
		Health: Degraded, Cause: fmt.Sprintf("%.0f%% of recent %s were refused, most often with %s.", 100*share, noun, cause), Details: details,
		Effect:   "Clients must retry, or use another log.",
		NextStep: cmp.Or(nextStepsByCause[cause], fmt.Sprintf("If this continues, see %s in the manual's list of alerts.", alert)),
	})
}

func (c Cluster) diagnoseTraffic() []Finding {
	submissions, reads := c.MergeTraffic()
	share, cause, details := summarizeErrors(submissions, isRejection)
	findings := slices.Concat(diagnoseRefusals(submissions, "submissions", "TilelogSubmissionsRefused"), reportIf(share > majorityShare, Finding{
		Health: Degraded, Cause: fmt.Sprintf("%.0f%% of recent submissions were rejected, most often with %s.", 100*share, cause), Details: details,
		Effect: "These submissions get no receipt.", NextStep: cmp.Or(nextStepsByCause[cause], "Contact the client's operator. `client_limits` can limit its rate."),
	}), diagnoseRefusals(reads, "reads", "TilelogReadsRefused"))
	for i := range findings {
		findings[i].IsAdvisory = true
	}
	return findings
}
