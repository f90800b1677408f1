package mirror

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
)

// directoryTileCount consecutive full tiles of one kind and level share a directory.
const directoryTileCount = 1000

// IterateTileGroups yields the first tile of each directory that a tree of size has.
func IterateTileGroups(treeSize ct.TreeSize) iter.Seq[ct.Tile] {
	return func(yield func(ct.Tile) bool) {
		for level, size := 0, treeSize; size > 0; level, size = level+1, size/ct.TileWidth {
			for index := uint64(0); index*ct.TileWidth < uint64(size); index += directoryTileCount {
				for _, firstTile := range appendTile(nil, ct.Tile{Level: level, Index: index, Width: ct.TileWidth}) {
					if !yield(firstTile) {
						return
					}
				}
			}
		}
	}
}

// RepairTiles uploads the tiles of checkpoint that the bucket lacks, among those of the group that begins
// with firstTile, and returns their number. Upload must have succeeded for checkpoint, and may overlap with this call.
func (s *Shard) RepairTiles(ctx context.Context, checkpoint ct.Checkpoint, firstTile ct.Tile) (missingCount int, _ error) {
	var missing []ct.Tile
	hashCount := uint64(checkpoint.Size) >> (ct.TileHeight * firstTile.Level)
	keysByDirectory := map[string][]string{}
	for tile := firstTile; tile.Index < firstTile.Index+directoryTileCount && tile.Index*ct.TileWidth < hashCount; tile.Index++ {
		tile.Width = int(min(hashCount-tile.Index*ct.TileWidth, ct.TileWidth))
		key := s.formatKey(tile.Path())
		keys, isListed := keysByDirectory[path.Dir(key)]
		if !isListed {
			var err error
			if keys, err = s.bucket.listDirectory(ctx, path.Dir(key)); err != nil {
				return 0, err
			}
			keysByDirectory[path.Dir(key)] = keys
		}
		if _, isFound := slices.BinarySearch(keys, key); !isFound {
			missing = append(missing, tile)
		}
	}
	if len(missing) > 0 {
		s.coverage.setGroupIncomplete(firstTile, true)
		if err := s.replaceTiles(ctx, checkpoint, missing); err != nil {
			return len(missing), err
		}
	}
	s.coverage.setGroupIncomplete(firstTile, false)
	return len(missing), nil
}

func (s *Shard) replaceTiles(ctx context.Context, checkpoint ct.Checkpoint, missing []ct.Tile) error {
	hashes, err := s.tiles.OpenTree(ctx, s.signer.Name, checkpoint.Size)
	if err != nil {
		return err
	}
	if err := s.uploadTiles(ctx, hashes, missing); !errors.Is(err, remote.ErrBucketDamaged) {
		return err
	}
	// A tile that only the bucket had must not prevent the repair of the others.
	return cmp.Or(parallel.Map(workerCount, missing, func(_ int, tile ct.Tile) error {
		return s.uploadTiles(ctx, hashes, []ct.Tile{tile})
	})...)
}

// TakeRegression reports whether Upload has found the bucket restored or emptied since the last call.
func (s *Shard) TakeRegression() bool { return s.hasRegressed.Swap(false) }

// listDirectory returns the sorted keys directly below directory.
func (b *Bucket) listDirectory(ctx context.Context, directory string) (keys []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 3*requestTimeout) // With its subdirectories, it has up to three pages.
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: directory + "/"}) {
		if object.Err != nil {
			return nil, b.wrapError("LIST", directory, object.Err)
		}
		keys = append(keys, object.Key)
	}
	slices.Sort(keys)
	return keys, b.wrapError("LIST", directory, ctx.Err())
}
