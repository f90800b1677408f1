package remote

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/cluster/pagelink"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// TileLink is the pagelink of Segments.ReadTilePage. Downloads on it delay no read of an unsealed tile.
var TileLink = peer.LinkService{Name: "sealed-tile", ServerRole: topology.RoleStorage}

// pageRequest names a page of a full tile.
type pageRequest struct {
	id        segment.ID
	tile      ct.Tile
	pageIndex int
	// archivedHolder is set once a node has answered that it has only the digest of the tile.
	archivedHolder topology.NodeName
	// needsCopy replaces the bucket's page by an empty one.
	needsCopy bool
}

// pageSource returns a verified page, whose content belongs to the caller. It
// returns errNoPage to leave the request to the next source without a reason.
type pageSource func(*Client, context.Context, *pageRequest) (segment.Page, error)

// pageSources are tried in order, the cheapest first.
var pageSources = []pageSource{
	(*Client).readCachedPage, (*Client).readPageFromCopies, (*Client).readPageFromBucket, (*Client).readPageFromCompleteCopies,
}

var errNoPage = errors.New("the source does not have the page")

// ReadTile returns all pages of OpenTile.
func (c *Client) ReadTile(ctx context.Context, logID ct.LogID, tile ct.Tile) ([]byte, error) {
	return c.OpenTile(logID, tile).ReadAll(ctx)
}

// OpenTile reads the full tile of which tile is a prefix: the stored gzip bytes of a data
// tile, or the hashes of a level 0 or level 1 tile. Each page may come from another copy.
// The caller may pass the pages to segment.ReleaseBuffer.
func (c *Client) OpenTile(logID ct.LogID, tile ct.Tile) paged.Reader {
	request, tileChecksum := pageRequest{id: segment.ID{Log: logID, Index: tile.Start().Segment()}, tile: tile}, uint32(0)
	return func(ctx context.Context) ([]byte, bool, error) {
		page, err := c.readPage(ctx, request)
		switch {
		case err != nil:
			return nil, false, err
		case request.pageIndex > 0 && page.TileChecksum != tileChecksum:
			return nil, false, fmt.Errorf("the copies of %s have checksums %08x and %08x", tile.Path(), tileChecksum, page.TileChecksum)
		case request.pageIndex >= segment.MaxTileBytes/segment.PageBytes:
			return nil, false, fmt.Errorf("%s exceeds %d bytes", tile.Path(), segment.MaxTileBytes)
		}
		request.pageIndex, tileChecksum = request.pageIndex+1, page.TileChecksum
		return page.Content, page.IsLast, nil
	}
}

func (c *Client) readPage(ctx context.Context, request pageRequest) (segment.Page, error) {
	if request.tile.Level >= ct.SegmentLevel {
		return segment.Page{}, fmt.Errorf("segments contain no tiles of level %d", request.tile.Level)
	}
	var errs []error
	for _, read := range pageSources {
		page, err := read(c, ctx, &request)
		if err == nil {
			return page, nil
		}
		if !errors.Is(err, errNoPage) {
			errs = append(errs, err)
		}
	}
	return segment.Page{}, errors.Join(errs...)
}

// readCachedPage never blocks, so it needs no hedge.
func (c *Client) readCachedPage(_ context.Context, request *pageRequest) (segment.Page, error) {
	if c.options.Disk != nil && request.pageIndex == 0 {
		if extent := c.options.Disk.ReadCachedTile(request.id, request.tile); extent.Content != nil {
			return extent.ToPage(), nil
		}
	}
	return segment.Page{}, errNoPage
}

// readPageFromCopies ends with the bucket if no node has a copy. It gives each attempt its own buffer, because one that loses may outlast the call.
func (c *Client) readPageFromCopies(ctx context.Context, request *pageRequest) (segment.Page, error) {
	type answer struct {
		page           segment.Page
		archivedHolder topology.NodeName
	}
	fixed := *request
	readLocal := func(_ context.Context, reader *segment.Reader) (answer, error) {
		page, err := c.pages.ReadPage(reader, fixed.tile, fixed.pageIndex)
		if errors.Is(err, segment.ErrArchived) && fixed.acceptsArchived() {
			return answer{archivedHolder: c.options.Name}, nil
		}
		return answer{page: page}, err
	}
	readRemote := func(ctx context.Context, name topology.NodeName) (answer, error) {
		page, err := c.readRemotePage(ctx, name, fixed.encode())
		if err == nil && len(page.GetError()) > 0 {
			err = errors.New(string(page.GetError()))
			c.hasBucket.Store(name, page.GetHasBucket())
		}
		if page.GetIsArchived() {
			return answer{archivedHolder: name}, err
		}
		return answer{page: segment.Page{Content: page.GetContent(), IsLast: page.GetIsLast(), TileChecksum: page.GetTileChecksum()}}, err
	}
	result, err := readHedged(ctx, c, fixed.id, readLocal, readRemote, func(ctx context.Context) (answer, error) {
		page, err := c.readPageWithoutCopy(ctx, &fixed)
		return answer{page: page}, err
	})
	if err == nil && result.archivedHolder != "" {
		request.archivedHolder = result.archivedHolder
		return segment.Page{}, errNoPage
	}
	return result.page, err
}

// readRemotePage uses gRPC for what the link does not carry.
func (c *Client) readRemotePage(ctx context.Context, name topology.NodeName, request *storagepb.ReadTileRequest) (*storagepb.TilePage, error) {
	if request.PageIndex == 0 {
		if page, err := pagelink.Call(ctx, c.options.Pool.Link(name, TileLink), request, readTimeout, decodePage); err == nil || ctx.Err() != nil {
			return page, err
		}
	}
	return c.connect(name, peer.Read).ReadTilePage(ctx, request)
}

// decodePage is proto.Unmarshal, but copies the content, if it comes first, to a pooled buffer.
func decodePage(encoded []byte) (*storagepb.TilePage, error) {
	const contentField = 1
	page := &storagepb.TilePage{}
	if number, wireType, tagLength := protowire.ConsumeTag(encoded); number == contentField && wireType == protowire.BytesType {
		if content, length := protowire.ConsumeBytes(encoded[tagLength:]); length >= 0 {
			page.Content = segment.TakeBuffer(len(content))
			copy(page.Content, content)
			encoded = encoded[tagLength+length:]
		}
	}
	return page, proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, page)
}
