package node

import (
	"context"

	"navarretrust.example/tilelog/internal/cluster/shardcheck"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// openShardCheck starts the comparison of this node's shards with its peers'. It needs c.writeSets.
func (n *node) openShardCheck(c *components) *shardcheck.Checker {
	checker := shardcheck.New(shardcheck.Options{
		Logs: n.keys.Logs, Pool: c.pool, Server: c.peerServer, Host: n.config.Host, Nodes: c.registry.Nodes, IsRegistered: c.registry.Synced,
		GetFaultCount: func() int { return c.writeSets.GetLargestWriteSetSize() / 2 },
		ProveAbsence:  c.writeSets.ProveAbsence,
		HasEnded: func(ctx context.Context, logID ct.LogID) bool {
			// After an error, the record is empty and the next comparison reads it again.
			encoded, _ := c.lock.Get(ctx, logID)
			record, _ := protocol.ParseLockRecord(encoded)
			return record.Head.Lifecycle == protocol.Retired || record.ForkReason != ""
		},
	})
	c.tasks["shard check"] = checker.Run
	c.verificationLists = append(c.verificationLists, checker.Unverified)
	return checker
}

// openVerification collects the remaining checks that separate a serving node from a ready one.
func (n *node) openVerification(c *components) error {
	c.verificationLists = append(c.verificationLists, c.segments.Unverified, c.index.Unverified)
	return nil
}

// listUnverified must precede the reading of the wait lists, to which a failed check adds before it ends.
func (c *components) listUnverified() (subjects []string) {
	for _, list := range c.verificationLists {
		subjects = append(subjects, list()...)
	}
	return subjects
}
