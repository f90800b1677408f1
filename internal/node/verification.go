package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/cluster/shardcheck"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// openShardCheck starts the comparison of this node's shards with its peers'. It needs c.writeSets.
func (n *node) openShardCheck(c *components, records *lock.SharedReader) *shardcheck.Checker {
	checker := shardcheck.New(shardcheck.Options{
		Logs: n.getFile().Logs, Pool: c.pool, Server: c.peerServer, Self: n.config.AsSeed().AsNode(), Nodes: c.registry.Nodes, IsRegistered: c.registry.Synced,
		GetFaultCount: func() int { return c.writeSets.GetLargestWriteSetSize() / 2 },
		ProveAbsence:  c.writeSets.ProveAbsence,
		WriteSetSize:  n.config.WriteSetSize,
		ReadLogState: func(ctx context.Context, logID ct.LogID) (shardcheck.LogState, error) {
			encoded, err := records.Get(ctx, logID)
			if err != nil {
				return shardcheck.LogState{}, err
			}
			record, err := protocol.ParseLockRecord(encoded)
			return shardcheck.LogState{HasEnded: record.HasEnded(), Members: record.Head.Membership.Members()}, err
		},
	})
	c.addComponent("shard check", checker)
	c.verificationLists = append(c.verificationLists, checker.Unverified)
	return checker
}

// openVerification collects the remaining checks that separate a serving node from a ready one.
func (n *node) openVerification(c *components) error {
	c.verificationLists = append(c.verificationLists, c.segments.Unverified, c.index.Unverified)
	if c.replicas != nil {
		promauto.With(n.metrics).NewCounterFunc(prometheus.CounterOpts{
			Name: "tilelog_wal_damaged_total", Help: "Damaged parts of write-ahead logs that were discarded or rebuilt.",
		}, func() float64 { return float64(c.replicas.CountDamage()) })
	}
	return nil
}

// listUnverified must precede the reading of the wait lists, to which a failed check adds before it ends.
func (c *components) listUnverified() (subjects []string) {
	for _, list := range c.verificationLists {
		subjects = append(subjects, list()...)
	}
	return subjects
}
