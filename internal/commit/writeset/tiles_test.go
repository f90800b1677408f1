package writeset_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/sequencertest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestMembersCompressFullDataTilesOnRequest(t *testing.T) {
	t.Parallel()
	cluster := sequencertest.Start(t)
	writer, reader := cluster.CreateShard(), cluster.AddClient("reader", topology.RoleRead)
	submissions := make([]sequencer.Submission, ct.TileWidth)
	for index := range submissions {
		submissions[index] = sequencertest.NewSubmission(strconv.Itoa(index))
	}
	testutil.WaitUntil(t, sequencertest.Timeout, "the first tile is published", func() bool {
		_, err := writer.Sequencer.Submit(t.Context(), shard, submissions)
		return err == nil && reader.DescribeShard().Checkpoint.Size >= ct.TileWidth
	})

	for tile, expectsCompression := range map[ct.Tile]bool{
		{Kind: ct.DataTile, Width: ct.TileWidth}:     true,
		{Kind: ct.DataTile, Width: ct.TileWidth - 1}: false,
		{Kind: ct.HashTile, Width: ct.TileWidth}:     false,
	} {
		actual, err := reader.WriteSets.ReadTilePage(t.Context(), shard, tile, 0)
		require.NoError(t, err)
		require.Equal(t, expectsCompression, actual.IsCompressed, tile.Path())
		expected := testutil.Must(reader.WriteSets.ReadTile(t.Context(), shard, tile))
		if expectsCompression {
			expected = segment.CompressTile(expected)
		}
		require.Equal(t, expected, actual.Content, tile.Path())
	}
	_, err := reader.WriteSets.ReadTilePage(t.Context(), shard, ct.Tile{Kind: ct.DataTile, Index: 1, Width: ct.TileWidth}, 0)
	require.ErrorContains(t, err, replica.ErrUnpublished.Error())
}
