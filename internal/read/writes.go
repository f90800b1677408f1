package read

import (
	"container/list"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/segment"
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
	response http.ResponseWriter
	// size is 0 once the write has been removed.
	size int
}

// writeBody ignores write errors: net/http closes the connection, and the
// client detects the truncation from Content-Length.
func (p *pendingWrites) writeBody(response http.ResponseWriter, body segment.Extent) {
	element := p.addWrite(&pendingWrite{response, cap(body.Content)})
	if output, ok := response.(io.ReaderFrom); ok && body.File != nil && len(body.Content) >= minSendfileBytes {
		_, _ = output.ReadFrom(&extentReader{body})
	} else {
		_, _ = response.Write(body.Content)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeWrite(element)
}

func (p *pendingWrites) addWrite(write *pendingWrite) *list.Element {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.size += write.size
	for p.size > maxPendingWriteBytes && p.writes.Len() > 0 {
		// The mutex keeps the handler of the oldest write from returning. An error
		// means that its connection is already closed.
		oldest := p.removeWrite(p.writes.Front())
		_ = http.NewResponseController(oldest.response).SetWriteDeadline(time.Unix(1, 0))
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
