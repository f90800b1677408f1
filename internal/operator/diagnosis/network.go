package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// maxHealthCheckAge is twice the longest default interval of common load balancers. deploy/alerts.yml has the same value.
const maxHealthCheckAge = time.Minute

// diagnoseHealthChecks finds nothing unless some node shows that the load balancer uses the health endpoints.
func (c Cluster) diagnoseHealthChecks() []Finding {
	names, details := c.collectLines(func(node Node) []string {
		switch age := node.HealthCheckAge.Round(time.Second); {
		case node.Draining || age <= maxHealthCheckAge:
			return nil
		case node.HasHealthCheck:
			return []string{fmt.Sprintf("was last checked %s ago", age)}
		default:
			return []string{fmt.Sprintf("has not been checked since its start, %s ago", age)}
		}
	})
	return reportIf(len(names) > 0 && slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.HasHealthCheck }), Finding{
		Health: Degraded, IsAdvisory: true, Cause: fmt.Sprintf("No load balancer checks the health of %s.", formatNames("node", names)), Details: details,
		Effect:   "Such a node probably gets no requests from clients.",
		NextStep: "Check that the load balancers run, list each such node, reach its public port, and are in `trusted_proxies`.",
	})
}

// diagnoseLockPorts omits a node that is down or recovering, whose port may be closed.
func (c Cluster) diagnoseLockPorts() []Finding {
	unreachable := map[topology.NodeName]bool{}
	_, details := c.collectLines(func(node Node) (lines []string) {
		for name, address := range node.UnreachableLockPorts {
			if c.findNode(name).State.IsServing() {
				unreachable[name], lines = true, append(lines, fmt.Sprintf("cannot connect to node %s at %s", name, address))
			}
		}
		return lines
	})
	return reportIf(len(unreachable) > 0, Finding{
		Health: Degraded, Cause: fmt.Sprintf("The lock port of %s is unreachable.", formatNames("node", slices.Sorted(maps.Keys(unreachable)))), Details: details,
		Effect:   "The lock may lose its majority at the next failure or restart.",
		NextStep: "Open that port between the lock nodes, in both directions, and restart no node until then.",
	})
}

// NewUnreachableReport is the report of an operator's machine that reaches no seed.
func NewUnreachableReport(errorLines []string) Report {
	return Report{Outage, reportIf(true, Finding{
		Health: Outage, Cause: "No seed node answers this machine.", Details: errorLines,
		Effect:   "Either the log serves nothing, or only this machine cannot reach or authenticate the nodes.",
		NextStep: "Run `tilelog monitor --once` to distinguish these cases. Then start the nodes, or check the peer port and the operator directory.",
	})}
}
