package holder

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/pagelink"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// linkReadTimeout bounds the wait for a segment's root, since a caller on a link cannot cancel.
const linkReadTimeout = 10 * time.Second

// ReadTilePage implements the Segments service.
func (s *Server) ReadTilePage(ctx context.Context, request *storagepb.ReadTileRequest) (*storagepb.TilePage, error) {
	id, err := request.GetSegment().Parse()
	if err != nil {
		return nil, err
	}
	var page segment.Page
	switch tile, pageIndex := parseTile(request), int(request.GetPageIndex()); {
	case !request.GetFromBucket():
		err = s.options.Disk.Read(ctx, id, func(reader *segment.Reader) error {
			page, err = s.pages.ReadPage(reader, tile, pageIndex)
			return err
		})
	case s.options.Bucket == nil:
		err = errNoBucket
	default:
		page, err = s.options.Bucket.ReadPage(ctx, id, tile, pageIndex)
	}
	if errors.Is(err, segment.ErrArchived) && request.GetAcceptsArchived() {
		return &storagepb.TilePage{IsArchived: true}, nil
	}
	return encodePage(page), convertError(err)
}

// ReadArchivedTile implements the Segments service.
func (s *Server) ReadArchivedTile(ctx context.Context, request *storagepb.ReadTileRequest) (*storagepb.Chunk, error) {
	id, err := request.GetSegment().Parse()
	if err != nil {
		return nil, err
	}
	content, err := s.options.ReadArchivedTile(ctx, id, parseTile(request))
	if errors.Is(err, remote.ErrBucketDamaged) {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return &storagepb.Chunk{Content: content}, err
}

// HandleTileLink serves remote.TileLink. It answers from the page cache on the link's own goroutine.
func (s *Server) HandleTileLink(encoded []byte, responder peer.Responder) {
	request := &storagepb.ReadTileRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		responder.Queue(nil, err)
		return
	}
	if id, err := request.GetSegment().Parse(); err == nil && request.GetPageIndex() == 0 {
		if extent := s.options.Disk.ReadCachedTile(id, parseTile(request)); extent.Content != nil {
			sendPage(responder, encodePage(extent.ToPage()))
			return
		}
	}
	s.linkReads.StartRead(responder, linkReadTimeout, func(ctx context.Context) {
		page, err := s.ReadTilePage(ctx, request)
		if err != nil {
			page = &storagepb.TilePage{Error: []byte(err.Error()), HasBucket: s.options.Bucket != nil}
		}
		sendPage(responder, page)
	})
}

func sendPage(responder peer.Responder, page *storagepb.TilePage) {
	pagelink.Respond(responder, page, len(page.Content))
	segment.ReleaseBuffer(page.Content)
}

func parseTile(request *storagepb.ReadTileRequest) ct.Tile {
	if request.GetIsData() {
		return ct.Tile{Kind: ct.DataTile, Index: request.GetIndex(), Width: ct.TileWidth}
	}
	return ct.Tile{Level: int(request.GetLevel()), Index: request.GetIndex(), Width: ct.TileWidth}
}

func encodePage(page segment.Page) *storagepb.TilePage {
	return &storagepb.TilePage{Content: page.Content, IsLast: page.IsLast, TileChecksum: page.TileChecksum}
}
