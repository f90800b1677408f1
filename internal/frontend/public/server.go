// Package public assembles a node's public HTTP server from the submission and
// monitoring handlers.
package public

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
)

const (
	// readTimeout covers a TLS handshake, and a request's header.
	readTimeout = 5 * time.Second
	// writeTimeout disconnects stalled readers.
	writeTimeout = 30 * time.Second
	// idleTimeout exceeds the 90 s of Go's client, so that the client closes first
	// and never sends a POST on a closing connection.
	idleTimeout    = 120 * time.Second
	maxHeaderBytes = 16 << 10

	healthEndpoint refusal.Endpoint = "health"
)

var (
	anyOrigin = []string{"*"}

	errNoSubmitRole = refusal.RoleMissing.Errorf("this node does not have the submit role")
	errNoReadRole   = refusal.RoleMissing.Errorf("this node does not have the read role")
)

// Handlers answer a server's requests.
type Handlers struct {
	// Submit and Read are nil on a node without that role.
	Submit *submit.Handler
	Read   *read.Handler
	// Routes maps further exact paths, such as "/2027h1/log.v3.json", to handlers.
	Routes map[string]http.Handler
}

// Server serves the same handlers with net/http for HTTP/2 and with fasthttp, which
// costs less CPU, for HTTP/1. See journal/http-server.md.
type Server struct {
	// TLSConfig, if set before Serve, enables TLS and HTTP/2.
	TLSConfig *tls.Config

	router      router
	connections *connectionTracker
	http1       *fasthttp.Server
	http2       *http.Server
}

// NewServer returns a server that is not yet listening. It may serve before SetHandlers.
func NewServer(refusals *refusal.Writer) *Server {
	s := &Server{router: router{refusals: refusals, handlersSet: make(chan struct{})}, connections: newConnectionTracker(refusals, maxConnections)}
	// Failed TLS handshakes are routine on a public listener.
	logger := slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)
	s.http1 = s.newHTTP1Server(logger)
	s.http2 = &http.Server{
		Handler:        &s.router,
		ConnState:      s.observeState,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		HTTP2:          &http.HTTP2Config{WriteByteTimeout: writeTimeout},
		ErrorLog:       logger,
	}
	return s
}

func (s *Server) observeState(connection net.Conn, state http.ConnState) {
	s.connections.observeState(getSocket(connection), state)
}

// Serve accepts TCP connections until Shutdown, and then returns nil.
func (s *Server) Serve(tcp net.Listener) error {
	s.http1.NextProto("h2", s.serveHTTP2)
	return s.http1.Serve(listener{tcp, s.TLSConfig})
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

// Shutdown closes the listener and idle connections, and waits for the others.
func (s *Server) Shutdown(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return s.http2.Shutdown(ctx) })
	group.Go(func() error { return s.http1.ShutdownWithContext(ctx) })
	return group.Wait()
}

// router replaces http.ServeMux, which redirects non-canonical paths. Some
// monitors refuse redirects.
type router struct {
	Handlers
	refusals *refusal.Writer
	// Closing handlersSet publishes Handlers, and precedes isStarted.
	handlersSet chan struct{}
	isStarted   atomic.Bool
}

func (r *router) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	allowAnyOrigin(response)
	timing, err := r.awaitHandlers(getHeaderTime(response))
	if err != nil {
		r.refusals.Write(response, refusal.OtherEndpoint, err)
		return
	}
	fullPath := request.URL.Path
	shard, path, _ := strings.Cut(strings.TrimPrefix(fullPath, "/"), "/")
	isSubmission := submit.IsEndpoint(path) || fullPath == "/health"
	switch {
	case request.Method == http.MethodOptions:
		servePreflight(response)
	case r.Routes[fullPath] != nil:
		r.Routes[fullPath].ServeHTTP(response, request)
	case isSubmission && r.Submit == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoSubmitRole)
	case !isSubmission && r.Read == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoReadRole)
	case fullPath == "/health":
		r.serveHealth(response, request, r.Submit.CheckHealth)
	case fullPath == "/health/read":
		r.serveHealth(response, request, r.Read.CheckHealth)
	case isSubmission:
		r.Submit.ServeShard(response, request, ct.ShardName(shard), path, timing)
	default:
		r.Read.ServeShard(response, request, ct.ShardName(shard), path, timing)
	}
}

func allowAnyOrigin(response http.ResponseWriter) {
	response.Header()["Access-Control-Allow-Origin"] = anyOrigin
}

func servePreflight(response http.ResponseWriter) {
	response.Header().Set("Access-Control-Allow-Methods", "GET, HEAD, POST")
	response.Header().Set("Access-Control-Allow-Headers", "*")
	response.Header().Set("Access-Control-Max-Age", "86400")
	response.WriteHeader(http.StatusNoContent)
}

func (r *router) serveHealth(response http.ResponseWriter, request *http.Request, checkHealth func(context.Context) error) {
	if err := checkHealth(request.Context()); err != nil {
		r.refusals.Write(response, healthEndpoint, err)
		return
	}
	response.Header().Set("Cache-Control", "no-store")
	_, _ = io.WriteString(response, "ok\n")
}
