package read

import (
	"io"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// chunkBytes is all that a blocked write retains, apart from a batch. It equals a TLS record and an HTTP/2 frame.
	chunkBytes = 16 << 10
	// progressInterval limits the rate of ObserveProgress calls.
	progressInterval = 250 * time.Millisecond
	unknownLength    = -1

	// A batch of TLS records takes an ordinary tile. batchOverheadBytes covers a header and the records' own bytes.
	batchBytes, batchOverheadBytes = 240 << 10, 16 << 10
	// batchMemoryBytes bounds the batches that blocked writes retain. Beyond it, responses are sent in chunks.
	batchMemoryBytes = 16 << 20
)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// ProgressObserver is a connection or an http.ResponseWriter that limits the time between
// the parts of a long response, instead of its whole duration.
type ProgressObserver interface {
	ObserveProgress()
}

// Socket is a connection below TLS that carries no concurrent response.
type Socket interface {
	syscall.Conn
	ProgressObserver
	// StartBatch appends all writes to buffer[:0], without blocking, until SendBatch sends them.
	StartBatch(buffer []byte)
	SendBatch() error
}

// DeferredWriter is an http.ResponseWriter whose Write would copy the body, because
// the response is sent after the handler has returned.
type DeferredWriter interface {
	GetSocket() (connection Socket, isEncrypted bool)
	// DeferBody has the server call body's WriteTo, unless sending has already failed, and then
	// Close. length is -1 if unknown. With isHeaderFlushed, WriteTo may write to the socket itself.
	DeferBody(body io.ReadCloser, length int, isHeaderFlushed bool)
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
	length := unknownLength
	if body.isLastPage {
		length = len(body.page.Content) - body.pageOffset
	}
	body.writeHeader(response, length)
	body.startIdleTimer()
	if deferred, isDeferred := response.(DeferredWriter); isDeferred {
		socket, isEncrypted := deferred.GetSocket()
		if body.observer = socket; isEncrypted {
			body.encrypted = socket
		} else if length > chunkBytes {
			body.socket, _ = socket.SyscallConn() // It fails only for a nil connection.
		}
		body.reportProgress()
		deferred.DeferBody(body, length, body.socket != nil)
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
	observer  ProgressObserver
	sentBytes prometheus.Counter
	// socket is nil unless the body may be written to it directly.
	socket syscall.RawConn
	// encrypted is set if the output is the TLS connection above it.
	encrypted  Socket
	reportTime time.Time
}

// SupportsBodyWriteTo makes fasthttp call WriteTo for a body of unknown length too.
func (*transfer) SupportsBodyWriteTo() bool { return true }

func (t *transfer) WriteTo(output io.Writer) (total int64, err error) {
	defer func() { t.sentBytes.Add(float64(total)) }()
	total = int64(t.sendWithoutBlocking())
	for err == nil {
		var count int
		if t.encrypted != nil && t.handler.batchMemory.TryAcquire(batchBytes+batchOverheadBytes) {
			count, err = t.writeBatch(output)
			t.handler.batchMemory.Release(batchBytes + batchOverheadBytes)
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

// writeBatch is like writeChunk, but encrypts directly from the page, and makes one system call.
func (t *transfer) writeBatch(output io.Writer) (int, error) {
	buffer := segment.TakeBuffer(batchBytes + batchOverheadBytes)
	defer segment.ReleaseBuffer(buffer)
	t.encrypted.StartBatch(buffer)
	count, readErr := t.consume(func(content []byte) (int, error) { return output.Write(content[:min(len(content), batchBytes)]) })
	t.reportProgress()
	if err := t.encrypted.SendBatch(); err != nil {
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

// sendWithoutBlocking passes to the socket what it takes at once, which is all of an ordinary
// tile. It calls sendfile(2) only now, while the pages whose checksum was just verified are
// still cached, so a slow client causes no second, unverified read of the disk.
func (t *transfer) sendWithoutBlocking() (sentCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.socket == nil || t.pageCount == 0 {
		return 0
	}
	// The next write repeats what fails here.
	_ = t.socket.Control(func(destination uintptr) {
		content := t.page.Content[t.pageOffset:]
		if t.page.File == nil {
			sentCount, _ = unix.Write(int(destination), content)
			return
		}
		_ = t.page.File.Control(func(source uintptr) {
			sentCount, _ = unix.Sendfile(int(destination), int(source), new(t.page.Offset+int64(t.pageOffset)), len(content))
		})
	})
	sentCount = max(sentCount, 0)
	t.pageOffset += sentCount
	return sentCount
}
