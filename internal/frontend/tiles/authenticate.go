package tiles

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// ErrNotIncluded reports that a signed checkpoint disproves an inclusion claim.
var ErrNotIncluded = errors.New("the log has another entry at that index")

// edge holds the partial hash tiles of one checkpoint, authenticated by its root.
//
// The checkpoint comes from a majority read, never from LatestCheckpoint: one that
// has reached only this node may be ahead of the next checkpoint that a client
// reads, so a receipt must not rely on it.
type edge struct {
	size ct.TreeSize
	// partialTiles[level] is empty if the level ends at a tile boundary.
	partialTiles [ct.MaxTileLevel + 1][]byte
}

func (e *edge) measureBytes() int { return len(e.partialTiles) * ct.TileWidth * ct.HashSize }

// VerifyInclusion returns nil only if a signed checkpoint, published to a majority,
// has leafHash at index. ErrNotIncluded and ErrNotFound disprove the claim.
func (r *Reader) VerifyInclusion(ctx context.Context, shard ct.ShardName, index ct.LeafIndex, leafHash ct.Hash) error {
	if index >= ct.MaxTreeSize {
		return fmt.Errorf("%w: index %d exceeds the maximum tree size", ErrNotFound, index)
	}
	treeEdge, err := r.readEdge(ctx, shard, ct.TreeSize(index)+1)
	if err != nil {
		return err
	}
	loggedHash, err := r.readAuthenticatedHash(ctx, shard, treeEdge, 0, uint64(index))
	if err == nil && loggedHash != leafHash {
		return fmt.Errorf("shard %s, index %d: %w", shard, index, ErrNotIncluded)
	}
	return err
}

// OpenTree returns the authenticated hashes of a tree of at least size entries,
// for proofs. The result reads under ctx. ErrNotFound proves that no node has served that tree's entries.
func (r *Reader) OpenTree(ctx context.Context, shard ct.ShardName, size ct.TreeSize) (tlog.HashReader, error) {
	treeEdge, err := r.readEdge(ctx, shard, size)
	if errors.Is(err, ErrNotFound) {
		// The tree may be committed but unpublished. This wait is outside readEdge, whose callers share one fetch.
		var checkpoint ct.Checkpoint
		if checkpoint, err = r.ReadCheckpointForSize(ctx, shard, size); err == nil && checkpoint.Size < size {
			err = newSizeError(size, checkpoint.Size)
		} else if err == nil {
			treeEdge, err = r.readEdge(ctx, shard, size)
		}
	}
	if err != nil {
		return nil, err
	}
	return newHashReader(func(level int, index uint64) ([]byte, error) {
		return r.readAuthenticatedTile(ctx, shard, treeEdge, level, index)
	}), nil
}

func newHashReader(readTile func(level int, index uint64) ([]byte, error)) tlog.HashReaderFunc {
	return func(storedIndexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(storedIndexes))
		for i, storedIndex := range storedIndexes {
			tile := tlog.TileForIndex(ct.TileHeight, storedIndex)
			content, err := readTile(tile.L, uint64(tile.N))
			if err != nil {
				return nil, err
			}
			if hashes[i], err = tlog.HashFromTile(tile, content, storedIndex); err != nil {
				return nil, err
			}
		}
		return hashes, nil
	}
}

// readEdge returns the edge of a checkpoint of at least size entries.
func (r *Reader) readEdge(ctx context.Context, shard ct.ShardName, size ct.TreeSize) (*edge, error) {
	treeEdge, err := r.edges.GetOrUpdate(ctx, shard,
		func(cached *edge) bool { return cached.size >= size },
		func(cached *edge) (*edge, error) { return r.fetchEdge(ctx, shard, cached) })
	if err == nil && treeEdge.size < size {
		return nil, newSizeError(size, treeEdge.size)
	}
	return treeEdge, err
}

// fetchEdge reuses the unchanged tiles of previous, which may be nil.
func (r *Reader) fetchEdge(ctx context.Context, shard ct.ShardName, previous *edge) (*edge, error) {
	checkpoint, err := r.ReadCheckpoint(ctx, shard)
	if err != nil {
		return nil, err
	}
	if checkpoint, err = r.shards.Get(shard).log.VerifyCheckpoint(checkpoint.Note); err != nil {
		return nil, err
	}
	next := &edge{size: checkpoint.Size}
	if next.size == 0 {
		return next, nil
	}
	for level := range next.partialTiles {
		switch tile := ct.GetPartialTile(next.size, level); {
		case tile.Width == 0:
		case previous != nil && ct.GetPartialTile(previous.size, level) == tile:
			next.partialTiles[level] = previous.partialTiles[level]
		default:
			if next.partialTiles[level], err = r.OpenUncompressed(shard, tile, 0).ReadAll(ctx); err != nil {
				return nil, err
			}
		}
	}
	// The root depends on every hash of the partial tiles, and on no other tile.
	root, err := tlog.TreeHash(int64(next.size), newHashReader(func(level int, _ uint64) ([]byte, error) {
		return next.partialTiles[level], nil
	}))
	if err != nil {
		return nil, err
	}
	if root != checkpoint.Root {
		return nil, fmt.Errorf("shard %s: partial tiles at size %d have root %s, expected %s", shard, next.size, root, checkpoint.Root)
	}
	return next, nil
}

// readAuthenticatedHash returns hash number hashIndex of a tile level, which must
// be within treeEdge.size.
func (r *Reader) readAuthenticatedHash(ctx context.Context, shard ct.ShardName, treeEdge *edge, level int, hashIndex uint64) (ct.Hash, error) {
	content, err := r.readAuthenticatedTile(ctx, shard, treeEdge, level, hashIndex/ct.TileWidth)
	if err != nil {
		return ct.Hash{}, err
	}
	return ct.Hash(content[hashIndex%ct.TileWidth*ct.HashSize:]), nil
}

// readAuthenticatedTile returns a hash tile at its width in treeEdge. A full tile
// is cached only after its root has matched the authenticated hash above it.
func (r *Reader) readAuthenticatedTile(ctx context.Context, shard ct.ShardName, treeEdge *edge, level int, index uint64) ([]byte, error) {
	if index == ct.GetPartialTile(treeEdge.size, level).Index {
		return treeEdge.partialTiles[level], nil
	}
	tile := ct.Tile{Level: level, Index: index, Width: ct.TileWidth}
	return r.authenticated.Get(ctx, tileKey{shard, tile}, func() ([]byte, error) {
		expected, err := r.readAuthenticatedHash(ctx, shard, treeEdge, level+1, index)
		if err != nil {
			return nil, err
		}
		content, err := r.OpenUncompressed(shard, tile, 0).ReadAll(ctx)
		if err != nil {
			return nil, err
		}
		hashes, err := ct.ParseHashes(content)
		if err != nil {
			return nil, err
		}
		if root := tree.ComputeRoot(hashes); root != expected {
			return nil, fmt.Errorf("shard %s: %s has root %s, expected %s", shard, tile.Path(), root, expected)
		}
		return content, nil
	})
}
