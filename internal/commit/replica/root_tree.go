package replica

import (
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// rootTree holds the hash tiles from the level of the segment roots up. Like tail, it is a value.
type rootTree struct {
	tileHeight int
	// levels[0] has the segment roots, and a page is a tile. A full page of levels[0] is nil if only the rootFile has it.
	levels []pagedList[ct.Hash]
}

// restoreRootTree returns the tree of the full tiles in a rootFile, given the root of each.
func restoreRootTree(tileHeight int, tileRoots []ct.Hash) rootTree {
	stored := pagedList[ct.Hash]{pageLength: 1 << tileHeight, length: len(tileRoots) << tileHeight, pages: make([][]ct.Hash, len(tileRoots))}
	upper := rootTree{tileHeight: tileHeight}.extend(tileRoots...)
	return rootTree{tileHeight, slices.Insert(upper.levels, 0, stored)}
}

func (t rootTree) countRoots() int {
	if len(t.levels) == 0 {
		return 0
	}
	return t.levels[0].length
}

// getTile returns the first width hashes of a tile, or nil if they are only in the rootFile.
func (t rootTree) getTile(level, index, width int) []ct.Hash {
	if width == 0 || t.levels[level].pages[index] == nil {
		return nil
	}
	return t.levels[level].slicePage(index, width)
}

// listTileRoots returns the roots of the first tileCount full tiles of segment roots.
func (t rootTree) listTileRoots(tileCount int) []ct.Hash {
	tileRoots := make([]ct.Hash, tileCount)
	for index := range tileRoots {
		tileRoots[index] = *t.levels[1].get(index)
	}
	return tileRoots
}

// extend appends segment roots.
func (t rootTree) extend(roots ...ct.Hash) rootTree {
	t.levels = slices.Clone(t.levels)
	for _, hash := range roots {
		for level := 0; ; level++ {
			if level == len(t.levels) {
				t.levels = append(t.levels, pagedList[ct.Hash]{pageLength: 1 << t.tileHeight})
			}
			hashes := &t.levels[level]
			if hashes.append(hash); hashes.length%hashes.pageLength != 0 {
				break
			}
			hash = tree.ComputeRoot(hashes.pages[len(hashes.pages)-1])
		}
	}
	return t
}

// truncate returns the first rootCount segment roots, which must not end within a tile that is only in the rootFile.
func (t rootTree) truncate(rootCount int) rootTree {
	if rootCount == t.countRoots() {
		return t
	}
	t.levels = slices.Clone(t.levels)
	for level := range t.levels {
		t.levels[level] = t.levels[level].truncate(rootCount >> (level * t.tileHeight))
	}
	return t
}

// computeFrontier returns the frontier of the entries below the segment roots.
func (t rootTree) computeFrontier() (frontier tree.Frontier) {
	for level, hashes := range slices.Backward(t.levels) {
		frontier.Append((ct.SegmentLevel+level)*t.tileHeight, hashes.slicePage(hashes.length/hashes.pageLength, hashes.length%hashes.pageLength)...)
	}
	return frontier
}
