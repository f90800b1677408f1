package writeset

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// compressedCacheBytes holds the data tiles of about one segment. The node's own readers
// get the same slices, so their cache and this one share that memory.
const compressedCacheBytes = 32 << 20

// ReadTile returns an uncompressed tile that is published and not sealed, or any
// published tile from ct.SegmentLevel up.
func (c *Client) ReadTile(ctx context.Context, name ct.ShardName, tile ct.Tile) ([]byte, error) {
	content, _, err := c.readTile(ctx, name, tile, false)
	return content, err
}

// ReadEncodedTile is like ReadTile, but may return a full data tile as segment.CompressTile does.
func (c *Client) ReadEncodedTile(ctx context.Context, name ct.ShardName, tile ct.Tile) (content []byte, isCompressed bool, err error) {
	return c.readTile(ctx, name, tile, tile.Kind == ct.DataTile)
}

func (c *Client) readTile(ctx context.Context, name ct.ShardName, tile ct.Tile, acceptsGzip bool) (content []byte, isCompressed bool, err error) {
	s, err := c.findShard(name)
	if err != nil {
		return nil, false, err
	}
	if s.local != nil && acceptsGzip {
		if content, _ := c.compressor.readTile(ctx, s.local, tile); content != nil {
			return content, true, nil
		}
	}
	if s.local != nil {
		if content, err := s.local.ReadTile(tile); err == nil || errors.Is(err, ErrSealed) {
			return content, false, err
		}
	}
	delay := hedgeDelay
	if acceptsGzip {
		delay = s.dataTileDelay.GetDelay()
	}
	request := &protocolpb.Request{Operation: &protocolpb.Request_ReadTilePath{ReadTilePath: tile.Path()}, AcceptsGzip: acceptsGzip}
	response, err := s.readFromAnyMember(ctx, request, delay, func(*protocolpb.Response) bool { return true })
	if response.GetRefusal() == protocolpb.Refusal_REFUSAL_SEALED {
		return nil, false, ErrSealed
	}
	return response.GetContent(), response.GetIsGzip(), err
}

// tileCompressor compresses each full data tile of a member once, however many nodes read it.
// Partial tiles are left to the readers, because few of them ask for the same width.
type tileCompressor struct {
	cache *cache.Cache[tileKey, []byte]
	// slot limits compression to one core.
	slot *semaphore.Weighted
}

type tileKey struct {
	replica *replica.Replica
	tile    ct.Tile
}

func newTileCompressor() tileCompressor {
	return tileCompressor{cache: cache.NewBytes[tileKey](compressedCacheBytes), slot: semaphore.NewWeighted(1)}
}

// readTile returns nil unless tile is a full data tile within the bounds of local.
func (c tileCompressor) readTile(ctx context.Context, local *replica.Replica, tile ct.Tile) ([]byte, error) {
	if tile.Kind != ct.DataTile || tile.Width < ct.TileWidth {
		return nil, nil
	}
	if base, published := local.Bounds(); tile.End() <= base || tile.End() > published {
		return nil, nil
	}
	return c.cache.Get(ctx, tileKey{local, tile}, func() ([]byte, error) {
		if err := c.slot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.slot.Release(1)
		content, err := local.ReadTile(tile)
		if err != nil {
			return nil, err
		}
		return segment.CompressTile(content), nil
	})
}
