package public

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// writeBufferBytes lets a hash tile and its header leave in one system call.
const writeBufferBytes = 16 << 10

// http1Response is an http.ResponseWriter that is sent after the handler has returned.
type http1Response struct {
	connection       *http1Connection
	isHead, isHTTP10 bool
	header           http.Header
	encoder          fasthttp.Response
	// unframedBody has an unknown length, and is for an HTTP/1.0 client, which knows no chunks.
	unframedBody io.ReadCloser
}

var _ read.DeferredWriter = (*http1Response)(nil)

var (
	http1Responses = sync.Pool{New: func() any { return &http1Response{header: http.Header{}} }}
	writeBuffers   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

func acquireResponse(connection *http1Connection) *http1Response {
	response := http1Responses.Get().(*http1Response)
	response.connection = connection
	response.isHead, response.isHTTP10 = false, false
	return response
}

// release closes a deferred body.
func (r *http1Response) release() {
	if r.unframedBody != nil {
		_ = r.unframedBody.Close() // It was only read.
	}
	r.encoder.Reset()
	clear(r.header)
	r.connection, r.unframedBody = nil, nil
	http1Responses.Put(r)
}

// send reports whether the connection stays open.
func (r *http1Response) send(isClosing bool) bool {
	output := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(output)
	output.Reset(r.connection.Conn)
	defer output.Reset(nil)
	_ = r.connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the write.
	if r.unframedBody != nil {
		r.sendUntilClose(output)
		return false
	}
	header := &r.encoder.Header
	for name, values := range r.header {
		for _, value := range values {
			header.Add(name, value)
		}
	}
	if isClosing {
		header.SetConnectionClose()
	} else if r.isHTTP10 && !header.ConnectionClose() {
		header.Set(fasthttp.HeaderConnection, "keep-alive")
	}
	r.encoder.SkipBody = r.isHead
	return r.encoder.Write(output) == nil && output.Flush() == nil && !header.ConnectionClose()
}

func (r *http1Response) sendUntilClose(output *bufio.Writer) {
	// Flush repeats the errors of these writes.
	_, _ = output.WriteString("HTTP/1.0 200 OK\r\n")
	_ = r.header.Write(output)
	_, _ = output.WriteString("\r\n")
	err := output.Flush()
	if err == nil && !r.isHead {
		_, err = io.Copy(r.connection.Conn, r.unframedBody)
	}
	if err != nil {
		r.connection.client.abort() // Only a reset distinguishes a truncated body.
	}
}

func (r *http1Response) Header() http.Header { return r.header }

func (r *http1Response) Write(body []byte) (int, error) {
	r.encoder.AppendBody(body)
	return len(body), nil
}

// WriteString sets the whole body. Unlike Write it makes no copy, which a stalled
// client would retain.
func (r *http1Response) WriteString(body string) (int, error) {
	r.encoder.SetBodyStream(observedString{strings.NewReader(body), r.connection.client}, len(body))
	return len(body), nil
}

func (r *http1Response) WriteHeader(status int) {
	r.encoder.SetStatusCode(status)
	if status == refusal.BodyTooLarge.Status || status == refusal.HeaderTooLarge.Status {
		r.encoder.SetConnectionClose()
		r.connection.client.hasUnreadInput.Store(true)
	}
}

func (r *http1Response) GetSocket() read.Socket { return r.connection.client }

func (r *http1Response) SetReadDeadline(deadline time.Time) error {
	if deadline.Equal(r.connection.client.getReadDeadline()) {
		return nil
	}
	return r.connection.SetReadDeadline(deadline)
}

func (r *http1Response) DeferBody(body io.ReadCloser, length int) {
	if length < 0 && r.isHTTP10 {
		r.unframedBody = body
		return
	}
	r.encoder.SetBodyStream(body, length)
}
