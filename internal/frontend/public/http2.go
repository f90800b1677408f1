package public

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// These are the lowest values that a client may assume before it has read the server's
// settings. With net/http's defaults, each connection retains up to 2 MiB.
const (
	maxFrameBytes     = 16 << 10
	streamWindowBytes = 64 << 10
)

// maxConnectionStreams lets a load balancer's open connections hold the submissions of a takeover.
const maxConnectionStreams = 1024

const (
	// From throttlingStreamCount reads on a node, a connection with several reads in progress
	// waits framePause for each of them before it reads again.
	throttlingStreamCount = streamReadCapacity / 4
	framePause            = 50 * time.Millisecond
	maxFramePause         = time.Second
	// smallWriteBytes exceeds the frames of one receipt.
	smallWriteBytes = 1 << 10
)

// http2Connection delays frames. net/http starts a goroutine for each new stream before the
// handler can refuse it, and offers no limit across connections.
type http2Connection struct {
	// Conn is above TLS, since one record can hold hundreds of requests.
	net.Conn
	client *socket
	// readStreamCount covers this connection's streams, apart from submissions.
	readStreamCount atomic.Int64
}

type connectionKey struct{}

func (c *http2Connection) Read(buffer []byte) (int, error) {
	slots, ctx := c.client.slot.limiter, c.client.clientContext
	if slots.readHandlerCount.Load() >= throttlingStreamCount {
		runtime.Gosched() // The handler of the previous frame starts, and is counted.
		if openCount := c.readStreamCount.Load(); openCount > 1 {
			wait.Sleep(ctx, min(time.Duration(openCount)*framePause, maxFramePause))
		}
	}
	for slots.handlerCount.Load() > maxStreams+throttlingStreamCount && ctx.Err() == nil {
		wait.Sleep(ctx, framePause)
	}
	if ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(buffer)
}

// Write yields first. net/http flushes whenever it has no further frame, and the other
// receipts of a batch then queue theirs for one write.
func (c *http2Connection) Write(buffer []byte) (int, error) {
	if len(buffer) < smallWriteBytes {
		runtime.Gosched()
	}
	return c.Conn.Write(buffer)
}

func (s *Server) newHTTP2Server(logger *log.Logger) *http.Server {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true) // An http2Connection hides its TLS.
	return &http.Server{
		Protocols: &protocols,
		Handler:   http.HandlerFunc(s.serveStream),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: 2 * maxHeaderBytes, // Above this, net/http sends its own refusal.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionStreams, WriteByteTimeout: writeTimeout,
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: streamWindowBytes,
		},
		ErrorLog: logger,
	}
}

// serveHTTP2 returns once connection is closed.
func (s *Server) serveHTTP2(connection net.Conn) {
	if errors.Join(connection.SetReadDeadline(time.Now().Add(readTimeout)), connection.SetWriteDeadline(time.Time{})) != nil {
		return
	}
	getSocket(connection).reserveMemory(http2Bytes)
	source := &acceptedListener{connection: &http2Connection{Conn: &headerTimer{Conn: connection, remainingLength: prefaceLength}, client: getSocket(connection)}}
	// Serve returns http.ErrServerClosed during Shutdown even if it is already serving connection.
	if _ = s.http2.Serve(source); source.isAccepted {
		<-getSocket(connection).clientContext.Done()
	}
}

// acceptedListener returns one connection, and then net.ErrClosed.
type acceptedListener struct {
	connection net.Conn
	isAccepted bool
}

func (l *acceptedListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *acceptedListener) Addr() net.Addr { return l.connection.LocalAddr() }
func (*acceptedListener) Close() error     { return nil }

// serveStream holds a slot until the response has been sent.
func (s *Server) serveStream(response http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(connectionKey{}).(*http2Connection)
	s.limiter.handlerCount.Add(1)
	defer s.limiter.handlerCount.Add(-1)
	if request.Method != http.MethodPost {
		s.limiter.readHandlerCount.Add(1)
		defer s.limiter.readHandlerCount.Add(-1)
		connection.readStreamCount.Add(1)
		defer connection.readStreamCount.Add(-1)
		_ = request.Body.Close() // It cannot fail.
	}
	headerBytes := measureHeader(request)
	stream := connection.client.slot.addStream(headerBytes)
	if stream == nil {
		panic(http.ErrAbortHandler) // Unlike a response, a reset does not wait for the client.
	}
	defer stream.release()
	// A waiting stream retains only what the handlers read.
	fields := http.Header{fasthttp.HeaderXForwardedFor: request.Header[fasthttp.HeaderXForwardedFor]}
	for _, name := range read.RequestFields {
		if values := request.Header[name]; values != nil {
			fields[name] = values
		}
	}
	request.Header = fields
	writer := &http2Response{ResponseWriter: response, stream: stream, requestBody: request.Body}
	now := time.Now()
	timing := admission.Timing{HeaderTime: now, Deadline: now.Add(admission.HoldTimeout)}
	if headerBytes > maxHeaderBytes {
		allowAnyOrigin(writer)
		s.router.refusals.Write(writer, refusal.OtherEndpoint, errHeaderTooLarge)
	} else {
		s.router.serveRequest(writer, request, stream, timing)
	}
	if request.Method == http.MethodPost && s.recordSubmission(connection.client, writer.status) {
		// Closing the connection would cost the peer all its streams. A late refusal costs it one.
		wait.Sleep(request.Context(), time.Until(timing.Deadline))
	}
	// net/http would otherwise wait for the client after the slot has been released.
	writer.startResponse()
	connection.client.hasResponded.Store(true)
	_ = http.NewResponseController(response).Flush() // An error means that the client has gone.
}

type http2Response struct {
	http.ResponseWriter
	stream      *slot
	requestBody io.Closer
	// status is 0 until WriteHeader.
	status int
}

var _ read.ProgressObserver = (*http2Response)(nil)

func (r *http2Response) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *http2Response) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

func (r *http2Response) startResponse() {
	r.stream.startResponse()
	_ = r.requestBody.Close() // It discards unread input, and cannot fail.
}

func (r *http2Response) Write(body []byte) (int, error) {
	r.startResponse()
	return r.ResponseWriter.Write(body)
}

func (r *http2Response) WriteString(body string) (int, error) {
	r.startResponse()
	total := 0
	for len(body)-total > maxFrameBytes {
		r.ObserveProgress()
		count, err := io.WriteString(r.ResponseWriter, body[total:][:maxFrameBytes])
		if total += count; err != nil {
			return total, err
		}
	}
	count, err := io.WriteString(r.ResponseWriter, body[total:])
	return total + count, err
}

func (r *http2Response) ObserveProgress() {
	r.stream.observeProgress()
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the next write.
}
