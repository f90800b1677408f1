package diagnosis

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// FindMirrorStatus returns the zero value unless the shard's sequencer has reported.
func (c Cluster) FindMirrorStatus(name ct.ShardName) operatorpb.MirrorStatus {
	for _, node := range c.Nodes {
		if own, _ := node.findShard(name); own.MirrorStatus != (operatorpb.MirrorStatus{}) {
			return own.MirrorStatus
		}
	}
	return operatorpb.MirrorStatus{}
}

// isSynchronous also uses the members' own heads, because a shard that has not resumed answers no query.
func (c Cluster) isSynchronous(shard Shard) bool {
	return shard.MirrorMode.NeedsPut() || c.findLatestDescription(shard).MirrorMode.NeedsPut()
}

// isAwaitingBucket reports whether an outage of the bucket stops the shard.
func (c Cluster) isAwaitingBucket(shard Shard) bool {
	return c.isSynchronous(shard) && len(c.listTakeoverErrors(shard, verdict.ReasonMirrorUnavailable)) > 0
}

func (c Cluster) hasBucketOutage() bool {
	return slices.ContainsFunc(c.Shards, func(shard Shard) bool { return c.isStalled(shard) && c.isAwaitingBucket(shard) })
}

func (c Cluster) describeBucketOutage(shard Shard) Finding {
	return Finding{
		Cause: "The mirror's bucket fails, and commits wait for it.", Details: c.listTakeoverErrors(shard, verdict.ReasonMirrorUnavailable),
		NextStep: "Repair the bucket or its credentials; the shards then resume by themselves. If it is lost, or stays down, " +
			"`tilelog mirror detach` continues without it. First read \"The mirror is down or lost\" in the runbook.",
	}
}

// diagnoseMirrorMode is advisory, because a rolling upgrade must proceed before a shard can enter the mode, and the tiles can take hours.
func (c Cluster) diagnoseMirrorMode() []Finding {
	var obstacles []string
	entering := c.selectShards(func(shard Shard) bool {
		obstacle := c.FindMirrorStatus(shard.Name).EntryObstacle
		if obstacle != "" {
			obstacles = append(obstacles, obstacle)
		}
		return obstacle != ""
	})
	incomplete := c.selectShards(func(shard Shard) bool { return c.FindMirrorStatus(shard.Name).IsBucketIncomplete() })
	return slices.Concat(
		reportIf(len(entering) > 0, Finding{
			Health: Degraded, IsAdvisory: true, Cause: formatClause("Shard", entering, "is", "are") + " not synchronous yet.", Details: obstacles,
			Effect:   "Commits do not wait for the mirror, so a loss or a restore of every disk can lose receipts.",
			NextStep: "Remove the obstacle below, if it lasts. The mode then changes by itself.",
		}),
		reportIf(len(incomplete) > 0, Finding{
			Health: Degraded, IsAdvisory: true, Cause: fmt.Sprintf("The bucket lacks earlier entries of %s.", c.formatShards(incomplete)),
			Effect:   "The bucket prevents forks, but cannot replace the nodes' disks yet.",
			NextStep: "Erase and restore no disk until the upload of the tiles has caught up.",
		}))
}
