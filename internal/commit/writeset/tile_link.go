package writeset

import (
	"context"
	"errors"
	"sync"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/pagelink"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
)

// tileLink is the pagelink of Tiles.ReadPage.
var tileLink = peer.LinkService{Name: "tile", ServerRole: topology.RoleStorage}

// minMinLZBytes exceeds a hash tile, which does not compress.
const minMinLZBytes = 16 << 10

// readRemotePage uses gRPC for what the link does not carry.
func (t Transport) readRemotePage(ctx context.Context, node topology.NodeName, request *writesetpb.PageRequest) (*writesetpb.Page, error) {
	if request.StartOffset == 0 {
		if response, err := t.callTileLink(ctx, node, request); err == nil {
			return decodeLinkPage(response)
		}
	}
	return writesetpb.NewTilesClient(t.Pool.Conn(node, peer.Read)).ReadPage(ctx, request)
}

func (t Transport) callTileLink(ctx context.Context, node topology.NodeName, request *writesetpb.PageRequest) (*writesetpb.LinkPage, error) {
	return pagelink.Call(ctx, t.Pool.Link(node, tileLink), request, readTimeout, func(encoded []byte) (*writesetpb.LinkPage, error) {
		response := &writesetpb.LinkPage{}
		return response, proto.Unmarshal(encoded, response)
	})
}

func decodeLinkPage(response *writesetpb.LinkPage) (page *writesetpb.Page, err error) {
	if page = response.Page; page == nil {
		return nil, errors.New(string(response.Error))
	}
	if response.IsMinlz {
		// A block decodes to at most minlz.MaxBlockSize bytes.
		page.Content, err = minlz.Decode(nil, page.Content)
	}
	return page, err
}

func (t *tileServer) handleLinkCall(encoded []byte, responder peer.Responder) {
	request := &writesetpb.PageRequest{}
	if err := proto.Unmarshal(encoded, request); err != nil {
		responder.Queue(nil, err)
		return
	}
	t.linkReads.StartRead(responder, readTimeout, func(ctx context.Context) {
		buffer := pageBuffers.Get().(*[]byte)
		defer pageBuffers.Put(buffer)
		if page, err := t.readPageInto(ctx, request, buffer); err != nil {
			pagelink.Respond(responder, &writesetpb.LinkPage{Error: []byte(err.Error())}, 0)
		} else {
			sendLinkPage(responder, page)
		}
	})
}

// pageBuffers holds the uncompressed and the MinLZ content of a page until it is sent.
var pageBuffers = sync.Pool{New: func() any { return new([]byte) }}

func sendLinkPage(responder peer.Responder, page *writesetpb.Page) {
	response := &writesetpb.LinkPage{Page: page}
	if !page.IsGzip && len(page.Content) >= minMinLZBytes {
		buffer := pageBuffers.Get().(*[]byte)
		defer pageBuffers.Put(buffer)
		// A page above minlz.MaxBlockSize stays uncompressed.
		if compressed, err := minlz.Encode(*buffer, page.Content, minlz.LevelFastest); err == nil {
			*buffer, page.Content, response.IsMinlz = compressed, compressed, true
		}
	}
	pagelink.Respond(responder, response, len(page.Content))
}
