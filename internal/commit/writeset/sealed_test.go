package writeset_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// The scripted members serve no published tile, and answer every other request with their element of contents.
func TestSegmentRootsWithoutACheckpointNeedAMajority(t *testing.T) {
	members := startScriptedMembers(t)
	head := members.buildHead(ct.SegmentSize, 1, protocol.Active)
	members.setState(head, head)
	names, tile := head.Membership.Current, ct.Tile{Level: ct.SegmentLevel, Width: 1}
	root, otherRoot := ct.Hash{1}, ct.Hash{2}

	members.issuers.Store(&map[topology.NodeName][]byte{names[0]: otherRoot[:], names[1]: root[:], names[2]: root[:]})
	testutil.WaitUntil(t, time.Minute, "the tile is read", func() bool {
		content, err := members.client.ReadTile(t.Context(), shard, tile)
		require.True(t, err != nil || ct.Hash(content) == root)
		return err == nil
	})

	members.issuers.Store(&map[topology.NodeName][]byte{names[0]: otherRoot[:], names[1]: root[:]})
	_, err := members.client.ReadTile(t.Context(), shard, tile)
	require.Error(t, err)
}
