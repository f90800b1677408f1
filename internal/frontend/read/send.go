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
)

const (
	// chunkBytes is all that a blocked write retains. It equals a TLS record and an HTTP/2 frame.
	chunkBytes = 16 << 10
	// progressInterval limits the rate of ObserveProgress calls.
	progressInterval = 250 * time.Millisecond
	unknownLength    = -1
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
	if source.open == nil {
		sendShortBody(response, q, source.header, source.body, sentBytes)
		return nil
	}
	body := &download{resource: source, query: q, handler: h}
	if q.isHead && source.budget == h.large {
		sendDownload(response, &transfer{download: body, sentBytes: sentBytes})
		return nil
	}
	timeout := time.Until(q.deadline)
	err := body.loadFirstPage(newPriority, timeout)
	if err == nil && !body.isLastPage && !q.isHead && body.budget != h.large {
		body.releaseMemory()
		body.budget, body.workingBytes = h.large, pagedWorkingBytes
		err = body.loadFirstPage(newPriority, timeout)
	}
	switch content := body.page.Content; {
	case err != nil:
		body.releaseMemory()
	case body.isLastPage && q.isHead:
		setHeader(response, source.header, len(content))
		body.releaseMemory()
	case body.isLastPage && body.reservedBytes == 0:
		sendShortBody(response, q, source.header, content, sentBytes)
		body.releaseMemory()
	default:
		sendDownload(response, &transfer{download: body, sentBytes: sentBytes})
	}
	return err
}

// sendShortBody is for a body of at most chunkBytes, which needs no reservation.
func sendShortBody(response http.ResponseWriter, q query, header http.Header, body []byte, sentBytes prometheus.Counter) {
	setHeader(response, header, len(body))
	if !q.isHead {
		sentBytes.Add(float64(len(body)))
		_, _ = response.Write(body) // An error means that the client has gone.
	}
}

func setHeader(response http.ResponseWriter, header http.Header, length int) {
	maps.Copy(response.Header(), header)
	if length != unknownLength {
		response.Header().Set("Content-Length", strconv.Itoa(length))
	}
}

func sendDownload(response http.ResponseWriter, body *transfer) {
	length := unknownLength
	if body.isLastPage {
		length = len(body.page.Content)
	}
	setHeader(response, body.header, length)
	body.startIdleTimer()
	if deferred, isDeferred := response.(DeferredWriter); isDeferred {
		socket, isEncrypted := deferred.GetSocket()
		if body.observer = socket; !isEncrypted && length > chunkBytes {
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
	socket     syscall.RawConn
	reportTime time.Time
}

// SupportsBodyWriteTo makes fasthttp call WriteTo for a body of unknown length too.
func (*transfer) SupportsBodyWriteTo() bool { return true }

func (t *transfer) WriteTo(output io.Writer) (total int64, err error) {
	defer func() { t.sentBytes.Add(float64(total)) }()
	total = int64(t.sendWithoutBlocking())
	chunk := chunks.Get().(*[chunkBytes]byte)
	for {
		count, readErr := t.Read(chunk[:])
		if count > 0 {
			t.reportProgress()
			// After an error, net/http may still be reading chunk.
			if _, err := output.Write(chunk[:count]); err != nil {
				return total, err
			}
			total += int64(count)
		}
		if readErr == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a truncated tile.
			chunks.Put(chunk)
			return total, nil
		}
		if readErr != nil {
			return total, readErr
		}
	}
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
		if t.page.File == nil {
			sentCount, _ = unix.Write(int(destination), t.page.Content)
			return
		}
		_ = t.page.File.Control(func(source uintptr) {
			sentCount, _ = unix.Sendfile(int(destination), int(source), new(t.page.Offset), len(t.page.Content))
		})
	})
	t.pageOffset = max(sentCount, 0)
	return t.pageOffset
}
