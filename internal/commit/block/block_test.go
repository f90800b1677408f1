package block

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newLeaves returns certificates and precertificates, of which a few exceed TargetBytes.
func newLeaves(count int) (leaves []ct.Leaf) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for i := range count {
		entry := ct.Entry{Certificate: make([]byte, 1+random.IntN(1500)), Chain: []ct.Fingerprint{{byte(random.IntN(50))}, {1}}}
		if i%1000 == 999 {
			entry.Certificate = make([]byte, 2*TargetBytes)
		}
		_, _ = source.Read(entry.Certificate)
		if entry.IsPrecertificate = i%3 != 0; entry.IsPrecertificate {
			entry.Precertificate = entry.Certificate
		}
		leaves = append(leaves, testutil.Must(entry.Encode()))
	}
	return leaves
}

func joinLeaves(leaves []ct.Leaf) (entries []byte) {
	for _, leaf := range leaves {
		entries = append(entries, leaf.Bytes()...)
	}
	return entries
}

func TestScanYieldsAssignedEntriesInOrder(t *testing.T) {
	const firstIndex = 1<<32 - 100
	leaves := newLeaves(5000)
	blocks := testutil.Must(CompressAll(nil, leaves))
	require.Equal(t, joinLeaves(leaves), testutil.Must(Decompress(blocks)), "a block without a timestamp leaves its entries unchanged")
	require.Greater(t, len(joinLeaves(leaves)), 3*groupBytes)

	count := 0
	require.NoError(t, Scan(blocks, 0, func(content *Content) error {
		timestamp := ct.Timestamp(count + 1)
		content.Block.Assign(ct.LeafIndex(firstIndex+count), timestamp)
		for range content.Leaves {
			leaves[count].Assign(ct.LeafIndex(firstIndex+count), timestamp)
			count++
		}
		return nil
	}))
	require.Equal(t, joinLeaves(leaves), testutil.Must(Decompress(blocks)))

	require.NoError(t, Scan(blocks, Hashes|Keys|Fingerprints, func(content *Content) error {
		for i, leaf := range leaves[:len(content.Leaves)] {
			require.True(t, bytes.Equal(leaf.Bytes(), content.Leaves[i].Bytes()) && leaf.Hash() == content.Hashes[i] && leaf.Key() == content.Keys[i])
			for fingerprint := range leaf.Fingerprints() {
				require.True(t, slices.Contains(content.Fingerprints, fingerprint))
			}
		}
		leaves = leaves[len(content.Leaves):]
		return nil
	}))
	require.Empty(t, leaves)
}

func TestTruncatedBlocksAreRefused(t *testing.T) {
	blocks := testutil.Must(CompressAll(nil, newLeaves(3)))
	for length := 1; length < len(blocks); length++ {
		require.ErrorIs(t, Scan(blocks[:length], Keys, func(*Content) error { return nil }), ErrMalformed)
	}
}

func FuzzScan(f *testing.F) {
	blocks := testutil.Must(CompressAll(nil, newLeaves(2)))
	f.Add(slices.Clone(blocks))
	Block(blocks).Assign(1, 1)
	f.Add(slices.Concat(blocks, blocks))
	f.Fuzz(func(t *testing.T, blocks []byte) {
		var entries []byte
		if Scan(blocks, Hashes|Keys|Fingerprints, func(content *Content) error {
			require.NotEmpty(t, content.Leaves)
			entries = append(entries, joinLeaves(content.Leaves)...)
			return nil
		}) == nil {
			require.Equal(t, entries, testutil.Must(Decompress(blocks)))
		}
	})
}
