package node

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer"
)

const (
	linkCheckInterval = time.Second
	// In a larger cluster, idle links would burden the few nodes that all others call, and a rise
	// in load reaches the nodes over a longer time.
	maxOpenLinksNodeCount = 256
)

// keepLinksOpen connects the links that submissions use. Otherwise a sudden
// rise in load would begin with a TLS handshake for nearly every submission.
func (c *components) keepLinksOpen(ctx context.Context, name topology.NodeName, sequencers *sequencer.Client) error {
	for previousCount := 0; wait.Sleep(ctx, linkCheckInterval); {
		// While nodes join, the index's placement keeps changing. A node that cannot serve has better uses for its handshakes.
		self, _ := c.registry.FindNode(name)
		nodeCount := len(c.registry.Nodes())
		if self.State.IsServing() && nodeCount == previousCount && nodeCount <= maxOpenLinksNodeCount {
			c.index.OpenLinks()
			sequencers.OpenLink()
		}
		previousCount = nodeCount
	}
	return nil
}
