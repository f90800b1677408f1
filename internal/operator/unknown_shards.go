package operator

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CheckShardsAreKnown returns an error if a node serves a shard that is not in c.Logs, because
// every procedure would ignore that shard's data. A shard in c.RetiredLogs is exempt if the
// lock shows that it is retired or has forked.
func (c *Connection) CheckShardsAreKnown(ctx context.Context, nodes []NodeStatus) error {
	known := slices.Clone(c.Logs)
	for _, log := range c.RetiredLogs {
		if !slices.ContainsFunc(nodes, func(node NodeStatus) bool { return node.hasLog(log) }) {
			continue
		}
		// An error gives the zero record.
		if record, _ := c.ReadLockRecord(ctx, log); record.Head.Lifecycle == protocol.Retired || record.ForkReason != "" {
			known = append(known, log)
		}
	}
	for _, node := range nodes {
		for _, id := range node.LogIDs {
			if !slices.ContainsFunc(known, func(log *ct.Log) bool { return bytes.Equal(log.ID[:], id) }) {
				return fmt.Errorf("node %s serves the shard with log ID %s, which the operator directory lacks; use a current operator directory",
					node.Name, base64.StdEncoding.EncodeToString(id))
			}
		}
	}
	return nil
}
