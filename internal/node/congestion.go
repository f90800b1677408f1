package node

import (
	"time"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/wal"
)

// newWALFileSystem measures the WAL's fsyncs. A node without the submit role sees no receipts, so its
// background work yields to that latency, which is its own part of a commit.
func (n *node) newWALFileSystem(c *components) vfs.FS {
	seesReceipts := n.config.HasRole(topology.RoleSubmit)
	return wal.MeasureSyncs(n.options.FS, n.metrics, func(latency time.Duration) {
		if !seesReceipts {
			c.congestion.RecordLatency("", latency) // All shards share the journal.
		}
	})
}
