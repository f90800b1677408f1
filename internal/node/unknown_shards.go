package node

import (
	"context"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/shardcheck"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// newShardGuard returns the value of public.Handlers.CheckShard.
func (n *node) newShardGuard(c *components) func(context.Context, ct.ShardName) error {
	file := n.getFile()
	knownNames := file.ShardNames()
	for _, retired := range file.RetiredShards {
		knownNames = append(knownNames, retired.Name)
	}
	checker := shardcheck.NewAbsenceChecker(shardcheck.AbsenceOptions{
		Pool: c.pool, FaultCount: n.config.WriteSetSize / 2,
		ListPeers: func() (peers []topology.Node) {
			for _, name := range c.registry.ListRecipients() {
				if member, isKnown := c.registry.FindNode(name); isKnown && member.Host != n.config.Host {
					peers = append(peers, member)
				}
			}
			return peers
		},
	})
	return func(ctx context.Context, name ct.ShardName) error {
		if slices.Contains(knownNames, name) {
			return nil
		}
		return checker.CheckAbsence(ctx, name)
	}
}
