package node

import (
	"context"
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkPeers implements replica.Options.CheckPeers. The peer port is still closed, so a checkpoint
// read succeeds only if the other members form a recovered majority. Members that fail together
// therefore keep their files, and at most f are replaced at a time.
func (n *node) checkPeers(c *components, name ct.ShardName, hasHead bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	client := writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: c.pool}, Logs: n.getFile().Logs, Lock: c.lock.WithHedging(),
		Nodes: c.registry.Nodes, WriteSetSize: n.config.WriteSetSize,
	})
	_, err := client.ReadCheckpoint(ctx, name)
	if errors.Is(err, writeset.ErrNotCreated) && !hasHead {
		return nil
	}
	return err
}
