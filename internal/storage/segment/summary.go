package segment

import (
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// summary derives everything in a segment other than the data tiles from them.
// Build writes the result and Reader.VerifyEntries compares it.
type summary struct {
	id          ID
	level0Tiles [][]byte
	tileRoots   []ct.Hash
	records     []ct.KeyRecord
	// leafHashes are those of the current data tile.
	leafHashes []ct.Hash
	leafBuffer [ct.TileWidth]ct.Leaf
	keyBuffer  [ct.TileWidth]ct.DedupKey
}

func newSummary(id ID) *summary {
	return &summary{id: id, records: make([]ct.KeyRecord, 0, ct.SegmentSize), leafHashes: make([]ct.Hash, 0, ct.TileWidth)}
}

// addEntries takes the next entries of the current data tile, which it does not retain.
func (s *summary) addEntries(content []byte) error {
	leaves := s.leafBuffer[:0]
	defer clear(s.leafBuffer[:])
	for len(content) > 0 {
		if len(s.leafHashes)+len(leaves) == ct.TileWidth {
			return s.id.newCorruptionError("data tile %d has %d trailing bytes", len(s.tileRoots), len(content))
		}
		index := s.id.Index.Start() + ct.LeafIndex(len(s.records)+len(leaves))
		leaf, rest, err := ct.CutLeaf(content)
		if err != nil {
			return s.id.newCorruptionError("entry %d: %v", index, err)
		}
		if leaf.Index() != index {
			return s.id.newCorruptionError("entry %d has leaf_index %d", index, leaf.Index())
		}
		leaves, content = append(leaves, leaf), rest
	}
	start := len(s.leafHashes)
	s.leafHashes = s.leafHashes[:start+len(leaves)]
	ct.HashLeaves(leaves, s.leafHashes[start:], s.keyBuffer[:len(leaves)])
	for i, leaf := range leaves {
		s.records = append(s.records, ct.KeyRecord{Key: s.keyBuffer[i], Timestamp: leaf.Timestamp()})
	}
	return nil
}

func (s *summary) isTileFull() bool { return len(s.leafHashes) == ct.TileWidth }

// finishTile starts the next data tile.
func (s *summary) finishTile() error {
	if !s.isTileFull() {
		return s.id.newCorruptionError("data tile %d has %d entries, expected %d", len(s.tileRoots), len(s.leafHashes), ct.TileWidth)
	}
	s.level0Tiles = append(s.level0Tiles, ct.EncodeHashes(s.leafHashes))
	s.tileRoots = append(s.tileRoots, tree.ComputeRoot(s.leafHashes))
	s.leafHashes = s.leafHashes[:0]
	return nil
}

// finish returns the blocks from firstLevel0Block on, and the header fields
// that depend on the entries. All data tiles must have been added.
func (s *summary) finish() (blocks [][]byte, root ct.Hash, timestamps timestampEncoding) {
	timestamps = chooseTimestampEncoding(s.records)
	blocks = append(blocks, s.level0Tiles...)
	blocks = append(blocks, ct.EncodeHashes(s.tileRoots))
	blocks = append(blocks, encodeKeyBlocks(s.records, timestamps)...)
	return blocks, tree.ComputeRoot(s.tileRoots), timestamps
}
