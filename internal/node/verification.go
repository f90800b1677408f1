package node

import (
	"context"

	"navarretrust.example/tilelog/internal/cluster/shardcheck"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// openVerification collects the checks that separate a serving node from a ready one.
func (n *node) openVerification(c *components) error {
	checker := shardcheck.New(shardcheck.Options{
		Logs: n.keys.Logs, Pool: c.pool, Server: c.peerServer, ListPeers: c.registry.ListRecipients,
		IsRegistered: c.registry.Synced, FaultCount: n.config.WriteSetSize / 2,
		CountHosts: func(names []topology.NodeName) int {
			hosts := map[string]bool{n.config.Host: true}
			for _, name := range names {
				member, _ := c.registry.FindNode(name)
				hosts[member.Host] = true
			}
			return len(hosts) - 1
		},
		IsCreated: func(shard ct.ShardName) bool {
			return c.writeSets.LatestCheckpoint(shard).Timestamp != 0 || c.replicas != nil && c.replicas.Get(shard).Head().IsCreated()
		},
		HasEnded: func(ctx context.Context, logID ct.LogID) bool {
			// After an error, the record is empty and the next comparison reads it again.
			encoded, _ := c.lock.Get(ctx, logID)
			record, _ := protocol.ParseLockRecord(encoded)
			return record.Head.Lifecycle == protocol.Retired || record.ForkReason != ""
		},
	})
	c.tasks["shard check"] = checker.Run
	c.verificationLists = append(c.verificationLists, checker.Unverified, c.segments.Unverified, c.index.Unverified)
	return nil
}

// listUnverified must precede the reading of the wait lists, to which a failed check adds before it ends.
func (c *components) listUnverified() (subjects []string) {
	for _, list := range c.verificationLists {
		subjects = append(subjects, list()...)
	}
	return subjects
}
