package writeset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// Each read waits for one hedge delay at a silent member, and get-entries reads several issuers in sequence.
func TestSilentMemberIsReadAfterARecoveringOne(t *testing.T) {
	s := &shard{last: queryResult{
		head:    protocol.Head{Membership: protocol.Membership{Current: protocol.WriteSet{"a", "b", "c"}}},
		reports: protocol.Reports{{Member: "other"}, {Member: "b"}, {Member: "c", Readable: true}},
	}}
	require.Equal(t, []topology.NodeName{"c", "b", "a"}, s.listReadOrder())
}
