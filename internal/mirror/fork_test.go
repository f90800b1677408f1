package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/tiles/tilestest"
)

func TestOnlyIncompatibleHeadsAreAFork(t *testing.T) {
	f := newFixture(t)
	older, local := f.growLog(5).TreeHead, f.growLog(300).TreeHead
	hashes, err := f.newUploader().tiles.OpenTree(t.Context(), tilestest.Shard, local.Size)
	require.NoError(t, err)
	for _, predecessor := range []ct.TreeHead{{}, older, local} {
		require.NoError(t, verifyPredecessor(predecessor, local, hashes))
	}
	for _, fork := range []ct.TreeHead{
		{Size: older.Size, Root: ct.Hash{1}, Timestamp: older.Timestamp},
		{Size: local.Size, Root: ct.Hash{1}, Timestamp: local.Timestamp + 1},
		{Size: local.Size + 1, Timestamp: local.Timestamp - 1},
	} {
		require.ErrorIs(t, verifyPredecessor(fork, local, hashes), ErrFork)
	}
	damagedHashes := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) { return make([]tlog.Hash, len(indexes)), nil })
	for name, err := range map[string]error{
		"newer idle checkpoint":   verifyPredecessor(ct.TreeHead{Size: local.Size, Root: local.Root, Timestamp: local.Timestamp + 1}, local, hashes),
		"newer larger checkpoint": verifyPredecessor(f.growLog(310).TreeHead, local, hashes),
		"damaged hashes":          verifyPredecessor(older, local, damagedHashes),
	} {
		require.Error(t, err, name)
		require.NotErrorIs(t, err, ErrFork, name)
	}
}
