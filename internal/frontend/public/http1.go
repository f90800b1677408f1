package public

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
)

const (
	// usualHeaderBytes is the read buffer of a connection until it sends a larger header. Bodies bypass it.
	usualHeaderBytes = 1 << 10
	// shutdownIdleTimeout lets a request arrive that has already been sent.
	shutdownIdleTimeout = 100 * time.Millisecond
)

var (
	requestHeaders = sync.Pool{New: func() any { return new(fasthttp.RequestHeader) }}

	errWaitedInSocket = refusal.QueueDelay.Errorf("the node is overloaded: the request waited for over %s before it was read", admission.HoldTimeout)
)

// http1Connection serves HTTP/1 with fasthttp's parser and encoder. fasthttp's own server would
// hold a buffer of maxHeaderBytes for each connection. See journal/connections.md.
type http1Connection struct {
	net.Conn
	server *Server
	client *socket
	input  *bufio.Reader
	// pool is nil without TLS.
	pool *connectionPool
	// isIdle holds while no byte of the next request has arrived.
	isIdle atomic.Bool
}

// http1Request has only the fields and headers that the handlers read.
type http1Request struct {
	http.Request
	body            http1Body
	expectsContinue bool
}

func (s *Server) serveHTTP1(connection net.Conn) {
	c := &http1Connection{Conn: connection, server: s, client: getSocket(connection), input: bufio.NewReaderSize(connection, usualHeaderBytes)}
	if c.client.isEncrypted {
		c.pool = s.pools.addConnection(c.client.identifySource())
		defer s.pools.removeConnection(c.pool)
	}
	defer context.AfterFunc(s.shutdownContext, func() {
		if c.isIdle.Load() {
			_ = c.SetReadDeadline(time.Now().Add(shutdownIdleTimeout)) // If it fails, so does the read.
		}
	})()
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a public request handler panicked", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	timeout := readTimeout
	if c.client.isEncrypted {
		timeout = idleTimeout // Go's client keeps a connection that another one has overtaken, for a later request.
	}
	for c.waitForRequest(timeout) && c.serveRequest() {
		timeout = idleTimeout
		c.client.isDownloading.Store(false)
		c.client.slot.unprotect()
	}
}

func (c *http1Connection) waitForRequest(timeout time.Duration) bool {
	// If these calls fail, so does the read.
	_ = c.SetReadDeadline(time.Now().Add(timeout))
	c.isIdle.Store(true)
	defer c.isIdle.Store(false)
	if c.server.shutdownContext.Err() != nil {
		_ = c.SetReadDeadline(time.Now().Add(shutdownIdleTimeout))
	}
	_, err := c.input.Peek(1)
	return err == nil
}

// serveRequest reports whether the connection can carry another request.
func (c *http1Connection) serveRequest() bool {
	response := acquireResponse(c)
	defer response.release()
	request, err := c.readRequest()
	if err != nil {
		c.refuseUnreadable(response, err)
		return false
	}
	response.isHead, response.isHTTP10 = request.Method == http.MethodHead, request.ProtoMinor == 0
	if !c.handleRequest(response, request) {
		return false
	}
	isClosing := request.Close || c.client.isSingleRequest || request.body.err != nil && !request.body.isComplete() || c.server.shutdownContext.Err() != nil
	isOpen := response.send(isClosing)
	if isOpen && !request.body.isComplete() {
		_ = c.SetReadDeadline(time.Now().Add(submit.BodyTimeout)) // If it fails, so does the read.
		_, _ = io.CopyN(io.Discard, &request.body, submit.MaxBodyBytes+1)
		return request.body.isComplete()
	}
	return isOpen
}

// handleRequest reports false if the client has gone.
func (c *http1Connection) handleRequest(response *http1Response, request *http1Request) bool {
	now, client := time.Now(), c.client
	timing := admission.Timing{HeaderTime: now, Deadline: now.Add(admission.HoldTimeout)}
	isPost := request.Method == http.MethodPost
	var backlogErr error
	if isPost {
		delay, isAbandoned := client.inspectInput()
		if isAbandoned {
			return false
		}
		timing.Deadline = timing.Deadline.Add(-delay) // The client's timeout has been running.
		if c.pool != nil {
			c.pool.busyCount.Add(1)
			defer c.pool.busyCount.Add(-1)
		}
		backlogErr = c.checkBacklog(request, delay)
	}
	_ = c.SetReadDeadline(now.Add(submit.BodyTimeout)) // If it fails, so does the read.
	if request.ContentLength > submit.MaxBodyBytes {
		request.Close = true
		client.hasUnreadInput.Store(true)
	} else if request.expectsContinue {
		// If these calls fail, so does the next read.
		_ = c.SetWriteDeadline(now.Add(writeTimeout))
		_, _ = io.WriteString(c.Conn, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	if backlogErr != nil {
		allowAnyOrigin(response)
		c.server.router.refusals.Write(response, refusal.OtherEndpoint, backlogErr)
	} else {
		client.startDisconnectPolling()
		c.server.router.serveRequest(response, request.WithContext(client.clientContext), client.slot, timing)
		client.stopDisconnectPolling()
	}
	client.slot.startResponse()
	client.hasResponded.Store(true)
	if isPost && c.server.recordSubmission(client, response.encoder.StatusCode()) {
		request.Close = true
	}
	return true
}

// checkBacklog covers the queues that the handler cannot see: the socket, and the client's pool of connections.
func (c *http1Connection) checkBacklog(submission *http1Request, socketDelay time.Duration) error {
	if socketDelay >= admission.HoldTimeout {
		return errWaitedInSocket
	}
	if c.pool == nil {
		return nil
	}
	return c.server.getConnectionUse(c.pool).CheckBacklog(strings.HasSuffix(submission.URL.Path, "/add-pre-chain"))
}

func (c *http1Connection) readRequest() (*http1Request, error) {
	_ = c.SetReadDeadline(time.Now().Add(readTimeout)) // If it fails, so does the read.
	header := requestHeaders.Get().(*fasthttp.RequestHeader)
	err := header.Read(c.input)
	if isSmallBuffer(err) && c.growInput() {
		err = header.Read(c.input)
	}
	if c.input.Size() == usualHeaderBytes { // The buffers of a large header's fields are many times its size.
		defer requestHeaders.Put(header)
	}
	if err != nil {
		return nil, err
	}
	target, err := url.ParseRequestURI(string(header.RequestURI()))
	if err != nil {
		return nil, err
	}
	request := &http1Request{Request: http.Request{
		Method: string(header.Method()), URL: target, Host: cmp.Or(target.Host, string(header.Host())), ProtoMajor: 1,
		RemoteAddr: c.client.remoteAddress, Close: header.ConnectionClose(),
	}}
	if header.IsHTTP11() {
		request.ProtoMinor = 1
		request.expectsContinue = strings.EqualFold(string(header.Peek(fasthttp.HeaderExpect)), "100-continue")
	}
	if length := header.ContentLength(); length >= -1 { // -1 means chunks, and -2 no body.
		request.ContentLength = int64(length)
	}
	request.body.open(c, request.ContentLength)
	request.Body = &request.body
	copyField(&request.Request, header, fasthttp.HeaderXForwardedFor)
	if !header.IsPost() {
		for _, name := range read.RequestFields {
			copyField(&request.Request, header, name)
		}
	}
	return request, nil
}

func isSmallBuffer(err error) bool {
	_, isSmall := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	return isSmall
}

// growInput reports false if the buffer already holds maxHeaderBytes.
func (c *http1Connection) growInput() bool {
	if c.input.Size() == maxHeaderBytes {
		return false
	}
	c.client.reserveMemory(3 * maxHeaderBytes) // The parser copies the header twice.
	c.input = bufio.NewReaderSize(c.input, maxHeaderBytes)
	return true
}

func copyField(request *http.Request, header *fasthttp.RequestHeader, name string) {
	for _, value := range header.PeekAll(name) {
		if request.Header == nil {
			request.Header = http.Header{}
		}
		request.Header[name] = append(request.Header[name], string(value))
	}
}

// refuseUnreadable answers a request whose header could not be read, unless the client has gone.
func (c *http1Connection) refuseUnreadable(response *http1Response, err error) {
	_, isNetworkErr := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = refusal.NewTimeout("header", c.client.getReadDeadline())
	case isNetworkErr || err == io.EOF: //nolint:errorlint // A wrapped io.EOF is a truncated header.
		return
	case isSmallBuffer(err):
		err = errHeaderTooLarge
	default:
		err = refusal.MalformedRequest.Errorf("invalid HTTP request: %.200q", err.Error())
	}
	allowAnyOrigin(response)
	c.server.router.refusals.Write(response, refusal.OtherEndpoint, err)
	response.send(true)
}
