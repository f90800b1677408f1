package diagnosis

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// A node with more than maxUnplannedBootCount in RestartWindow is reported. deploy/alerts.yml has the same values.
const (
	RestartWindow         = 30 * time.Minute
	maxUnplannedBootCount = 3
)

// minFreeBytes is the last reported free space below which a full disk may be why a node is down.
const minFreeBytes = 1e9

func (c Cluster) listDownNodes() []topology.NodeName {
	return c.selectNodes(func(node Node) bool { return node.State == topology.StateDown })
}

// isReplaced reports whether node is drained, and enough other hosts have each of its roles.
func (c Cluster) isReplaced(node Node) bool {
	return node.Draining && !slices.ContainsFunc(node.Roles, func(role topology.Role) bool {
		var successors []topology.Node
		for _, other := range c.Nodes {
			if other.HasRole(role) && !other.Draining {
				successors = append(successors, other.Node)
			}
		}
		return topology.CountHosts(successors) < topology.GetMinHostCount(role, c.WriteSetSize)
	})
}

// listFailedNodes omits the replaced nodes, which may be stopped. DiagnoseRedundancy reports what an incomplete drain has left.
func (c Cluster) listFailedNodes() []topology.NodeName {
	return c.selectNodes(func(node Node) bool { return node.State == topology.StateDown && !c.isReplaced(node) })
}

// collectLines returns the nodes for which listLines returns any, and those lines with their node's name.
func (c Cluster) collectLines(listLines func(Node) []string) (names []topology.NodeName, details []string) {
	names = c.selectNodes(func(node Node) bool {
		lines := listLines(node)
		for _, line := range lines {
			details = append(details, fmt.Sprintf("node %s %s", node.Name, line))
		}
		return len(lines) > 0
	})
	return names, details
}

func addPrefix(prefix string, lines []string) (prefixed []string) {
	for _, line := range lines {
		prefixed = append(prefixed, prefix+line)
	}
	return prefixed
}

// describeDownNodes sets neither Health nor Effect.
func (c Cluster) describeDownNodes(names []topology.NodeName, consequence string) Finding {
	finding := Finding{
		Cause:    formatClause("Node", names, "does", "do") + " not answer" + consequence + ".",
		NextStep: fmt.Sprintf("Start or reconnect %s. If a node runs, `journalctl -u tilelog` gives the cause, such as a full disk. ", formatNames("node", names)),
	}
	if len(c.listPossibleHolders()) > 0 {
		finding.NextStep += "Erase no disk unless every shard that is not created is new."
	} else {
		finding.NextStep += `If a machine is lost, follow "Replace a dead host" in the runbook.`
	}
	for _, name := range names {
		node := c.findNode(name)
		detail := fmt.Sprintf("node %s does not answer at %s", name, node.Address)
		switch {
		case strings.Contains(node.Error, clockAlertText):
			detail += ", and takes the operator's certificate for expired or not yet valid; check the node's clock"
		case node.Fault != "":
			detail += ", and last reported that it waits for " + node.Fault
		case node.FreeBytes > 0 && node.FreeBytes < minFreeBytes:
			detail += fmt.Sprintf(", and last reported only %s of free disk space", humanize.Bytes(node.FreeBytes))
		}
		finding.Details = append(finding.Details, detail)
	}
	return finding
}

func (c Cluster) diagnoseDownNodes() []Finding {
	finding := c.describeDownNodes(c.listFailedNodes(), "")
	finding.Health, finding.Effect = Degraded, "The log keeps serving, but tolerates fewer failures."
	if names := c.selectShards(func(shard Shard) bool { return len(c.listMissingCopies(shard)) > 0 }); len(names) > 0 {
		finding.Effect += fmt.Sprintf(" Copies of %s are missing.", c.formatShards(names))
	}
	drained := c.selectNodes(func(node Node) bool { return node.State == topology.StateDown && c.isReplaced(node) })
	return slices.Concat(reportIf(len(finding.Details) > 0, finding), reportIf(len(drained) > 0, Finding{
		Health: Healthy, Cause: formatClause("Node", drained, "was drained and does", "were drained and do") + " not answer.",
		Effect: "No new data is placed there.", NextStep: "If a host will not return, follow \"Remove a node\" in the runbook.",
	}))
}

func (c Cluster) diagnoseLock() []Finding {
	return reportIf(c.LockError != nil, Finding{
		Health: Degraded, Cause: "The lock does not answer.", Effect: "No shard commits while this lasts.",
		NextStep: "Check the disks of the lock nodes and the network between them, or the etcd cluster of `external_lock`.",
	})
}

func (c Cluster) diagnoseLockAlarms() []Finding {
	var details []string
	for _, alarm := range c.LockAlarms {
		details = append(details, fmt.Sprintf("etcd member %x has the alarm %s", alarm.MemberID, alarm.Alarm))
	}
	return reportIf(len(details) > 0, Finding{
		Health: Degraded, Cause: "The external lock has an alarm.", Details: details,
		Effect:   "etcd refuses writes, so a node cannot start, and commits can stop.",
		NextStep: "For NOSPACE, run `etcdctl defrag` on each member or raise its quota, and then run `etcdctl alarm disarm`.",
	})
}

func (c Cluster) diagnoseRecovery() []Finding {
	recovering := c.selectNodes(func(node Node) bool { return node.State == topology.StateRecovering })
	_, waits := c.collectLines(func(node Node) []string { return addPrefix("is waiting: ", node.Waiting) })
	misconfigured, _ := c.compareConfigurations()
	verifying, unverified := c.collectLines(func(node Node) []string {
		if slices.Contains(misconfigured, node.Name) {
			return nil // Its verification may be waiting for the operator.
		}
		return addPrefix("has not verified ", node.Unverified)
	})
	return slices.Concat(reportIf(len(recovering) > 0, Finding{
		Health: Degraded, Cause: formatClause("Node", recovering, "is", "are") + " recovering.", Details: waits,
		Effect:   "The log keeps serving, but tolerates fewer failures.",
		NextStep: "Wait, and stop no other node. If the details do not change, check the peer and lock ports in both directions.",
	}), reportIf(len(verifying) > 0, Finding{
		Health: Healthy, Cause: formatClause("Node", verifying, "is", "are") + " verifying stored data.", Details: unverified,
		Effect: "Clients are unaffected.", NextStep: "None is needed.",
	}))
}

// compareConfigurations compares each node with the observer and with the other nodes, because the
// observer may be the one that is outdated.
func (c Cluster) compareConfigurations() (names []topology.NodeName, details []string) {
	logIDs, sourceCount := map[ct.ShardName][]byte{}, 0
	for _, node := range c.Nodes {
		for i, shard := range node.Shards[:min(len(node.Shards), len(node.LogIDs))] {
			logIDs[shard.Name] = node.LogIDs[i]
		}
		if node.EvidenceSourceCount != nil {
			sourceCount = max(sourceCount, *node.EvidenceSourceCount)
		}
	}
	for _, shard := range c.Shards {
		logIDs[shard.Name] = shard.LogID
	}
	return c.collectLines(func(node Node) (lines []string) {
		if !node.isDescribed() {
			return nil
		}
		for name, expected := range logIDs {
			if !slices.ContainsFunc(node.LogIDs, func(id []byte) bool { return bytes.Equal(id, expected) }) {
				lines = append(lines, fmt.Sprintf("lacks shard %s", name))
			} else if own, _ := node.findShard(name); own.HasDifferentSettings {
				lines = append(lines, fmt.Sprintf("has settings for shard %s that differ from the replicated ones, which apply", name))
			}
		}
		if node.WriteSetSize != c.WriteSetSize {
			lines = append(lines, fmt.Sprintf("has write_set_size %d, expected %d", node.WriteSetSize, c.WriteSetSize))
		}
		if count := node.EvidenceSourceCount; count != nil && *count < sourceCount {
			lines = append(lines, fmt.Sprintf("has %d sources of outside evidence, expected %d", *count, sourceCount))
		}
		return lines
	})
}

func (c Cluster) diagnoseOperatorDirectory() []Finding {
	return reportIf(c.UnknownShardError != nil, Finding{
		Health: Degraded, Cause: "The operator directory lacks a shard.", Details: []string{fmt.Sprint(c.UnknownShardError)},
		Effect:   "This status omits that shard, and `tilelog node drain` and `tilelog node remove` are refused.",
		NextStep: "Use the operator directory that `tilelog apply` wrote for the current cluster file.",
	})
}

func (c Cluster) diagnoseConfiguration() []Finding {
	names, details := c.compareConfigurations()
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, Cause: formatClause("Node", names, "runs", "run") + " with a different configuration.", Details: details,
		Effect:   "A node answers 404 for a shard that it lacks, and ignores outside evidence that it lacks. A shard's settings change only once a majority of its write set has them.",
		NextStep: "Run `tilelog apply` with the current cluster file.",
	})
}

func (c Cluster) diagnoseEvidence() []Finding {
	names, details := c.collectLines(func(node Node) []string { return addPrefix("reports: ", node.LaggingEvidence) })
	return reportIf(len(names) > 0 && !c.hasBucketOutage(), Finding{
		Health: Degraded, Cause: "A witness or the mirror is not current.", Details: details,
		Effect:   "Receipts are unaffected, but that source cannot reveal a rollback of every machine to a time within its lag.",
		NextStep: "Check that source. The log of the reporting node has the error.",
	})
}

func (c Cluster) diagnoseRestarts() []Finding {
	names, details := c.collectLines(func(node Node) []string {
		if node.UnplannedBootCount <= maxUnplannedBootCount {
			return nil
		}
		return []string{fmt.Sprintf("started %d times in %.0f minutes without having been asked to stop", node.UnplannedBootCount, RestartWindow.Minutes())}
	})
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, IsAdvisory: true, Cause: formatClause("Node", names, "restarts", "restart") + " repeatedly.", Details: details,
		Effect:   "During each restart the log tolerates fewer failures, and receipts may be delayed.",
		NextStep: "Read `journalctl -u tilelog` on the host, and look for disk faults or a lack of memory. `systemctl restart tilelog` resets the count.",
	})
}

func (c Cluster) diagnoseReloads() []Finding {
	names, details := c.collectLines(func(node Node) []string {
		if node.ReloadError == "" {
			return nil
		}
		return []string{"reports: " + node.ReloadError}
	})
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, IsAdvisory: true, Cause: fmt.Sprintf("The installed configuration is not loaded on %s.", formatNames("node", names)), Details: details,
		Effect:   "The previous configuration stays in use. A node cannot start with an invalid file.",
		NextStep: "Correct the file or restart the node, as the error says. `tilelog apply` does both.",
	})
}

func (c Cluster) diagnoseRoots() []Finding {
	names, details := c.collectLines(func(node Node) []string { return addPrefix("fails at step ", node.RootsErrors) })
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, IsAdvisory: true, Cause: fmt.Sprintf("The accepted roots cannot be updated on %s.", formatNames("node", names)), Details: details,
		Effect:   "The previous roots stay in use. A node cannot start with an unusable roots file.",
		NextStep: "Correct the file or URL that the error names, and run `tilelog apply`.",
	})
}

// NewStartupReport is the report of a node that cannot observe the cluster yet.
func NewStartupReport(name topology.NodeName, waiting []string) Report {
	return Report{Degraded, []Finding{{
		Health: Degraded, Cause: fmt.Sprintf("Node %s is starting.", name), Details: addPrefix("it is waiting: ", waiting),
		Effect: "It serves nothing, and does not know the state of the other nodes.", NextStep: "Open the status page of another node, or run `tilelog status`.",
	}}}
}
