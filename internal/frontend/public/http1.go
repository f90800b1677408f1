package public

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
)

// writeBufferBytes lets a hash tile and its header leave in one system call.
const writeBufferBytes = 16 << 10

// oversizedField is set by limitBody. A client that sends it only has its own body refused.
const oversizedField = "Tilelog-Oversized"

func (s *Server) newHTTP1Server(logger fasthttp.Logger) *fasthttp.Server {
	return &fasthttp.Server{
		Handler:      s.serveHTTP1,
		ErrorHandler: s.refuseUnreadable,
		ConnState: func(connection net.Conn, state fasthttp.ConnState) {
			switch client := getSocket(connection); state {
			case fasthttp.StateNew:
				client.acquireSlot(s.limiter)
				s.recordConnection(client)
			case fasthttp.StateIdle:
				client.isDownloading.Store(false)
				client.slot.unprotect()
			case fasthttp.StateClosed, fasthttp.StateHijacked:
			case fasthttp.StateActive:
				// Only one byte has arrived, so the connection stays evictable. fasthttp renews
				// the deadline too late for 100 Continue. If this fails, so does the next read.
				_ = connection.SetWriteDeadline(time.Now().Add(writeTimeout))
			}
		},
		HeaderReceived:  limitBody,
		Logger:          logger,
		ReadTimeout:     readTimeout,
		WriteTimeout:    writeTimeout,
		IdleTimeout:     idleTimeout,
		ReadBufferSize:  maxHeaderBytes,
		WriteBufferSize: writeBufferBytes,
		// fasthttp reads only the first byte of a body. The handlers read and limit the rest.
		StreamRequestBody: true, MaxRequestBodySize: 1, DisablePreParseMultipartForm: true,
		ReduceMemoryUsage: true, CloseOnShutdown: true, NoDefaultServerHeader: true,
	}
}

// limitBody keeps fasthttp from waiting for, or inviting, a body that will be refused.
func limitBody(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if header.ContentLength() > submit.MaxBodyBytes {
		header.SetContentLength(0)
		header.SetConnectionClose()
		header.Del(fasthttp.HeaderExpect)
		header.Set(oversizedField, "true")
	}
	return fasthttp.RequestConfig{ReadTimeout: submit.BodyTimeout}
}

// serveHTTP1 presents a fasthttp request to the router, with only the fields and
// headers that the handlers read.
func (s *Server) serveHTTP1(exchange *fasthttp.RequestCtx) {
	response, client := acquireResponse(exchange), getSocket(exchange.Conn())
	client.startDisconnectPolling()
	defer client.stopDisconnectPolling()
	defer releaseRequest(&exchange.Request)
	defer response.release()
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a public request handler panicked", "panic", cause, "stack", string(debug.Stack()))
			_ = client.Close()
		}
	}()
	header := &exchange.Request.Header
	target, err := url.ParseRequestURI(string(header.RequestURI()))
	if err != nil {
		s.router.refusals.Write(response, refusal.OtherEndpoint, refusal.MalformedRequest.Errorf("invalid request target %.200q", header.RequestURI()))
		return
	}
	request := http.Request{
		Method: string(header.Method()), URL: target, RemoteAddr: client.remoteAddress,
		Body: http.NoBody, Host: cmp.Or(target.Host, string(header.Host())),
	}
	if body := exchange.RequestBodyStream(); body != nil {
		request.Body, request.ContentLength = http1Body{body, client}, int64(header.ContentLength())
	}
	if header.Peek(oversizedField) != nil {
		request.ContentLength = math.MaxInt64
	}
	copyField(&request, header, fasthttp.HeaderXForwardedFor)
	if !header.IsPost() {
		for _, name := range read.RequestFields {
			copyField(&request, header, name)
		}
	}
	shedding := s.router.serveRequest(response, request.WithContext(client.clientContext), client.slot)
	client.slot.startResponse()
	if s.recordResponse(client, shedding) {
		exchange.SetConnectionClose()
	}
}

func copyField(request *http.Request, header *fasthttp.RequestHeader, name string) {
	for _, value := range header.PeekAll(name) {
		if request.Header == nil {
			request.Header = http.Header{}
		}
		request.Header[name] = append(request.Header[name], string(value))
	}
}

// http1Body tells fasthttp's decoding errors, which do not wrap their causes, from those of the transport.
type http1Body struct {
	stream io.Reader
	client *socket
}

func (b http1Body) Read(buffer []byte) (int, error) {
	count, err := b.stream.Read(buffer)
	if _, isNetworkErr := errors.AsType[net.Error](err); err != nil && !errors.Is(err, io.EOF) && !isNetworkErr && !b.client.isDisconnected() {
		err = fmt.Errorf("%w: %w", submit.ErrMalformedFraming, err)
	}
	return count, err
}

func (http1Body) Close() error { return nil }

// releaseRequest drops the buffers of an unusual header. fasthttp would keep one for each field,
// and together they grow to many times maxHeaderBytes.
func releaseRequest(request *fasthttp.Request) {
	const maxUsualBytes, maxUsualFieldCount = 512, 12
	header := &request.Header
	if len(header.RequestURI())+len(header.RawHeaders()) <= maxUsualBytes && bytes.Count(header.RawHeaders(), []byte("\n")) <= maxUsualFieldCount {
		return
	}
	*request.URI() = fasthttp.URI{}
	request.Header = fasthttp.RequestHeader{}
}

// refuseUnreadable answers a request that fasthttp could not read.
func (s *Server) refuseUnreadable(exchange *fasthttp.RequestCtx, err error) {
	client := getSocket(exchange.Conn())
	_, isNetworkErr := errors.AsType[*net.OpError](err)
	_, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	isTimeout := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, fasthttp.ErrTimeout)
	switch {
	case isNetworkErr && !isTimeout:
		_ = client.Close()
		return
	case isTimeout:
		s.recordResponse(client, admission.ArrivedLate) // fasthttp closes the connection anyway.
		err = refusal.NewTimeout("header or body", client.getReadDeadline())
	case isTooLarge:
		err = errHeaderTooLarge
	default:
		err = refusal.MalformedRequest.Errorf("invalid HTTP request: %.200q", err.Error())
	}
	response := acquireResponse(exchange)
	defer response.release()
	allowAnyOrigin(response)
	s.router.refusals.Write(response, refusal.OtherEndpoint, err)
}

// http1Response is an http.ResponseWriter. fasthttp sends the response after
// the handler has returned.
type http1Response struct {
	exchange *fasthttp.RequestCtx
	header   http.Header
}

var _ read.DeferredWriter = (*http1Response)(nil)

var http1Responses = sync.Pool{New: func() any { return &http1Response{header: http.Header{}} }}

func acquireResponse(exchange *fasthttp.RequestCtx) *http1Response {
	response := http1Responses.Get().(*http1Response)
	response.exchange = exchange
	return response
}

// release passes the header to fasthttp.
func (r *http1Response) release() {
	for name, values := range r.header {
		for _, value := range values {
			r.exchange.Response.Header.Add(name, value)
		}
	}
	clear(r.header)
	r.exchange = nil
	http1Responses.Put(r)
}

func (r *http1Response) Header() http.Header            { return r.header }
func (r *http1Response) Write(body []byte) (int, error) { return r.exchange.Write(body) }

// WriteString sets the whole body. Unlike Write it makes no copy, which a stalled
// client would retain.
func (r *http1Response) WriteString(body string) (int, error) {
	r.exchange.SetBodyStream(observedString{strings.NewReader(body), getSocket(r.exchange.Conn())}, len(body))
	return len(body), nil
}

func (r *http1Response) WriteHeader(status int) {
	r.exchange.SetStatusCode(status)
	if status == refusal.BodyTooLarge.Status || status == refusal.HeaderTooLarge.Status {
		r.exchange.SetConnectionClose()
		getSocket(r.exchange.Conn()).hasUnreadInput.Store(true)
	}
}

func (r *http1Response) GetSocket() (connection read.Socket, isEncrypted bool) {
	return getSocket(r.exchange.Conn()), r.exchange.IsTLS()
}

// getHeaderTime must precede SetReadDeadline.
func (r *http1Response) getHeaderTime() time.Time {
	return getSocket(r.exchange.Conn()).getReadDeadline().Add(-submit.BodyTimeout)
}

func (r *http1Response) SetReadDeadline(deadline time.Time) error {
	if deadline.Equal(getSocket(r.exchange.Conn()).getReadDeadline()) {
		return nil
	}
	return r.exchange.Conn().SetReadDeadline(deadline)
}

func (r *http1Response) DeferBody(body io.ReadCloser, length int, isHeaderFlushed bool) {
	if length < 0 && !r.exchange.Request.Header.IsHTTP11() {
		r.sendUntilClose(body)
		return
	}
	r.exchange.Response.ImmediateHeaderFlush = isHeaderFlushed
	r.exchange.SetBodyStream(body, length)
}

// sendUntilClose sends a body of unknown length to an HTTP/1.0 client, for which fasthttp would use chunks.
func (r *http1Response) sendUntilClose(body io.ReadCloser) {
	defer body.Close()
	r.exchange.HijackSetNoResponse(true)
	r.exchange.Hijack(func(net.Conn) {})
	r.exchange.SetConnectionClose()
	// Flush repeats the errors of these writes.
	output := bufio.NewWriter(r.exchange.Conn())
	_, _ = output.WriteString("HTTP/1.0 200 OK\r\n")
	_ = r.header.Write(output)
	_, _ = output.WriteString("\r\n")
	err := output.Flush()
	if err == nil && !r.exchange.IsHead() {
		_, err = io.Copy(r.exchange.Conn(), body)
	}
	if err != nil {
		getSocket(r.exchange.Conn()).abort() // Only a reset distinguishes a truncated body.
	}
}
