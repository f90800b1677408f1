package diagnosis

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
	"navarretrust.example/tilelog/internal/storage/placement"
)

// isStalled does not wait for the longer idle interval of a synchronous shard whose takeover has failed.
func (c Cluster) isStalled(shard Shard) bool {
	mode := shard.MirrorMode
	if slices.ContainsFunc(c.Nodes, func(node Node) bool {
		own, _ := node.findShard(shard.Name)
		return own.TakeoverError != ""
	}) {
		mode = protocol.Asynchronous
	}
	return !shard.IsNotCreated && IsStalled(shard.CheckpointTime, mode, c.Time)
}

func (c Cluster) diagnoseSuspension() []Finding {
	names := c.selectShards(func(shard Shard) bool { return shard.IsSuspended })
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, IsAdvisory: true, Cause: fmt.Sprintf("An operator has suspended %s.", c.formatShards(names)),
		Effect: "New entries get status 503. Reads continue.", NextStep: "Run `tilelog shard resume` when the maintenance is complete.",
	})
}

func (c Cluster) isAnswering(name topology.NodeName) bool {
	return c.findNode(name).State != topology.StateDown
}

// findLatestDescription uses the members' own heads, which need no majority.
func (c Cluster) findLatestDescription(shard Shard) operatorpb.ShardDescription {
	latest := operatorpb.ShardDescription{WriteSet: shard.WriteSet}
	for _, node := range c.Nodes {
		if own, _ := node.findShard(shard.Name); own.HeadTimestamp > latest.HeadTimestamp {
			latest = own
		}
	}
	return latest
}

func (c Cluster) findMembership(shard Shard) protocol.Membership {
	latest := c.findLatestDescription(shard)
	return protocol.Membership{Current: latest.WriteSet, Next: latest.NextWriteSet}
}

// ListAwaitedMembers returns the absent members of a shard that resumes only once they return or
// an operator runs `tilelog recover`. It is empty if too few members answer for that command.
func (c Cluster) ListAwaitedMembers(shard Shard) []topology.NodeName {
	mayBeRecovered := func(name topology.NodeName) bool {
		own, isKnown := c.findNode(name).findShard(shard.Name)
		return c.isAnswering(name) && (own.IsRecovered || !isKnown)
	}
	membership := c.findMembership(shard)
	if !c.isStalled(shard) || !membership.HasMajority(c.isAnswering) || membership.HasTakeoverQuorum(mayBeRecovered, c.isAnswering) {
		return nil
	}
	// Any majority resumes a synchronous shard, unless the bucket answers and appears to have been restored.
	if c.isAwaitingBucket(shard) || c.isSynchronous(shard) && len(c.listRingErrors(shard)) == 0 {
		return nil
	}
	return slices.DeleteFunc(membership.Members(), c.isAnswering)
}

// listStaleMembers returns the answering members with a stale replica, if they leave too few intact ones for `tilelog recover`.
func (c Cluster) listStaleMembers(shard Shard) []topology.NodeName {
	isStale := func(node Node) bool {
		own, _ := node.findShard(shard.Name)
		return own.IsStale
	}
	membership := c.findMembership(shard)
	if membership.IntersectsEveryMajority(func(name topology.NodeName) bool { return c.isAnswering(name) && !isStale(c.findNode(name)) }) {
		return nil
	}
	return c.selectNodes(func(node Node) bool { return isStale(node) && slices.Contains(membership.Members(), node.Name) })
}

// findStallCause leaves Effect unset.
func (c Cluster) findStallCause(shard Shard) Finding {
	if awaited := c.ListAwaitedMembers(shard); len(awaited) > 0 {
		if stale := c.listStaleMembers(shard); len(stale) > 0 {
			return Finding{
				Cause: fmt.Sprintf("%s not answer, and %s an empty, copied or damaged data directory.",
					formatClause("Node", awaited, "does", "do"), formatClause("node", stale, "has", "have")),
				NextStep: fmt.Sprintf("Start %s with the original data directory, and erase no disk: the answering nodes cannot prove that they have every entry. "+
					`See "Too many directories were restored" in the runbook.`, formatNames("node", awaited)),
			}
		}
		return Finding{
			Cause: formatClause("Node", awaited, "does", "do") + " not answer, and no majority of the write set has kept running, as after a power cut.",
			NextStep: fmt.Sprintf("Start %s. If that is impossible, run `tilelog recover`; see \"A machine is lost during a cold start\" in the runbook.",
				formatNames("node", awaited)),
			Details: c.listRingErrors(shard),
		}
	}
	countAnswering := func(role topology.Role) (answeringCount, nodeCount int) {
		names := protocol.WriteSet(c.selectNodes(func(node Node) bool { return node.HasRole(role) }))
		return names.Count(c.isAnswering), len(names)
	}
	if membership := c.findMembership(shard); len(c.listDownNodes()) > 0 && !membership.HasMajority(c.isAnswering) {
		return c.describeDownNodes(c.listDownNodes(), ", so the write set has no majority")
	}
	if answeringCount, nodeCount := countAnswering(topology.RoleLock); nodeCount > 0 && answeringCount <= nodeCount/2 {
		return c.describeDownNodes(c.listDownNodes(), ", so the lock has no majority")
	}
	if answeringCount, nodeCount := countAnswering(topology.RoleSequencer); nodeCount > 0 && answeringCount == 0 {
		return c.describeDownNodes(c.listDownNodes(), ", so no node has the sequencer role")
	}
	if c.LockError != nil {
		return c.diagnoseLock()[0]
	}
	if c.isAwaitingBucket(shard) {
		return c.describeBucketOutage(shard)
	}
	return c.describeTakeoverErrors(shard)
}

// diagnoseStalledShards returns one finding for all shards with the same cause.
func (c Cluster) diagnoseStalledShards() (findings []Finding) {
	stalled, unreadable := map[string][]ct.ShardName{}, map[string][]ct.ShardName{}
	for _, shard := range c.Shards {
		if !c.isStalled(shard) {
			continue
		}
		finding := c.findStallCause(shard)
		if index := slices.IndexFunc(findings, func(other Finding) bool { return other.Cause == finding.Cause }); index >= 0 {
			findings[index].Details = append(findings[index].Details, finding.Details...)
		} else {
			findings = append(findings, finding)
		}
		stalled[finding.Cause] = append(stalled[finding.Cause], shard.Name)
		if shard.CheckpointTime.IsZero() {
			unreadable[finding.Cause] = append(unreadable[finding.Cause], shard.Name)
		}
	}
	for i, finding := range findings {
		finding.Health, finding.Details = Outage, limitDetails(finding.Details)
		finding.Effect = fmt.Sprintf("New submissions to %s get status 503.", c.formatShards(stalled[finding.Cause]))
		if names := unreadable[finding.Cause]; len(names) > 0 {
			finding.Effect += fmt.Sprintf(" So do requests for the checkpoint of %s.", c.formatShards(names))
		}
		findings[i] = finding
	}
	return findings
}

func (c Cluster) formatShards(names []ct.ShardName) string {
	if len(names) == len(c.Shards) && len(names) > 1 {
		return "every shard"
	}
	return formatNames("shard", names)
}

func (c Cluster) listMissingCopies(shard Shard) (lines []string) {
	if shard.IsNotCreated {
		return nil
	}
	addIf := func(condition bool, line string) {
		if condition {
			lines = append(lines, fmt.Sprintf("shard %s: %s", shard.Name, line))
		}
	}
	copyCount := min(c.WriteSetSize, placement.CopyCount)
	memberCount, segmentCount, partitionCount := shard.WriteSet.Count(c.isAnswering), shard.Segments.CountBelow(copyCount), shard.Partitions.CountBelow(copyCount)
	addIf(c.isStalled(shard), "no sequencer commits")
	addIf(memberCount < c.WriteSetSize, fmt.Sprintf("the write set has %d live members, expected %d", memberCount, c.WriteSetSize))
	addIf(!shard.HasSegmentCounts, "the segment redundancy is unknown")
	addIf(segmentCount > 0, fmt.Sprintf("%d segments have fewer than %d copies", segmentCount, copyCount))
	addIf(partitionCount > 0, fmt.Sprintf("%d index partitions have fewer than %d current copies", partitionCount, copyCount))
	return lines
}

// DiagnoseRedundancy returns no finding exactly when every created shard commits with all its copies.
func (c Cluster) DiagnoseRedundancy() []Finding {
	var details []string
	names := c.selectShards(func(shard Shard) bool {
		lines := c.listMissingCopies(shard)
		details = append(details, lines...)
		return len(lines) > 0
	})
	if slices.ContainsFunc(c.Shards, func(shard Shard) bool { return !shard.IsNotCreated && shard.Segments.CountBelow(1) > 0 }) {
		finding := Finding{
			Health: Degraded, Cause: fmt.Sprintf("Copies of %s are missing.", c.formatShards(names)), Details: details,
			Effect:   "Some segments have no copy on a running storage node, so their tiles may be unreadable.",
			NextStep: "Erase no disk and stop no node. Start every former storage node with its data directory and the storage role.",
		}
		// A node that has lost a segment which the bucket lacks is not serving.
		if slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.MirroredLossCount > 0 && node.State.IsServing() }) {
			finding.Effect = "Some segments have no copy on a running storage node. The nodes read and rebuild them from the mirror, which may have their only copy."
			finding.NextStep = "Keep the bucket reachable and unchanged until every node is ready, and erase no disk."
		}
		return []Finding{finding}
	}
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, Cause: fmt.Sprintf("Copies of %s are missing.", c.formatShards(names)), Details: details,
		Effect:   "The log keeps serving, but tolerates fewer failures.",
		NextStep: fmt.Sprintf("Stop no node until the repair ends. It begins within 10 minutes, and needs %d storage hosts that are not draining.", c.WriteSetSize),
	})
}

// listPossibleHolders returns the down storage nodes, if a shard that no answering node holds may exist on them.
func (c Cluster) listPossibleHolders() []topology.NodeName {
	if !slices.ContainsFunc(c.Shards, func(shard Shard) bool { return shard.IsNotCreated }) {
		return nil
	}
	return c.selectNodes(func(node Node) bool { return node.State == topology.StateDown && node.HasRole(topology.RoleStorage) })
}

func (c Cluster) diagnoseCreation() []Finding {
	names := c.selectShards(func(shard Shard) bool { return shard.IsNotCreated && c.findLostShard(shard) == nil })
	finding := Finding{
		Health: Degraded, Cause: formatClause("Shard", names, "is", "are") + " not created.",
		Effect:   "Such a shard serves nothing yet. Other shards are unaffected.",
		NextStep: "For a new shard, run `tilelog shard create`. An imported shard is in this state until `tilelog import cutover`.",
	}
	if slices.ContainsFunc(names, c.isMirrorUnread) {
		finding.NextStep = "The mirror has not answered yet, and may have such a shard from a lost cluster. " + finding.NextStep
	}
	if holders := c.listPossibleHolders(); len(holders) > 0 {
		finding.NextStep = fmt.Sprintf("If such a shard has ever signed, %s may have its only copy: erase no disk, and do not create the shard, which would fork it. ",
			formatNames("node", holders)) + finding.NextStep
	}
	return reportIf(len(names) > 0, finding)
}

func (c Cluster) diagnoseClocks() []Finding {
	names := c.selectShards(func(shard Shard) bool {
		return slices.ContainsFunc(c.Nodes, func(node Node) bool {
			own, _ := node.findShard(shard.Name)
			return own.LacksClockAgreement
		})
	})
	return reportIf(len(names) > 0, Finding{
		Health: Degraded, Cause: fmt.Sprintf("Too few clocks agree in the write set of %s.", c.formatShards(names)),
		Effect:   "The log keeps serving, but cannot confirm its timestamps, and postpones `freeze_at`.",
		NextStep: "Correct the time synchronization of the hosts, and start the nodes that are down.",
	})
}
