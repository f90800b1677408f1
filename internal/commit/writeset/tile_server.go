package writeset

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/pagelink"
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

// maxPrefetchCount leaves most of maxDiskReadCount to tiles that are requested.
const maxPrefetchCount = 8

// tileServer reads the local replicas, and serves as a relay. It compresses each full data tile once, however many
// nodes read it. Partial tiles are left to the readers, because few ask for the same width.
type tileServer struct {
	writesetpb.UnimplementedTilesServer
	shards *table.Table[ct.ShardName, *shard]
	// readPage reads from any member.
	readPage func(context.Context, *writesetpb.PageRequest) (TilePage, error)
	// compressed has nil for a tile of several pages.
	compressed *cache.Cache[tileKey, []byte]
	// compressors limits compression to half of the processors, and compressorQueue the pages that wait for it.
	compressors, compressorQueue *semaphore.Weighted
	diskReads                    *semaphore.Weighted
	linkReads                    pagelink.Server
	prefetches                   *semaphore.Weighted
	issuers                      *issuerSearcher
}

type tileKey struct {
	shard ct.ShardName
	tile  ct.Tile
}

func newTileServer(shards *table.Table[ct.ShardName, *shard], readPage func(context.Context, *writesetpb.PageRequest) (TilePage, error)) *tileServer {
	return &tileServer{
		shards: shards, readPage: readPage, compressed: cache.NewBytes[tileKey](compressedCacheBytes),
		compressors: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2))), compressorQueue: semaphore.NewWeighted(maxDiskReadCount),
		diskReads: semaphore.NewWeighted(maxDiskReadCount), prefetches: semaphore.NewWeighted(maxPrefetchCount),
		issuers: newIssuerSearcher(),
	}
}

// ReadPage implements the Tiles service.
func (t *tileServer) ReadPage(ctx context.Context, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	return t.readPageInto(ctx, request, new([]byte))
}

// readPageInto stores an uncompressed page of a data tile in buffer, which it may grow.
func (t *tileServer) readPageInto(ctx context.Context, request *writesetpb.PageRequest, buffer *[]byte) (*writesetpb.Page, error) {
	s := t.shards.Find(ct.ShardName(request.Shard))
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
	if request.IsForRelay {
		t.prefetchTile(ctx, s, request.NextRelayIndex)
		return t.relayTile(ctx, s, tile)
	}
	if request.AcceptsGzip && request.StartOffset == 0 {
		// After an error, the read below reports the cause.
		if content, _ := t.readLocalCompressed(ctx, s, tile); content != nil {
			return newGzipPage(content), nil
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	content, endOffset, err := t.readUncompressed(ctx, *buffer, s.local, tile, int(request.StartOffset), s.listCommittedHeads())
	if errors.Is(err, ErrSealed) {
		return &writesetpb.Page{IsSealed: true}, nil
	}
	if err == nil && tile.Kind == ct.DataTile {
		*buffer = content
	}
	return &writesetpb.Page{Content: content, EndOffset: uint32(endOffset)}, err
}

func (t *tileServer) readUncompressed(
	ctx context.Context, buffer []byte, local *replica.Replica, tile ct.Tile, startOffset int, committed []ct.TreeHead,
) (content []byte, endOffset int, err error) {
	// Hash tiles are in memory.
	if tile.Kind == ct.DataTile {
		if err := t.diskReads.Acquire(ctx, 1); err != nil {
			return nil, 0, err
		}
		defer t.diskReads.Release(1)
	}
	return local.ReadTilePage(buffer, tile, startOffset, segment.PageBytes, committed)
}

func isFullDataTile(tile ct.Tile) bool { return tile.Kind == ct.DataTile && tile.Width == ct.TileWidth }

func newGzipPage(content []byte) *writesetpb.Page {
	return &writesetpb.Page{Content: content, EndOffset: ct.TileWidth, IsGzip: true}
}

// readLocalCompressed returns nil unless tile is a full data tile of one page within the bounds of the local replica.
func (t *tileServer) readLocalCompressed(ctx context.Context, s *shard, tile ct.Tile) ([]byte, error) {
	if base, published := s.local.Bounds(); !isFullDataTile(tile) || tile.End() <= base || tile.End() > published {
		return nil, nil
	}
	return t.compressTile(ctx, tileKey{s.log.Name, tile}, func() ([]byte, int, error) { return t.readUncompressed(ctx, nil, s.local, tile, 0, nil) })
}

// relayTile serves only what a member has served, so only committed entries.
func (t *tileServer) relayTile(ctx context.Context, s *shard, tile ct.Tile) (*writesetpb.Page, error) {
	if !isFullDataTile(tile) {
		return nil, fmt.Errorf("%s is not a full data tile", tile.Path())
	}
	content, err := t.compressTile(ctx, tileKey{s.log.Name, tile}, func() ([]byte, int, error) {
		page, err := t.readPage(ctx, &writesetpb.PageRequest{Shard: string(s.log.Name), TilePath: tile.Path()})
		return page.Content, page.EndOffset, err
	})
	switch {
	case errors.Is(err, ErrSealed):
		return &writesetpb.Page{IsSealed: true}, nil
	case err != nil:
		return nil, err
	case content == nil:
		return nil, fmt.Errorf("%s has several pages", tile.Path())
	}
	return newGzipPage(content), nil
}

// prefetchTile spares a monitor that reads tiles in sequence the wait for a member and for the compression.
func (t *tileServer) prefetchTile(ctx context.Context, s *shard, index uint64) {
	tile := ct.Tile{Kind: ct.DataTile, Index: index, Width: ct.TileWidth}
	if _, isCached := t.compressed.Peek(tileKey{s.log.Name, tile}); index == 0 || isCached || !t.prefetches.TryAcquire(1) {
		return
	}
	go func() {
		defer t.prefetches.Release(1)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
		defer cancel()
		_, _ = t.relayTile(ctx, s, tile) // A request for the tile reports the error.
	}()
}

// compressTile returns nil for a tile of several pages.
func (t *tileServer) compressTile(ctx context.Context, key tileKey, readFirstPage func() (content []byte, endOffset int, err error)) ([]byte, error) {
	return t.compressed.Get(ctx, key, func() ([]byte, error) {
		if err := t.compressorQueue.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer t.compressorQueue.Release(1)
		content, endOffset, err := readFirstPage()
		if err != nil || endOffset < key.tile.Width {
			return nil, err
		}
		if err := t.compressors.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer t.compressors.Release(1)
		return segment.CompressTile(content), nil
	})
}
