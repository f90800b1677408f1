package writeset

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset/writesetpb"
)

// tileLink carries the pages of ordinary tiles, for a fraction of gRPC's CPU time. See journal/tile-relays.md.
var tileLink = peer.LinkService{Name: "tile", ServerRole: topology.RoleStorage}

const (
	// maxLinkPageBytes leaves large pages to gRPC, because a link has no flow control.
	maxLinkPageBytes = 512 << 10
	// minMinLZBytes exceeds a hash tile, which does not compress.
	minMinLZBytes = 16 << 10
	// maxLinkCallCount bounds a server's calls in progress, which a caller cannot cancel.
	maxLinkCallCount = 1024
)

var errTooManyLinkCalls = fmt.Errorf("%d reads of tiles are in progress", maxLinkCallCount)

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
	link, response, done := t.Pool.Link(node, tileLink), &writesetpb.LinkPage{}, make(chan error, 1)
	link.Queue(request, readTimeout, func(encoded []byte, err error) {
		if err == nil {
			err = proto.Unmarshal(encoded, response)
		}
		done <- err
	})
	link.Flush()
	select {
	case err := <-done:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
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
	if !t.linkCalls.TryAcquire(1) {
		responder.Queue(nil, errTooManyLinkCalls)
		return
	}
	go func() {
		defer t.linkCalls.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		if page, err := t.ReadPage(ctx, request); err != nil {
			responder.Queue(&writesetpb.LinkPage{Error: []byte(err.Error())}, nil)
		} else {
			queueLinkPage(responder, page)
		}
		responder.Flush()
	}()
}

var minLZBuffers = sync.Pool{New: func() any { return new([]byte) }}

func queueLinkPage(responder peer.Responder, page *writesetpb.Page) {
	response := &writesetpb.LinkPage{Page: page}
	if !page.IsGzip && len(page.Content) >= minMinLZBytes {
		buffer := minLZBuffers.Get().(*[]byte)
		defer minLZBuffers.Put(buffer)
		// A page above minlz.MaxBlockSize stays uncompressed.
		if compressed, err := minlz.Encode(*buffer, page.Content, minlz.LevelFastest); err == nil {
			*buffer, page.Content, response.IsMinlz = compressed, compressed, true
		}
	}
	if len(page.Content) > maxLinkPageBytes {
		responder.Queue(nil, fmt.Errorf("the page has %d bytes, expected at most %d", len(page.Content), maxLinkPageBytes))
		return
	}
	responder.Queue(response, nil)
}
