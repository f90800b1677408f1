package ring

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrEntryAbsent reports that the chain lacks an entry. If a writer has replaced its object, the tiles of a complete bucket have it.
var ErrEntryAbsent = errors.New("the ring does not hold the entry")

// GetExtents partitions the entries from FirstEntry to Head.Size. Each takes one ReadRun.
func (s State) GetExtents() []Extent { return slices.Clone(s.end.coverage.extents) }

// ReadRun downloads and authenticates the run that holds the entry with index. The run ends with that entry's
// extent, and may start before it. The caller must check the entries against the head's root.
func (s State) ReadRun(ctx context.Context, store BlockingStore, index ct.TreeSize) (Run, error) {
	extents := s.end.coverage.extents
	position := slices.IndexFunc(extents, func(e Extent) bool { return e.Start <= index && index < e.End })
	if position < 0 {
		return Run{}, fmt.Errorf("%w: index %d is not between %d and %d", ErrEntryAbsent, index, s.FirstEntry, s.Head.Size)
	}
	extent := extents[position]
	object, err := store.GetSlot(ctx, s.ring.getSlot(extent.number), MaxObjectBytes)
	if err != nil {
		return Run{}, err
	}
	h, runs, err := parseObject(s.ring.options.Signer, object.Content)
	if err != nil {
		return Run{}, fmt.Errorf("%w: index %d is in object %d: %w", ErrEntryAbsent, index, extent.number, err)
	}
	// A later object at the same key may have carried the run forward.
	run, hasRun := findRun(runs, extent)
	if !hasRun || h.ringID != s.ID || h.number < extent.number {
		return Run{}, fmt.Errorf("%w: index %d was in object %d, whose key holds object %d", ErrEntryAbsent, index, extent.number, h.number)
	}
	return run, nil
}
