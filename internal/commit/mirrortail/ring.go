package mirrortail

import (
	"context"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/block"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

// ReadRingRun returns the entries from start to the end of its extent.
func ReadRingRun(ctx context.Context, state ring.State, store ring.BlockingStore, start ct.TreeSize) (Run, error) {
	stored, err := state.ReadRun(ctx, store, start)
	if err != nil {
		return Run{}, err
	}
	entries, err := block.Decompress(stored.Blocks)
	if err != nil {
		return Run{}, err
	}
	leaves, err := ct.ParseLeaves(entries)
	if err != nil {
		return Run{}, err
	}
	if ct.TreeSize(len(leaves)) != stored.End-stored.Start {
		return Run{}, fmt.Errorf("the ring has %d entries for [%d, %d)", len(leaves), stored.Start, stored.End)
	}
	return Run{Leaves: leaves[start-stored.Start:], Issuers: stored.Issuers}, nil
}
