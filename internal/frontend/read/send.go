package read

import (
	"io"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// chunkBytes is all that a blocked write retains, apart from a batch. With the header of an
	// HTTP/2 frame it fills one TLS record, and so takes one system call.
	chunkBytes = 16<<10 - 9
	// progressInterval limits the rate of ObserveProgress calls.
	progressInterval = 250 * time.Millisecond
	unknownLength    = -1

	// A batch takes an ordinary tile. batchOverheadBytes covers the response's header and those of TLS records.
	maxBatchBytes, batchOverheadBytes = 252 << 10, 4 << 10
	// batchMemoryBytes bounds the batches that blocked writes retain. Beyond it, responses are sent in chunks.
	batchMemoryBytes = 32 << 20
)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// ProgressObserver is a connection or an http.ResponseWriter that limits the time between
// the parts of a long response, instead of its whole duration.
type ProgressObserver interface {
	ObserveProgress()
}

// Socket is a connection below TLS that carries no concurrent response.
type Socket interface {
	ProgressObserver
	// StartBatch appends all writes to buffer[:0], without blocking, until SendBatch sends them.
	StartBatch(buffer []byte)
	SendBatch() error
}

// DeferredWriter is an http.ResponseWriter whose Write would copy the body, because
// the response is sent after the handler has returned.
type DeferredWriter interface {
	GetSocket() Socket
	// DeferBody has the server call body's WriteTo, unless sending has already failed, and then
	// Close. length is -1 if unknown.
	DeferBody(body io.ReadCloser, length int)
}

// sendResource returns an error only if it has written nothing. response must be a
// DeferredWriter or a ProgressObserver. A later failure aborts the response.
func (h *Handler) sendResource(response http.ResponseWriter, q query, source resource, sentBytes prometheus.Counter) error {
	body := &download{resource: source, query: q, handler: h}
	err := body.loadStart()
	if err == nil {
		body.selected, err = selectBytes(response.Header(), q, body.getEntityTag(), body.page.Content)
	}
	if err != nil {
		body.releaseMemory()
		return err
	}
	body.restrictPage()
	switch content := body.page.Content[body.pageOffset:]; {
	case body.selected.status == http.StatusNotModified:
		response.Header()["Cache-Control"] = source.header["Cache-Control"]
		response.WriteHeader(http.StatusNotModified)
	case body.isLastPage && (q.isHead || body.reservedBytes == 0):
		// A body without a reservation has at most chunkBytes.
		body.writeHeader(response, len(content))
		if !q.isHead {
			sentBytes.Add(float64(len(content)))
			_, _ = response.Write(content) // An error means that the client has gone.
		}
	default:
		sendDownload(response, &transfer{download: body, sentBytes: sentBytes})
		return nil
	}
	body.releaseMemory()
	return nil
}

// loadStart loads what the response's header depends on.
func (d *download) loadStart() error {
	large := d.handler.large
	switch {
	case d.open == nil:
		d.page.Content, d.isLastPage = d.body, true
		return nil
	case d.query.isHead && d.budget == large:
		return nil
	}
	timeout := time.Until(d.query.deadline)
	if err := d.loadFirstPage(newPriority, timeout); err != nil || d.isLastPage || d.query.isHead || d.budget == large {
		return err
	}
	d.releaseMemory()
	d.budget, d.workingBytes = large, pagedWorkingBytes
	return d.loadFirstPage(newPriority, timeout)
}

func (d *download) writeHeader(response http.ResponseWriter, length int) {
	maps.Copy(response.Header(), d.header)
	if length != unknownLength {
		response.Header()["Content-Length"] = []string{strconv.Itoa(length)}
	}
	if d.selected.status == http.StatusPartialContent {
		response.WriteHeader(http.StatusPartialContent)
	}
}

func sendDownload(response http.ResponseWriter, body *transfer) {
	body.length = unknownLength
	if body.isLastPage {
		body.length = len(body.page.Content) - body.pageOffset
	}
	body.writeHeader(response, body.length)
	body.startIdleTimer()
	if deferred, isDeferred := response.(DeferredWriter); isDeferred {
		body.socket = deferred.GetSocket()
		body.observer = body.socket
		body.reportProgress()
		deferred.DeferBody(body, body.length)
		return
	}
	defer body.Close()
	if body.query.isHead {
		return
	}
	body.observer = response.(ProgressObserver)
	if _, err := body.WriteTo(response); err != nil {
		panic(http.ErrAbortHandler)
	}
}

// transfer writes a download to its client.
type transfer struct {
	*download
	length    int
	observer  ProgressObserver
	sentBytes prometheus.Counter
	// socket is nil unless it carries only this response.
	socket     Socket
	reportTime time.Time
}

// SupportsBodyWriteTo makes fasthttp call WriteTo for a body of unknown length too.
func (*transfer) SupportsBodyWriteTo() bool { return true }

func (t *transfer) WriteTo(output io.Writer) (total int64, err error) {
	defer func() { t.sentBytes.Add(float64(total)) }()
	for err == nil {
		var count int
		if buffer := t.takeBatchBuffer(total); buffer != nil {
			count, err = t.writeBatch(output, buffer)
		} else {
			count, err = t.writeChunk(output)
		}
		total += int64(count)
	}
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a truncated tile.
		return total, nil
	}
	return total, err
}

// writeChunk returns io.EOF after the last bytes.
func (t *transfer) writeChunk(output io.Writer) (int, error) {
	chunk := chunks.Get().(*[chunkBytes]byte)
	count, readErr := t.Read(chunk[:])
	if count > 0 {
		t.reportProgress()
		// After an error, net/http may still be reading chunk.
		if _, err := output.Write(chunk[:count]); err != nil {
			return 0, err
		}
	}
	chunks.Put(chunk)
	return count, readErr
}

// takeBatchBuffer returns nil if the next part, which follows sentBytes, must be a chunk.
func (t *transfer) takeBatchBuffer(sentBytes int64) []byte {
	length := maxBatchBytes
	if t.length != unknownLength {
		length = min(length, t.length-int(sentBytes))
	}
	if t.socket == nil || length <= chunkBytes {
		return nil
	}
	buffer := segment.TakeBuffer(length + batchOverheadBytes)
	if !t.handler.batchMemory.TryAcquire(int64(cap(buffer))) {
		segment.ReleaseBuffer(buffer)
		return nil
	}
	return buffer
}

// writeBatch is like writeChunk, but sends the header and all TLS records with one system call.
// It releases buffer. See journal/sealed-tile-reads.md.
func (t *transfer) writeBatch(output io.Writer, buffer []byte) (int, error) {
	defer t.handler.batchMemory.Release(int64(cap(buffer)))
	defer segment.ReleaseBuffer(buffer)
	t.socket.StartBatch(buffer)
	count, readErr := t.consume(func(content []byte) (int, error) { return output.Write(content[:min(len(content), maxBatchBytes)]) })
	t.reportProgress()
	if err := t.socket.SendBatch(); err != nil {
		return 0, err
	}
	return count, readErr
}

func (t *transfer) reportProgress() {
	if now := time.Now(); now.Sub(t.reportTime) >= progressInterval {
		t.reportTime = now
		t.observer.ObserveProgress()
	}
}
