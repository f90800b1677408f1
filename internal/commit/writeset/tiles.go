package writeset

import (
	"context"
	"errors"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// localReadDelay is the time after which a read of this node's disk is joined by one from the members.
const localReadDelay = 200 * time.Millisecond

// TilePage is a whole hash tile, or about segment.PageBytes of whole entries of a data tile.
type TilePage struct {
	Content []byte
	// EndOffset is the position in the tile of the next page's first entry, or the tile's width.
	EndOffset int
	// IsCompressed says that Content is a whole, full data tile, as segment.CompressTile returns it.
	IsCompressed bool
}

// ReadTile returns an uncompressed tile that is committed and not sealed, or any
// committed tile from ct.SegmentLevel up.
func (c *Client) ReadTile(ctx context.Context, name ct.ShardName, tile ct.Tile) ([]byte, error) {
	return joinPages(ctx, name, tile, c.readPage)
}

// ReadMemberTile is like ReadTile, but asks only member.
func (c *Client) ReadMemberTile(ctx context.Context, member topology.NodeName, name ct.ShardName, tile ct.Tile) ([]byte, error) {
	return joinPages(ctx, name, tile, func(ctx context.Context, request *writesetpb.PageRequest) (TilePage, error) {
		return parsePage(c.readMemberPage(ctx, member, request))
	})
}

// ReadTilePage is like ReadTile for the page that begins at entry startOffset of tile.
func (c *Client) ReadTilePage(ctx context.Context, name ct.ShardName, tile ct.Tile, startOffset int) (TilePage, error) {
	request := &writesetpb.PageRequest{Shard: string(name), TilePath: tile.Path(), StartOffset: uint32(startOffset), AcceptsGzip: tile.Kind == ct.DataTile}
	if s := c.shards.Get(name); s != nil && isFullDataTile(tile) && startOffset == 0 {
		return c.readFullDataTile(ctx, s, tile, request)
	}
	return c.readPage(ctx, request)
}

func joinPages(
	ctx context.Context, name ct.ShardName, tile ct.Tile, readPage func(context.Context, *writesetpb.PageRequest) (TilePage, error),
) ([]byte, error) {
	offset := 0
	return paged.Reader(func(ctx context.Context) ([]byte, bool, error) {
		page, err := readPage(ctx, &writesetpb.PageRequest{Shard: string(name), TilePath: tile.Path(), StartOffset: uint32(offset)})
		offset = page.EndOffset
		return page.Content, offset >= tile.Width, err
	}).ReadAll(ctx)
}

func (c *Client) readPage(ctx context.Context, request *writesetpb.PageRequest) (TilePage, error) {
	s, err := c.findShard(ct.ShardName(request.Shard))
	if err != nil {
		return TilePage{}, err
	}
	page, err := c.readPublishedPage(ctx, s, request)
	if err == nil {
		return page, nil
	}
	// Restarted members of a halted shard have no checkpoint, but its segments still need their roots.
	if tile, parseErr := ct.ParseTilePath(request.TilePath); parseErr == nil && tile.Kind == ct.HashTile && tile.Level >= ct.SegmentLevel {
		if content, _, _ := s.readSealed(ctx, request.TilePath); len(content) == tile.Width*ct.HashSize {
			return TilePage{Content: content, EndOffset: tile.Width}, nil
		}
	}
	return TilePage{}, err
}

func (c *Client) readPublishedPage(ctx context.Context, s *shard, request *writesetpb.PageRequest) (TilePage, error) {
	if s.local == nil {
		return parsePage(c.readPageFromMembers(ctx, s, request))
	}
	return parsePage(hedge.Read(ctx, []bool{true, false}, localReadDelay, func(ctx context.Context, isLocal bool) (*writesetpb.Page, error) {
		if isLocal {
			return c.tiles.ReadPage(ctx, request)
		}
		return c.readPageFromMembers(ctx, s, request)
	}))
}

func (c *Client) readPageFromMembers(ctx context.Context, s *shard, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	listMembers := func() []topology.NodeName { return s.Monitor.SortSources(monitor.Read, s.listTileReadOrder()) }
	return hedgeMembers(ctx, s, listMembers, s.Monitor.GetHedgeDelay(monitor.Read), func(ctx context.Context, member topology.NodeName) (page *writesetpb.Page, err error) {
		err = s.Monitor.MeasureCall(ctx, monitor.Read, member, func() error {
			page, err = c.readMemberPage(ctx, member, request)
			return err
		})
		return page, err
	})
}

func (c *Client) readMemberPage(ctx context.Context, member topology.NodeName, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	transport := c.options.Transport
	if transport.Replicas != nil && member == transport.Replicas.Name() {
		return c.tiles.ReadPage(ctx, request)
	}
	page, err := transport.readRemotePage(ctx, member, request)
	if err == nil && !page.IsSealed && page.EndOffset <= request.StartOffset {
		err = errors.New("the page has no entries")
	}
	if err != nil {
		return nil, fmt.Errorf("write set member %s: %w", member, err)
	}
	return page, nil
}

func parsePage(page *writesetpb.Page, err error) (TilePage, error) {
	if page.GetIsSealed() {
		return TilePage{}, ErrSealed
	}
	return TilePage{Content: page.GetContent(), EndOffset: int(page.GetEndOffset()), IsCompressed: page.GetIsGzip()}, err
}
