package diagnosis

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// DescribeRebuild returns the procedure for a shard that only the mirror has.
func DescribeRebuild(shard operatorpb.MirroredShard) string {
	if shard.IsWritable {
		return "Run `tilelog recover --from-mirror`, which rebuilds such a shard with every receipt."
	}
	return "The bucket may lack the last receipts, so such a shard can only be rebuilt read-only, with `tilelog import cutover --read-only`; " +
		`see "Rebuild a shard read-only" in the runbook.`
}

// findLostShard returns nil unless the mirror has a shard that neither the lock nor an answering node has.
func (c Cluster) findLostShard(shard Shard) *operatorpb.MirroredShard {
	for _, node := range c.Nodes {
		if own, _ := node.findShard(shard.Name); shard.IsNotCreated && own.Mirrored != nil {
			return own.Mirrored
		}
	}
	return nil
}

func (c Cluster) isMirrorUnread(name ct.ShardName) bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool {
		own, _ := node.findShard(name)
		return own.IsMirrorUnread
	})
}

// diagnoseLostShards returns one finding for each procedure.
func (c Cluster) diagnoseLostShards() (findings []Finding) {
	for _, isWritable := range []bool{true, false} {
		var details []string
		names := c.selectShards(func(shard Shard) bool {
			lost := c.findLostShard(shard)
			if lost == nil || lost.IsWritable != isWritable {
				return false
			}
			details = append(details, fmt.Sprintf("shard %s: the mirror knows of %d entries", shard.Name, lost.TreeSize))
			return true
		})
		firstStep := "If the nodes' data directories still exist, attach them. "
		if holders := c.listPossibleHolders(); len(holders) > 0 {
			firstStep = fmt.Sprintf("Erase no disk, and start %s, which may have the data. ", formatNames("node", holders))
		}
		findings = append(findings, reportIf(len(names) > 0, Finding{
			Health: Outage, Cause: fmt.Sprintf("Only the mirror has %s: the nodes and the lock are empty.", c.formatShards(names)), Details: details,
			Effect:   fmt.Sprintf("The nodes serve no reads and accept no submissions for %s.", c.formatShards(names)),
			NextStep: firstStep + "If they are lost, make sure that no old node can start again. " + DescribeRebuild(operatorpb.MirroredShard{IsWritable: isWritable}),
		})...)
	}
	return findings
}
