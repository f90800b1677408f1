package public

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"

	"navarretrust.example/tilelog/internal/base/wait"
)

// handshakeQueue admits the key exchange and the signature of TLS handshakes. It serves the
// newest first: under overload, the oldest would complete just as their clients time out.
// The connection limit bounds its length. See journal/handshake-admission.md.
type handshakeQueue struct {
	mutex sync.Mutex
	// freeSlots > 0 implies that waiters is empty.
	freeSlots int
	// waiters lists a chan struct{} for each handshake, newest first. Closing it grants a slot.
	waiters list.List
}

// limitHandshakes returns a copy of config, which may be nil, whose handshakes use at
// most a quarter of the processors. It is for *socket connections.
func limitHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	queue, limited := &handshakeQueue{freeSlots: max(1, runtime.GOMAXPROCS(0)/4)}, config.Clone()
	// From here to its next write, a handshake only computes, so a slow client holds no slot.
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		client := getSocket(hello.Conn)
		ctx, cancel := context.WithDeadline(client.clientContext, client.getReadDeadline())
		defer cancel()
		client.startDisconnectPolling()
		defer client.stopDisconnectPolling()
		if err := queue.acquireSlot(ctx); err != nil {
			return nil, err
		}
		if client.isDisconnected() {
			queue.releaseSlot()
			return nil, net.ErrClosed
		}
		client.handshakeQueue.Store(queue)
		return nil, nil
	}
	return limited
}

func (q *handshakeQueue) acquireSlot(ctx context.Context) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlots > 0 {
		q.freeSlots--
		return nil
	}
	granted := make(chan struct{})
	position := q.waiters.PushFront(granted)
	q.mutex.Unlock()
	wait.Receive(ctx, granted)
	q.mutex.Lock()
	select {
	case <-granted:
		return nil
	default:
		q.waiters.Remove(position)
		return ctx.Err()
	}
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if newest := q.waiters.Front(); newest != nil {
		close(q.waiters.Remove(newest).(chan struct{}))
	} else {
		q.freeSlots++
	}
}

// releaseHandshakeSlot is idempotent.
func (s *socket) releaseHandshakeSlot() {
	if queue := s.handshakeQueue.Swap(nil); queue != nil {
		queue.releaseSlot()
	}
}

// Write ends the computation of a handshake, which sends either its answer or an alert.
func (s *socket) Write(content []byte) (int, error) {
	s.releaseHandshakeSlot()
	return s.TCPConn.Write(content)
}
