package rollout

import (
	"encoding/base64"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// checkAbandonedImport refuses a rolling restart that drops a shard with an unfinished import. A restarted member
// of its write set would not serve while another node lists the shard, and those are restarted only after it serves.
func (r *rollout) checkAbandonedImport(shard ct.ShardName, logID string, record protocol.LockRecord) error {
	if r.AllowsOutage || !record.Head.Exists() || record.Head.IsCreated() || record.ForkReason != "" {
		return nil
	}
	for _, member := range r.members {
		if slices.ContainsFunc(member.LogIDs, func(id []byte) bool { return base64.StdEncoding.EncodeToString(id) == logID }) {
			return fmt.Errorf("shard %s has an unfinished import, so a node that restarts without it does not serve until the others are restarted too; "+
				"keep the shard in the cluster file, or add --allow-outage", shard)
		}
	}
	return nil
}
