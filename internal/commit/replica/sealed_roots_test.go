package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newTrimmedFixture returns a restarted member that has trimmed the first segment.
func newTrimmedFixture(t *testing.T, issuers [][]byte) *fixture {
	f := newFixture(t, 1<<26)
	require.NoError(t, f.replica.append(&protocolpb.Append{Chunk: &protocolpb.Chunk{Issuers: issuers}}))
	f.appendEntries(ct.SegmentSize + 1)
	f.replica.publish(ct.Checkpoint{TreeHead: f.head.TreeHead})
	require.NoError(t, f.replica.Trim(ct.SegmentSize))
	f.reopen()
	return f
}

func TestOnlyAnOriginalWALSuppliesSealedRoots(t *testing.T) {
	f := newTrimmedFixture(t, nil)
	root, isKnown := f.replica.GetSealedRoot(0)
	require.True(t, isKnown)
	require.Equal(t, tree.ComputeRoot(f.hashes[:ct.SegmentSize]), root)
	_, isKnown = f.replica.GetSealedRoot(1)
	require.False(t, isKnown)
	for _, f.options.WasCopied = range []bool{true, false} {
		f.reopen()
		_, isKnown = f.replica.GetSealedRoot(0)
		require.False(t, isKnown)
	}
}

// A member counts in a majority only after the base and the tail, which follow the issuers of all sealed entries.
func TestRecoveryDoesNotWaitForIssuersOfSealedEntries(t *testing.T) {
	const issuerCount, maxChunkBytes = 1000, 1 << 16
	var issuers [][]byte
	for index := range issuerCount {
		issuers = append(issuers, fmt.Append(make([]byte, 1000), index))
	}
	f := newTrimmedFixture(t, issuers)
	f.options.MaxChunkBytes = maxChunkBytes
	f.reopen()
	chunk := testutil.Must(f.replica.readTail(&protocolpb.ReadTail{End: uint64(f.head.Size)}))
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.NotNil(t, chunk.Base, "the first chunk has only %d issuers", len(chunk.Issuers))
	})
}
