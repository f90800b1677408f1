package tree

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestOnlyIncompatibleHeadsAreAFork(t *testing.T) {
	var stored []tlog.Hash
	hashes := tlog.HashReaderFunc(func(indexes []int64) (result []tlog.Hash, _ error) {
		for _, index := range indexes {
			result = append(result, stored[index])
		}
		return result, nil
	})
	heads := []ct.TreeHead{{}}
	for index := range int64(310) {
		added, err := tlog.StoredHashes(index, []byte{byte(index)}, hashes)
		require.NoError(t, err)
		stored = append(stored, added...)
		root, err := tlog.TreeHash(index+1, hashes)
		require.NoError(t, err)
		heads = append(heads, ct.TreeHead{Size: ct.TreeSize(index + 1), Root: root, Timestamp: ct.Timestamp(index + 1)})
	}
	older, local := heads[5], heads[300]
	for _, predecessor := range []ct.TreeHead{{}, older, local} {
		require.NoError(t, VerifyPredecessor(predecessor, local, hashes))
	}
	for _, fork := range []ct.TreeHead{
		{Size: older.Size, Root: ct.Hash{1}, Timestamp: older.Timestamp},
		{Size: local.Size, Root: ct.Hash{1}, Timestamp: local.Timestamp + 1},
		{Size: local.Size + 1, Timestamp: local.Timestamp - 1},
	} {
		require.ErrorIs(t, VerifyPredecessor(fork, local, hashes), ErrFork)
	}
	damagedHashes := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) { return make([]tlog.Hash, len(indexes)), nil })
	for name, err := range map[string]error{
		"newer idle checkpoint":   VerifyPredecessor(ct.TreeHead{Size: local.Size, Root: local.Root, Timestamp: local.Timestamp + 1}, local, hashes),
		"newer larger checkpoint": VerifyPredecessor(heads[310], local, hashes),
		"damaged hashes":          VerifyPredecessor(older, local, damagedHashes),
	} {
		require.Error(t, err, name)
		require.NotErrorIs(t, err, ErrFork, name)
	}
}
