package read

import (
	"container/list"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/storage/segment"
)

const maxPendingWriteBytes = 64 << 20

// pendingWrites bounds the memory that stalled readers retain. Past the limit it
// aborts the oldest response, so stalled readers never cause a refusal of others.
type pendingWrites struct {
	evictions prometheus.Counter

	mutex sync.Mutex
	size  int
	// writes lists *pendingWrite values, oldest first.
	writes list.List
}

type pendingWrite struct {
	// abort must not block.
	abort func()
	// size is 0 once the write has been removed.
	size int
}

// DeferredWriter is an http.ResponseWriter whose Write would copy the body, because
// the response is sent after the handler has returned.
type DeferredWriter interface {
	// GetSocket returns the connection below TLS. It carries no concurrent response.
	GetSocket() (connection *net.TCPConn, isEncrypted bool)
	// DeferBody has the server call body's WriteTo, unless sending has already failed,
	// and then Close. With isHeaderFlushed, WriteTo may write to the connection itself.
	DeferBody(body io.ReadCloser, length int, isHeaderFlushed bool)
}

// writeBody calls release once body is no longer used. It ignores write errors: the
// server closes the connection, and the client detects the truncation from Content-Length.
func (p *pendingWrites) writeBody(response http.ResponseWriter, body segment.Extent, release func()) {
	deferred, isDeferred := response.(DeferredWriter)
	if !isDeferred {
		// An error means that the connection is already closed.
		abort := func() { _ = http.NewResponseController(response).SetWriteDeadline(time.Unix(1, 0)) }
		defer p.finishWrite(p.addWrite(&pendingWrite{abort, cap(body.Content)}), release)
		_, _ = response.Write(body.Content)
		return
	}
	socket, isEncrypted := deferred.GetSocket()
	element := p.addWrite(&pendingWrite{func() { go socket.Close() }, cap(body.Content)})
	reader := &extentReader{Extent: body, release: func() { p.finishWrite(element, release) }}
	if !isEncrypted && body.File != nil && len(body.Content) >= minSendfileBytes {
		reader.socket, _ = socket.SyscallConn() // It fails only for a nil connection.
	}
	deferred.DeferBody(reader, len(body.Content), reader.socket != nil)
}

func (p *pendingWrites) finishWrite(element *list.Element, release func()) {
	release()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeWrite(element)
}

func (p *pendingWrites) addWrite(write *pendingWrite) *list.Element {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.size += write.size
	for p.size > maxPendingWriteBytes && p.writes.Len() > 0 {
		// The mutex keeps the oldest write from finishing.
		p.removeWrite(p.writes.Front()).abort()
		p.evictions.Inc()
	}
	return p.writes.PushBack(write)
}

// removeWrite is idempotent.
func (p *pendingWrites) removeWrite(element *list.Element) *pendingWrite {
	write := p.writes.Remove(element).(*pendingWrite)
	p.size -= write.size
	write.size = 0
	return write
}
