package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestSortPositionsEqualsStableSort(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	// The keys are uniform, partly equal, all in one bucket, and all equal.
	for _, randomRange := range [][2]int{{0, 32}, {0, 2}, {2, 32}, {0, 0}} {
		records, expected := make([]ct.KeyRecord, ct.SegmentSize), make([]uint32, ct.SegmentSize)
		for position := range records {
			_, _ = random.Read(records[position].Key[randomRange[0]:randomRange[1]])
			expected[position] = uint32(position)
		}
		slices.SortStableFunc(expected, func(a, b uint32) int { return bytes.Compare(records[a].Key[:], records[b].Key[:]) })
		if !slices.Equal(expected, SortPositions(len(records), 0, func(position int) *ct.DedupKey { return &records[position].Key })) {
			t.Errorf("the order differs from a stable sort for keys with random bytes in %v", randomRange)
		}
	}
}
