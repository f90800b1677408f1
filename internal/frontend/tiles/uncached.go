package tiles

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// requestHistory has, for each ct.TileKind, the old tiles that were last read without being cached.
type requestHistory [2]*lru.Cache[tileKey, struct{}]

// newRequestHistory remembers about as many tiles as the cache of sealed tiles holds. One that is
// requested again only after more others would be evicted before its next request.
func newRequestHistory() (history requestHistory) {
	const usualDataTileBytes = 128 << 10
	// The sizes are valid.
	history[ct.DataTile], _ = lru.New[tileKey, struct{}](sealedCacheBytes / usualDataTileBytes)
	history[ct.HashTile], _ = lru.New[tileKey, struct{}](sealedCacheBytes / (ct.TileWidth * ct.HashSize))
	return history
}

func isStoredInSegments(tile ct.Tile) bool {
	return tile.Width == ct.TileWidth && tile.Level < ct.SegmentLevel
}

// ReadCachedTile is like ReadTile for a full sealed tile of one page that is in this node's page
// cache, and otherwise returns zero. It never blocks.
func (r *Reader) ReadCachedTile(shard ct.ShardName, tile ct.Tile) segment.Extent {
	if !isStoredInSegments(tile) {
		return segment.Extent{}
	}
	return r.segments.ReadCachedTile(shard, tile)
}

// ReadUnpopularTile is like ReadTile for a full, old tile of one page that was not requested lately, and
// otherwise returns zero. It bypasses the cache, so that a download allocates no buffers and
// evicts nothing that many monitors read. See journal/sealed-tile-reads.md.
func (r *Reader) ReadUnpopularTile(ctx context.Context, shard ct.ShardName, tile ct.Tile, timeout time.Duration) (segment.Extent, error) {
	if !isStoredInSegments(tile) || r.selectCache(shard, tile) != r.sealed {
		return segment.Extent{}, nil
	}
	key := tileKey{shard, tile}
	if _, isCached := r.sealed.Peek(key); isCached {
		return segment.Extent{}, nil
	}
	if wasRequested, _ := r.requested[tile.Kind].ContainsOrAdd(key, struct{}{}); wasRequested {
		return segment.Extent{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	source := &cursor{reader: r, shard: shard, tile: tile}
	content, isLast, err := source.readAsServed(ctx)
	if err != nil || !isLast {
		return segment.Extent{}, err
	}
	return segment.NewExtent(content, source.isSealed), nil
}
