package peer

import (
	"crypto/tls"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

// LinkHandler starts to handle one call. It delays the link's later calls, and must not retain request.
type LinkHandler func(request []byte, responder Responder)

type linkRoute struct {
	service LinkService
	handle  LinkHandler
}

// Responder answers one call, from any goroutine. No method blocks.
type Responder struct {
	*serverLink
	id callID
}

type serverLink struct {
	mutex  sync.Mutex
	writer frameWriter
}

// Queue adds response, or else err, to the next Flush. One follows the handler's return.
func (r Responder) Queue(response proto.Message, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writer.isBacklogged() {
		r.writer.socket.Close()
		return
	}
	frames := r.writer.getFrames()
	if err == nil {
		frames.bytes, err = appendMessage(frames.bytes, r.id, response, false)
	}
	if err != nil {
		frames.bytes = appendFrame(frames.bytes, r.id, errorFrame, []byte(err.Error()))
	}
}

// Flush sends all responses that are queued on the link.
func (l *serverLink) Flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writer.flush()
}

// serveLink handles calls until the connection fails.
func (route linkRoute) serveLink(connection *tls.Conn, buffered *socket) {
	link, caller := &serverLink{writer: frameWriter{connection: connection, socket: buffered}}, connection.ConnectionState().PeerCertificates[0]
	if role := route.service.ClientRole; role != "" && !pki.HasRole(caller, role) {
		route.handle = func(_ []byte, responder Responder) {
			responder.Queue(nil, fmt.Errorf("caller %q lacks the %s role", pki.HolderName(caller), role))
		}
	}
	for reader := newFrameReader(connection); ; {
		request, err := reader.readFrame()
		if err != nil {
			return
		}
		route.handle(request.payload, Responder{link, request.id})
		if reader.Buffered() == 0 {
			link.Flush()
		}
	}
}
