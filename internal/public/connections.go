package public

import (
	"container/list"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/refusal"
)

const (
	// headerTimeout must be shorter than readTimeout.
	headerTimeout = 4 * time.Second
	// maxConnections is twice the number of submissions that can be in flight.
	maxConnections = 16384
)

// connectionTracker bounds the memory and file descriptors of connections. At the
// limit it closes the one that has been without a request for longest, so idle and
// stalled connections cannot exclude new clients.
type connectionTracker struct {
	refusals *refusal.Writer
	limit    int

	mutex       sync.Mutex
	connections map[net.Conn]trackedConnection
	// waiting lists each net.Conn that has no request in progress, oldest first.
	waiting list.List
}

// trackedConnection is zero while a request is in progress.
type trackedConnection struct {
	position    *list.Element
	headerTimer *time.Timer
}

func newConnectionTracker(refusals *refusal.Writer, limit int) *connectionTracker {
	return &connectionTracker{refusals: refusals, limit: limit, connections: map[net.Conn]trackedConnection{}}
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	t.setIdle(connection, state == http.StateIdle)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch isTracked := t.removeConnection(connection); {
	case state == http.StateNew:
		deadline := time.Now().Add(headerTimeout)
		timer := time.AfterFunc(headerTimeout, func() { t.refuseLateHeader(connection, deadline) })
		t.connections[connection] = trackedConnection{t.waiting.PushBack(connection), timer}
		if len(t.connections) > t.limit {
			oldest := t.waiting.Front().Value.(net.Conn)
			t.removeConnection(oldest)
			t.refusals.Count(refusal.OtherEndpoint, refusal.ConnectionLimit.Errorf("%d connections are open", t.limit))
			go oldest.Close() // Closing a TLS connection can block.
		}
	case state == http.StateActive && isTracked:
		t.connections[connection] = trackedConnection{}
	case state == http.StateIdle && isTracked:
		t.connections[connection] = trackedConnection{position: t.waiting.PushBack(connection)}
	}
}

// setIdle has no effect on a connection that is not from WrapListener.
func (t *connectionTracker) setIdle(connection net.Conn, isIdle bool) {
	socket := connection
	if encrypted, ok := connection.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	if watched, ok := socket.(*watchedConnection); ok && isIdle {
		watched.idle.Store(&idlePeriod{tracker: t, connection: connection})
	} else if ok {
		watched.idle.Store(nil)
	}
}

func (t *connectionTracker) removeConnection(connection net.Conn) (isTracked bool) {
	tracked, isTracked := t.connections[connection]
	delete(t.connections, connection)
	if tracked.position != nil {
		t.waiting.Remove(tracked.position)
	}
	if tracked.headerTimer != nil {
		tracked.headerTimer.Stop()
	}
	return isTracked
}

// refuseLateHeader answers 408 where net/http would close the connection silently.
func (t *connectionTracker) refuseLateHeader(connection net.Conn, deadline time.Time) {
	defer connection.Close()
	kind, message := t.refusals.Count(refusal.OtherEndpoint, refusal.NewTimeout("header", deadline))
	response := http.Response{
		StatusCode: kind.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}},
		Body:   io.NopCloser(strings.NewReader(message + "\n")),
	}
	kind.SetHeader(response.Header)
	// A write error means that the client has gone.
	_ = response.Write(connection)
}
