package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// ErrBucketDamaged reports that the bucket lacks a tile that no node has, or has other content.
var ErrBucketDamaged = errors.New("the bucket's data tile is missing or damaged")

// readPageFromBucket has one holder after another read an archived tile, since one may have a wrong configuration.
// It neither hedges nor times the calls: each is a request to the bucket, whose latency is no node's.
func (c *Client) readPageFromBucket(ctx context.Context, request *pageRequest) (segment.Page, error) {
	if request.archivedHolder == "" {
		return segment.Page{}, errNoPage
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	content, firstErr := c.readArchivedTile(ctx, request.archivedHolder, request)
	if firstErr == nil {
		return segment.NewExtent(content, true).ToPage(), nil
	}
	holders, _ := c.locateHolders(ctx, request.id)
	for _, name := range c.GetTable().Select(holders).Filter(placement.IsLive).Names() {
		if name == request.archivedHolder {
			continue
		}
		if content, err := c.readArchivedTile(ctx, name, request); err == nil {
			return segment.NewExtent(content, true).ToPage(), nil
		}
	}
	return segment.Page{}, fmt.Errorf("node %s: %w", request.archivedHolder, firstErr)
}

func (c *Client) readArchivedTile(ctx context.Context, name topology.NodeName, request *pageRequest) ([]byte, error) {
	if name == c.options.Name && c.options.ReadArchivedTile != nil {
		return c.options.ReadArchivedTile(ctx, request.id, request.tile)
	}
	response, err := c.connect(name, peer.Read).ReadArchivedTile(ctx, request.encode())
	if status.Code(err) == codes.DataLoss {
		err = fmt.Errorf("%w: %w", ErrBucketDamaged, err)
	}
	return response.GetContent(), err
}

// readPageFromCompleteCopies finds the copies that are not yet archived, or are already restored.
func (c *Client) readPageFromCompleteCopies(ctx context.Context, request *pageRequest) (segment.Page, error) {
	if request.archivedHolder == "" {
		return segment.Page{}, errNoPage
	}
	return c.readPageFromCopies(ctx, request)
}

// IsChosenHolder is true on one of the live holders of segment id, and on any node that the catalog does not list.
func (c *Client) IsChosenHolder(ctx context.Context, id segment.ID) bool {
	holders, _ := c.locateHolders(ctx, id)
	live := slices.Sorted(slices.Values(c.GetTable().Select(holders).Filter(placement.IsLive).Names()))
	return !slices.Contains(live, c.options.Name) || live[int(id.Index)%len(live)] == c.options.Name
}

// HasReadableCopy reports whether a live node supplies the level 1 tile of segment id, even from a damaged copy.
func (c *Client) HasReadableCopy(ctx context.Context, id segment.ID) bool {
	page, err := c.readPageFromCopies(ctx, &pageRequest{id: id, needsCopy: true, tile: ct.Tile{Level: 1, Index: uint64(id.Index), Width: ct.TileWidth}})
	return err == nil && len(page.Content) > 0
}

// RebuildCopy installs a complete local copy of segment id from its data tiles, wherever each is
// intact, the bucket included. It calls visitTile before each.
func (c *Client) RebuildCopy(ctx context.Context, id segment.ID, root ct.Hash, policy disk.ReservePolicy, visitTile func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	openTile := id.PrefetchDataTiles(ctx, func(tile ct.Tile) paged.Reader { return c.OpenTile(id.Log, tile) })
	var decoder *segment.EntryDecoder
	isTileComplete := true
	readEntries := func(tile ct.Tile) (entries []byte, err error) {
		if isTileComplete {
			if err := visitTile(); err != nil {
				return nil, err
			}
			decoder = segment.NewEntryDecoder(openTile(tile))
		}
		entries, isTileComplete, err = decoder.ReadEntries(ctx, 0, tile.Width)
		return entries, err
	}
	return c.options.Disk.Build(id, policy, disk.Source{Root: root, ReadEntries: readEntries})
}

func (r *pageRequest) encode() *storagepb.ReadTileRequest {
	return &storagepb.ReadTileRequest{
		Segment: storagepb.EncodeID(r.id), IsData: r.tile.Kind == ct.DataTile, Level: uint32(r.tile.Level), Index: r.tile.Index,
		PageIndex: uint32(r.pageIndex), AcceptsArchived: r.acceptsArchived(),
	}
}

// acceptsArchived reports whether an archived copy ends the search. Such a tile has only one page.
func (r *pageRequest) acceptsArchived() bool { return r.archivedHolder == "" && r.pageIndex == 0 }
