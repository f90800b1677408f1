package tiles

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// These are the delays after which a silent source of a tile is joined by the other one.
const (
	// likelySourceDelay fits into what checkpointTimeout leaves of a request's time.
	likelySourceDelay   = 150 * time.Millisecond
	unlikelySourceDelay = time.Second
)

// OpenTile reads a committed tile as it is served: data tiles are gzip. It never
// returns ErrNotFound; see CheckExistence.
func (r *Reader) OpenTile(shard ct.ShardName, tile ct.Tile) paged.Reader {
	return paged.OpenCached(r.selectCache(shard, tile), tileKey{shard, tile}, func() paged.Reader {
		return (&cursor{reader: r, shard: shard, tile: tile}).readAsServed
	})
}

func (r *Reader) selectCache(shard ct.ShardName, tile ct.Tile) *cache.Cache[tileKey, []byte] {
	switch _, wasRecent := r.recent.Peek(tileKey{shard, tile}); {
	case wasRecent: // Above 30,000 entries/s, monitors that poll each second read older tiles too.
		return r.recent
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
	// compressed is set by the first call of readAsServed.
	compressed paged.Reader
	// isSealed means that the last fetch was from the segments.
	isSealed bool
}

// fetchedPage is an uncompressed page or, with IsCompressed, the first page of the gzip bytes of a full data tile.
type fetchedPage struct {
	writeset.TilePage
	// rest is set if compressed pages follow.
	rest     paged.Reader
	isSealed bool
}

func (p fetchedPage) openFullTile() paged.Reader {
	return paged.Prepend(p.Content, p.rest == nil, p.rest)
}

func (c *cursor) readUncompressed(ctx context.Context) (content []byte, isLast bool, err error) {
	if c.decoder != nil {
		return c.decoder.ReadEntries(ctx, c.offset, c.tile.Width)
	}
	page, err := c.fetchPage(ctx)
	if err != nil {
		return nil, false, err
	}
	return c.decodePage(ctx, page)
}

func (c *cursor) decodePage(ctx context.Context, page fetchedPage) (content []byte, isLast bool, err error) {
	switch {
	case c.tile.Kind == ct.HashTile:
		content, err = ct.TruncateTile(c.tile, page.Content)
		return content, true, err
	case page.IsCompressed:
		c.decoder = segment.NewEntryDecoder(page.openFullTile())
		return c.readUncompressed(ctx)
	}
	part := c.tile
	part.Width = min(page.EndOffset, c.tile.Width) - c.offset
	c.offset += part.Width
	content, err = ct.TruncateTile(part, page.Content)
	return content, c.offset == c.tile.Width, err
}

// readAsServed compresses only a data tile.
func (c *cursor) readAsServed(ctx context.Context) (content []byte, isLast bool, err error) {
	if c.tile.Kind == ct.HashTile {
		return c.readUncompressed(ctx)
	}
	if c.compressed == nil {
		if c.compressed, err = c.openCompressed(ctx); err != nil {
			return nil, false, err
		}
	}
	return c.compressed(ctx)
}

func (c *cursor) openCompressed(ctx context.Context) (paged.Reader, error) {
	page, err := c.fetchPage(ctx)
	switch {
	case err != nil:
		return nil, err
	case page.IsCompressed && c.tile.Width == ct.TileWidth:
		return page.openFullTile(), nil
	case page.isSealed && page.rest == nil && segment.CanTruncate(page.Content):
		return c.truncateSealedTile(ctx, page.Content)
	}
	content, isLast, err := c.decodePage(ctx, page)
	return c.reader.CompressPages(paged.Prepend(content, isLast, c.readUncompressed)), err
}

// truncateSealedTile releases fullTile.
func (c *cursor) truncateSealedTile(ctx context.Context, fullTile []byte) (paged.Reader, error) {
	defer segment.ReleaseBuffer(fullTile)
	if err := c.reader.compressors.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.reader.compressors.Release(1)
	content, err := segment.TruncateCompressed(fullTile, c.tile.Width)
	return paged.Prepend(content, true, nil).LimitPages(segment.PageBytes), err
}

// fetchPage returns the page at c.offset. It tries both sources, the likelier one first. The write set
// trims a segment only after it is sealed, so sealing never hides a tile.
func (c *cursor) fetchPage(ctx context.Context) (fetchedPage, error) {
	// A source that loses may still be running when the cursor advances.
	position := *c
	if c.tile.Level >= ct.SegmentLevel {
		return position.fetchUnsealedPage(ctx)
	}
	type source func(context.Context) (fetchedPage, error)
	sources, delay := []source{position.fetchUnsealedPage, position.fetchSealedPage}, unlikelySourceDelay
	read, segmentEnd := hedge.Read[source, fetchedPage], c.tile.Start().Segment().End()
	if uint64(segmentEnd) <= c.reader.shards.Get(c.shard).sealedSize.Load() {
		slices.Reverse(sources)
		read = hedge.ReadInline
	} else if knownSize := c.reader.GetKnownSize(c.shard); knownSize < c.tile.End() || knownSize >= segmentEnd {
		delay = likelySourceDelay // Only the last, incomplete segment is known to be unsealed.
	}
	page, err := read(ctx, sources, delay, func(ctx context.Context, fetch source) (fetchedPage, error) { return fetch(ctx) })
	if err != nil {
		return fetchedPage{}, fmt.Errorf("%s: %w", c.tile.Path(), singleLineError{err})
	}
	c.isSealed = page.isSealed
	return page, nil
}

// singleLineError formats a joined error for the body of a refusal.
type singleLineError struct{ error }

func (e singleLineError) Error() string { return strings.ReplaceAll(e.error.Error(), "\n", "; ") }
func (e singleLineError) Unwrap() error { return e.error }

func (c *cursor) fetchUnsealedPage(ctx context.Context) (fetchedPage, error) {
	page, err := c.reader.writeSet.ReadTilePage(ctx, c.shard, c.tile, c.offset)
	if err != nil {
		return fetchedPage{}, fmt.Errorf("write set: %w", err)
	}
	return fetchedPage{TilePage: page}, nil
}

func (c *cursor) fetchSealedPage(ctx context.Context) (fetchedPage, error) {
	readPage := c.reader.segments.OpenTile(c.shard, c.tile.Full())
	content, isLast, err := readPage(ctx)
	if err != nil {
		return fetchedPage{}, fmt.Errorf("segments: %w", err)
	}
	sealedSize := &c.reader.shards.Get(c.shard).sealedSize
	sealedSize.Store(max(uint64(c.tile.Start().Segment().End()), sealedSize.Load()))
	page := fetchedPage{TilePage: writeset.TilePage{Content: content, IsCompressed: c.tile.Kind == ct.DataTile}, isSealed: true}
	if !isLast {
		page.rest = readPage
	}
	return page, nil
}
