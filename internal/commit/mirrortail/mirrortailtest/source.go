// Package mirrortailtest has a bucket in memory.
package mirrortailtest

import (
	"context"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// Source is a mirrortail.Source.
type Source struct {
	TileHeight int
	// Leaves and Issuers are those of the tiles.
	Leaves  []ct.Leaf
	Issuers [][]byte
	// Objects are those of the ring's chain that have entries.
	Objects []mirrortail.Run
}

// ReadIssuers returns one issuer.
func (s *Source) ReadIssuers(_ context.Context, offset int64, _ int) (certificates [][]byte, nextOffset int64, _ error) {
	if int(offset)+1 >= len(s.Issuers) {
		return s.Issuers[offset:], mirrortail.EndOfIssuers, nil
	}
	return s.Issuers[offset : offset+1], offset + 1, nil
}

// ReadSegmentRoots hashes the leaves.
func (s *Source) ReadSegmentRoots(_ context.Context, first, end int) (roots []ct.Hash, _ error) {
	segmentSize := 1 << (2 * s.TileHeight)
	for index := first; index < end; index++ {
		var frontier tree.Frontier
		for _, leaf := range s.Leaves[index*segmentSize : (index+1)*segmentSize] {
			frontier.Append(0, leaf.Hash())
		}
		roots = append(roots, frontier.Root())
	}
	return roots, nil
}

// ReadRun returns the rest of a tile or of an object.
func (s *Source) ReadRun(_ context.Context, start ct.TreeSize) (mirrortail.Run, error) {
	if int(start) < len(s.Leaves) {
		return mirrortail.Run{Leaves: s.Leaves[start:min(len(s.Leaves), int(start>>s.TileHeight+1)<<s.TileHeight)]}, nil
	}
	for _, run := range s.Objects {
		if first := ct.TreeSize(run.Leaves[0].Index()); first <= start && start < first+ct.TreeSize(len(run.Leaves)) {
			run.Leaves = run.Leaves[start-first:]
			return run, nil
		}
	}
	return mirrortail.Run{}, fmt.Errorf("the bucket lacks entry %d", start)
}
