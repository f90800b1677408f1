package replica

import (
	"cmp"

	"navarretrust.example/tilelog/internal/format/ct"
)

// GetSealedRoot returns the root of a segment that the member has trimmed, unless its WAL was copied or damaged.
// Such a root is in a signed tree, and never changes.
func (r *Replica) GetSealedRoot(index ct.SegmentIndex) (root ct.Hash, isKnown bool) {
	r.filesMutex.RLock()
	defer r.filesMutex.RUnlock()
	current := r.getState()
	if current.suspect || index.End() > current.tail.base.Size() {
		return ct.Hash{}, false
	}
	position := int(index % ct.TileWidth)
	roots, err := r.readRootTile(current.tail.segmentRoots, 0, int(index/ct.TileWidth), position+1)
	if err != nil {
		return ct.Hash{}, false
	}
	return roots[position], true
}

// readRootTile returns the first width hashes of a tile of roots. The caller holds filesMutex.
func (r *Replica) readRootTile(roots rootTree, level, index, width int) ([]ct.Hash, error) {
	if hashes := roots.getTile(level, index, width); len(hashes) == width {
		return hashes, nil
	}
	hashes, err := r.rootFile.readTile(index, 1<<roots.tileHeight, *roots.levels[1].get(index))
	if err != nil {
		return nil, r.reportDiskFault(err)
	}
	return hashes[:width], nil
}

// encodeUpperTile returns a tile of t from ct.SegmentLevel up. The caller holds filesMutex.
func (r *Replica) encodeUpperTile(t *tail, tile ct.Tile) ([]byte, error) {
	hashes, err := r.readRootTile(t.segmentRoots, tile.Level-ct.SegmentLevel, int(tile.Index), tile.Width)
	return ct.EncodeHashes(hashes), err
}

func (r *Replica) readUpperTile(tile ct.Tile, committed []ct.TreeHead) ([]byte, error) {
	r.filesMutex.RLock()
	defer r.filesMutex.RUnlock()
	t, err := r.getCommittedTail(tile.End(), committed)
	if err != nil {
		return nil, err
	}
	return r.encodeUpperTile(t, tile)
}

// readSealed answers protocolpb.ReadSealed.
func (r *Replica) readSealed(tilePath string) (content []byte, sealedSize uint64, _ error) {
	r.filesMutex.RLock()
	defer r.filesMutex.RUnlock()
	t := r.getState().tail
	if tilePath == "" {
		return nil, uint64(t.base.Size()), nil
	}
	tile, err := ct.ParseTilePath(tilePath)
	if err != nil || tile.Kind != ct.HashTile || tile.Level < ct.SegmentLevel || tile.End() > t.base.Size() {
		return nil, 0, cmp.Or(err, ErrUnpublished)
	}
	content, err = r.encodeUpperTile(t, tile)
	return content, uint64(t.base.Size()), err
}
