package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestRetirementOfAStoppedShardRequiresAllowOutage(t *testing.T) {
	record := protocol.LockRecord{Head: protocol.Head{
		TreeHead: ct.TreeHead{Timestamp: ct.NewTimestamp(time.Now().Add(-time.Hour))}, Encoded: []byte{1},
	}}
	r := &rollout{}
	require.ErrorContains(t, r.checkRetirement("shard", record), "--confirm shard")
	r.ConfirmedShards = []string{"shard"}
	require.ErrorContains(t, r.checkRetirement("shard", record), "--allow-outage")
	r.AllowsOutage = true
	require.NoError(t, r.checkRetirement("shard", record))
}
