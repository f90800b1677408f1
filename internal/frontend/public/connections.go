package public

import (
	"container/list"
	"net"
	"net/http"
	"sync"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// maxConnections is twice the number of submissions that can be in flight.
const maxConnections = 16384

// connectionTracker bounds the memory and file descriptors of connections. At the
// limit it closes the one that has been without a request for longest, so idle and
// stalled connections cannot exclude new clients.
type connectionTracker struct {
	refusals *refusal.Writer
	limit    int

	mutex sync.Mutex
	// connections maps to elements of waiting, or to nil while a request is in progress.
	connections map[net.Conn]*list.Element
	// waiting lists each net.Conn that has no request in progress, oldest first.
	waiting list.List
}

func newConnectionTracker(refusals *refusal.Writer, limit int) *connectionTracker {
	return &connectionTracker{refusals: refusals, limit: limit, connections: map[net.Conn]*list.Element{}}
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch isTracked := t.removeConnection(connection); {
	case state == http.StateNew:
		t.connections[connection] = t.waiting.PushBack(connection)
		if len(t.connections) > t.limit {
			oldest := t.waiting.Front().Value.(net.Conn)
			t.removeConnection(oldest)
			t.refusals.Count(refusal.OtherEndpoint, refusal.ConnectionLimit.Errorf("%d connections are open", t.limit))
			go oldest.Close() // Close can block.
		}
	case state == http.StateActive && isTracked:
		t.connections[connection] = nil
	case state == http.StateIdle && isTracked:
		t.connections[connection] = t.waiting.PushBack(connection)
	}
}

func (t *connectionTracker) removeConnection(connection net.Conn) (isTracked bool) {
	position, isTracked := t.connections[connection]
	delete(t.connections, connection)
	if position != nil {
		t.waiting.Remove(position)
	}
	return isTracked
}
