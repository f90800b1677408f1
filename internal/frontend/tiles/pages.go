package tiles

import (
	"context"
	"fmt"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// OpenTile reads a committed tile as it is served: data tiles are gzip. It never
// returns ErrNotFound; see CheckExistence.
func (r *Reader) OpenTile(shard ct.ShardName, tile ct.Tile) paged.Reader {
	return paged.OpenCached(r.selectCache(shard, tile), tileKey{shard, tile}, func() paged.Reader {
		source := &cursor{reader: r, shard: shard, tile: tile}
		if tile.Kind == ct.HashTile {
			return source.readUncompressed
		}
		return source.readCompressed
	})
}

func (r *Reader) selectCache(shard ct.ShardName, tile ct.Tile) *cache.Cache[tileKey, []byte] {
	switch {
	case !r.IsRecent(shard, tile):
		return r.sealed
	case tile.Width < ct.TileWidth:
		return r.partial
	default:
		return r.recent
	}
}

// IsKnownToBeLarge reports whether an earlier read of tile found several pages.
func (r *Reader) IsKnownToBeLarge(shard ct.ShardName, tile ct.Tile) bool {
	content, isCached := r.selectCache(shard, tile).Peek(tileKey{shard, tile})
	return isCached && content == nil
}

// ReadTile returns all pages of OpenTile.
func (r *Reader) ReadTile(ctx context.Context, shard ct.ShardName, tile ct.Tile) ([]byte, error) {
	return r.OpenTile(shard, tile).ReadAll(ctx)
}

// OpenUncompressed reads a committed tile, bypassing the caches. The pages of a data tile
// hold whole entries, from position startOffset on.
func (r *Reader) OpenUncompressed(shard ct.ShardName, tile ct.Tile, startOffset int) paged.Reader {
	return (&cursor{reader: r, shard: shard, tile: tile, offset: startOffset}).readUncompressed
}

// ReadEntry returns the serialized committed entry at index.
func (r *Reader) ReadEntry(ctx context.Context, shard ct.ShardName, index ct.LeafIndex) ([]byte, error) {
	offset := int(index % ct.TileWidth)
	return r.OpenUncompressed(shard, ct.Tile{Kind: ct.DataTile, Index: uint64(index / ct.TileWidth), Width: offset + 1}, offset).ReadAll(ctx)
}

// CompressPages reads what segment.CompressTile returns for the content of readPage. It joins
// pages that compress well, so that a response is cached whenever it is short as sent.
// No page exceeds segment.PageBytes.
func (r *Reader) CompressPages(readPage paged.Reader) paged.Reader {
	// maxJoinedPages is the compression ratio of real tiles. It bounds the time of one call.
	const maxJoinedPages = 4
	var compressor segment.PageCompressor
	return paged.Reader(func(ctx context.Context) (joined []byte, isLast bool, err error) {
		for count := 0; !isLast && count < maxJoinedPages && len(joined) < segment.PageBytes*3/4; count++ {
			var page []byte
			if page, isLast, err = readPage(ctx); err != nil {
				return nil, false, err
			}
			if err := r.compressors.Acquire(ctx, 1); err != nil {
				return nil, false, err
			}
			joined = compressor.AppendPage(joined, page, isLast)
			r.compressors.Release(1)
		}
		return joined, isLast, nil
	}).LimitPages(segment.PageBytes)
}

// cursor is a position in one tile. The tile may be sealed between two of its pages.
type cursor struct {
	reader *Reader
	shard  ct.ShardName
	tile   ct.Tile
	// offset is the position in a data tile of the next uncompressed entry.
	offset int
	// decoder is set once a source has returned the full data tile as gzip.
	decoder *segment.EntryDecoder
	// compressed is set by the first call of readCompressed.
	compressed paged.Reader
}

func (c *cursor) readUncompressed(ctx context.Context) (content []byte, isLast bool, err error) {
	if c.decoder != nil {
		return c.decoder.ReadEntries(ctx, c.offset, c.tile.Width)
	}
	page, fullTile, err := c.fetchPage(ctx)
	if err != nil {
		return nil, false, err
	}
	return c.decodePage(ctx, page, fullTile)
}

// decodePage consumes a result of fetchPage.
func (c *cursor) decodePage(ctx context.Context, page writeset.TilePage, fullTile paged.Reader) (content []byte, isLast bool, err error) {
	switch {
	case c.tile.Kind == ct.HashTile:
		content, err = ct.TruncateTile(c.tile, page.Content)
		return content, true, err
	case fullTile != nil:
		c.decoder = segment.NewEntryDecoder(fullTile)
		return c.readUncompressed(ctx)
	}
	part := c.tile
	part.Width = min(page.EndOffset, c.tile.Width) - c.offset
	c.offset += part.Width
	content, err = ct.TruncateTile(part, page.Content)
	return content, c.offset == c.tile.Width, err
}

// readCompressed requires a data tile.
func (c *cursor) readCompressed(ctx context.Context) (content []byte, isLast bool, err error) {
	if c.compressed == nil {
		if c.compressed, err = c.openCompressed(ctx); err != nil {
			return nil, false, err
		}
	}
	return c.compressed(ctx)
}

func (c *cursor) openCompressed(ctx context.Context) (paged.Reader, error) {
	page, fullTile, err := c.fetchPage(ctx)
	if err != nil || fullTile != nil && c.tile.Width == ct.TileWidth {
		return fullTile, err
	}
	content, isLast, err := c.decodePage(ctx, page, fullTile)
	return c.reader.CompressPages(paged.Prepend(content, isLast, c.readUncompressed)), err
}

// fetchPage returns an uncompressed page at c.offset, or the gzip bytes of the full data
// tile. It tries both sources, the likelier one first. The write set trims a segment
// only after it is sealed, so sealing never hides a tile.
func (c *cursor) fetchPage(ctx context.Context) (page writeset.TilePage, fullTile paged.Reader, err error) {
	sealedSize := &c.reader.shards[c.shard].sealedSize
	segmentEnd := uint64(c.tile.Start().Segment().End())
	isSealable := c.tile.Level < ct.SegmentLevel
	var segmentErr error
	if isSealable && segmentEnd <= sealedSize.Load() {
		if page, fullTile, segmentErr = c.fetchSealedPage(ctx); segmentErr == nil {
			return page, fullTile, nil
		}
	}
	switch page, err = c.reader.writeSet.ReadTilePage(ctx, c.shard, c.tile, c.offset); {
	case err == nil && page.IsCompressed:
		return writeset.TilePage{}, paged.Prepend(page.Content, true, nil), nil
	case err == nil:
		return page, nil, nil
	case !isSealable:
		return page, nil, fmt.Errorf("%s: %w", c.tile.Path(), err)
	case segmentErr == nil:
		if page, fullTile, segmentErr = c.fetchSealedPage(ctx); segmentErr == nil {
			sealedSize.Store(max(segmentEnd, sealedSize.Load()))
			return page, fullTile, nil
		}
	}
	return page, nil, fmt.Errorf("%s: write set: %w; segments: %w", c.tile.Path(), err, segmentErr)
}

func (c *cursor) fetchSealedPage(ctx context.Context) (writeset.TilePage, paged.Reader, error) {
	readPage := c.reader.segments.OpenTile(c.shard, c.tile.Full())
	content, isLast, err := readPage(ctx)
	if err != nil || c.tile.Kind == ct.HashTile {
		return writeset.TilePage{Content: content}, nil, err
	}
	return writeset.TilePage{}, paged.Prepend(content, isLast, readPage), nil
}
