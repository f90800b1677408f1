package public

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/frontend/read"
)

// These are the lowest values that a client may assume before it has read the server's
// settings. With net/http's defaults, each connection retains up to 2 MiB.
const (
	maxFrameBytes     = 16 << 10
	streamWindowBytes = 64 << 10
)

type socketKey struct{}

func (s *Server) newHTTP2Server(logger *log.Logger) *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(s.serveStream),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, socketKey{}, getSocket(connection))
		},
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{WriteByteTimeout: writeTimeout, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: streamWindowBytes},
		ErrorLog:       logger,
	}
}

// serveHTTP2 returns once connection is closed.
func (s *Server) serveHTTP2(connection net.Conn) error {
	source := &acceptedListener{connection: connection.(tlsConnection).Conn}
	// Serve returns http.ErrServerClosed during Shutdown even if it is already serving connection.
	if err := s.http2.Serve(source); !source.isAccepted {
		return err
	}
	<-getSocket(connection).clientContext.Done()
	return nil
}

// serveStream holds a slot until the response has been sent.
func (s *Server) serveStream(response http.ResponseWriter, request *http.Request) {
	stream := request.Context().Value(socketKey{}).(*socket).slot.addStream()
	if stream == nil {
		panic(http.ErrAbortHandler) // Unlike a response, a reset does not wait for the client.
	}
	defer stream.release()
	// A waiting stream retains only what the handlers read.
	request.Header = http.Header{fasthttp.HeaderXForwardedFor: request.Header[fasthttp.HeaderXForwardedFor]}
	if request.Method != http.MethodPost {
		_ = request.Body.Close() // It cannot fail.
	}
	writer := &http2Response{response, stream, request.Body}
	s.router.serveRequest(writer, request, stream)
	// net/http would otherwise wait for the client after the slot has been released.
	writer.startResponse()
	_ = http.NewResponseController(response).Flush() // An error means that the client has gone.
}

type http2Response struct {
	http.ResponseWriter
	stream      *slot
	requestBody io.Closer
}

var _ read.ProgressObserver = (*http2Response)(nil)

func (r *http2Response) Unwrap() http.ResponseWriter { return r.ResponseWriter }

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
	return io.WriteString(r.ResponseWriter, body)
}

func (r *http2Response) ObserveProgress() {
	r.stream.observeProgress()
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the next write.
}
