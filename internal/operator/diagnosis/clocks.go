package diagnosis

import (
	"fmt"
	"slices"
	"time"
)

// maxClockOffset is the 10 s within which clocks agree, plus the duration of a slow observation.
const maxClockOffset = 15 * time.Second

// clockAlertText is the TLS alert of a node by whose clock the observer's certificate is not valid yet, or has expired.
const clockAlertText = "remote error: tls: expired certificate"

// diagnoseWrongClocks compares each node's clock with the median, because the observer's may be the wrong one.
func (c Cluster) diagnoseWrongClocks() []Finding {
	clocks := []time.Time{c.Time}
	for _, node := range c.Nodes {
		if !node.ClockTime.IsZero() {
			clocks = append(clocks, node.ClockTime)
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	lowMedian, highMedian := clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
	names, details := c.collectLines(func(node Node) []string {
		if node.ClockTime.IsZero() || lowMedian.Sub(node.ClockTime) <= maxClockOffset && node.ClockTime.Sub(highMedian) <= maxClockOffset {
			return nil
		}
		return []string{fmt.Sprintf("has the time %s, expected %s", node.ClockTime.UTC().Format(time.RFC3339), lowMedian.UTC().Format(time.RFC3339))}
	})
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, Cause: formatClause("Node", names, "has", "have") + " a wrong clock.", Details: details,
		Effect:   "The log keeps serving, but tolerates fewer wrong clocks. A timestamp in the future cannot be withdrawn.",
		NextStep: "Correct the time synchronization of the host.",
	})
}
