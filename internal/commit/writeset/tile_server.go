package writeset

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// compressedCacheBytes holds the data tiles of about one segment. The node's own readers
// get the same slices, so their cache and this one share that memory.
const compressedCacheBytes = 32 << 20

// maxDiskReadCount bounds the threads and buffers that a stalled disk retains.
const maxDiskReadCount = 32

// tileServer reads the local replicas. It compresses each full data tile once, however many
// nodes read it. Partial tiles are left to the readers, because few ask for the same width.
type tileServer struct {
	writesetpb.UnimplementedTilesServer
	shards     map[ct.ShardName]*shard
	compressed *cache.Cache[tileKey, []byte]
	// compressor limits compression to one core.
	compressor *semaphore.Weighted
	diskReads  *semaphore.Weighted
	issuers    *issuerSearcher
}

type tileKey struct {
	replica *replica.Replica
	tile    ct.Tile
}

func newTileServer(shards map[ct.ShardName]*shard) *tileServer {
	return &tileServer{
		shards: shards, compressed: cache.NewBytes[tileKey](compressedCacheBytes), compressor: semaphore.NewWeighted(1),
		diskReads: semaphore.NewWeighted(maxDiskReadCount), issuers: newIssuerSearcher(),
	}
}

// ReadPage implements the Tiles service.
func (t *tileServer) ReadPage(ctx context.Context, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	s := t.shards[ct.ShardName(request.Shard)]
	if s == nil {
		return nil, fmt.Errorf("shard %q is not configured", request.Shard)
	}
	tile, err := ct.ParseTilePath(request.TilePath)
	if err != nil {
		return nil, err
	}
	if int(request.StartOffset) >= tile.Width {
		return nil, fmt.Errorf("start_offset %d is outside %s", request.StartOffset, tile.Path())
	}
	if request.AcceptsGzip && request.StartOffset == 0 {
		// After an error, the read below reports the cause.
		if content, _ := t.readCompressed(ctx, s.local, tile); content != nil {
			return &writesetpb.Page{Content: content, EndOffset: ct.TileWidth, IsGzip: true}, nil
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	content, endOffset, err := t.readUncompressed(ctx, s.local, tile, int(request.StartOffset), s.listCommittedHeads())
	if errors.Is(err, ErrSealed) {
		return &writesetpb.Page{IsSealed: true}, nil
	}
	return &writesetpb.Page{Content: content, EndOffset: uint32(endOffset)}, err
}

func (t *tileServer) readUncompressed(
	ctx context.Context, local *replica.Replica, tile ct.Tile, startOffset int, committed []ct.TreeHead,
) (content []byte, endOffset int, err error) {
	// Hash tiles are in memory.
	if tile.Kind == ct.DataTile {
		if err := t.diskReads.Acquire(ctx, 1); err != nil {
			return nil, 0, err
		}
		defer t.diskReads.Release(1)
	}
	return local.ReadTilePage(tile, startOffset, segment.PageBytes, committed)
}

// readCompressed returns nil unless tile is a full data tile of one page within the bounds of local.
func (t *tileServer) readCompressed(ctx context.Context, local *replica.Replica, tile ct.Tile) ([]byte, error) {
	if tile.Kind != ct.DataTile || tile.Width < ct.TileWidth {
		return nil, nil
	}
	if base, published := local.Bounds(); tile.End() <= base || tile.End() > published {
		return nil, nil
	}
	return t.compressed.Get(ctx, tileKey{local, tile}, func() ([]byte, error) {
		// The permit also bounds the pages that wait for the compressor.
		if err := t.diskReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer t.diskReads.Release(1)
		content, endOffset, err := local.ReadTilePage(tile, 0, segment.PageBytes, nil)
		if err != nil || endOffset < tile.Width {
			return nil, err
		}
		if err := t.compressor.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer t.compressor.Release(1)
		return segment.CompressTile(content), nil
	})
}
