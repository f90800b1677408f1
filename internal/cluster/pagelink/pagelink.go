// Package pagelink carries the pages of ordinary tiles over a peer.Link, for a fraction of
// gRPC's CPU time. A service on such a link also exists in gRPC, which its clients call after
// any error of the link: a larger page, a busy server, or a release without that link.
// A failed read is therefore a response, and not an error. See journal/tile-relays.md.
package pagelink

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/peer"
)

const (
	// maxPageBytes leaves large pages to gRPC, because a link has no flow control.
	maxPageBytes = 512 << 10
	// maxCallCount bounds a server's calls in progress, which a caller cannot cancel.
	maxCallCount = 1024
)

var errTooManyCalls = fmt.Errorf("%d reads of tiles are in progress", maxCallCount)

// Call sends request at once, and returns the result of decode, which must not retain the encoded response.
func Call[T any](ctx context.Context, link *peer.Link, request proto.Message, timeout time.Duration, decode func([]byte) (T, error)) (zero T, _ error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	link.Queue(request, timeout, func(encoded []byte, err error) {
		var value T
		if err == nil {
			value, err = decode(encoded)
		}
		results <- result{value, err}
	})
	link.Flush()
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// Server runs the reads that may block. The zero value is ready.
type Server struct{ callCount atomic.Int64 }

// StartRead calls read in a new goroutine, unless it refuses the call. read must call Respond.
func (s *Server) StartRead(responder peer.Responder, timeout time.Duration, read func(context.Context)) {
	if s.callCount.Add(1) > maxCallCount {
		s.callCount.Add(-1)
		responder.Queue(nil, errTooManyCalls)
		return
	}
	go func() {
		defer s.callCount.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		read(ctx)
	}()
}

// Respond sends response, whose page has pageBytes, and does not retain it.
func Respond(responder peer.Responder, response proto.Message, pageBytes int) {
	if pageBytes > maxPageBytes {
		responder.Queue(nil, fmt.Errorf("the page has %d bytes, expected at most %d", pageBytes, maxPageBytes))
	} else {
		responder.Queue(response, nil)
	}
	responder.Flush()
}
