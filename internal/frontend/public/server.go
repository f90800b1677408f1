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

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/read"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
)

const (
	// readTimeout covers a TLS handshake, and a request's header.
	readTimeout = 5 * time.Second
	// writeTimeout is the longest time for which a response may make no progress.
	writeTimeout = 30 * time.Second
	// idleTimeout exceeds the 90 s of Go's client, so that the client closes first
	// and never sends a POST on a closing connection.
	idleTimeout    = 120 * time.Second
	maxHeaderBytes = 16 << 10
)

var (
	anyOrigin = []string{"*"}

	errHeaderTooLarge = refusal.HeaderTooLarge.Errorf("the request header exceeds %d bytes", maxHeaderBytes)
	errNoSubmitRole   = refusal.RoleMissing.Errorf("this node does not have the submit role")
	errNoReadRole     = refusal.RoleMissing.Errorf("this node does not have the read role")
)

// Handlers answer a server's requests.
type Handlers struct {
	// Submit and Read are nil on a node without that role.
	Submit *submit.Handler
	Read   *read.Handler
	// Routes maps further exact paths, such as "/2027h1/log.v3.json", to handlers.
	Routes map[string]http.Handler
	// CheckShard, if set, fails for a shard that may exist although this node's configuration lacks it.
	CheckShard func(context.Context, ct.ShardName) error
	Health     HealthOptions
}

// Server serves the same handlers with net/http for HTTP/2 and with fasthttp, which
// costs less CPU, for HTTP/1. See journal/http-server.md.
type Server struct {
	// TLSConfig, if set before Serve, enables TLS and HTTP/2.
	TLSConfig *tls.Config
	// Clients, if set before Serve, names the peers that may send a PROXY protocol header.
	Clients admission.Identifier

	router   router
	limiter  *limiter
	throttle admission.Throttle
	// paced is set before the first connection, if the server uses TLS.
	paced *pacedListener
	http1 *fasthttp.Server
	http2 *http.Server
	// servingLimiter publishes limiter to goroutines that Serve did not start.
	servingLimiter atomic.Pointer[limiter]
}

// NewServer returns a server that is not yet listening. It may serve before SetHandlers.
func NewServer(refusals *refusal.Writer) *Server {
	s := &Server{router: router{refusals: refusals, handlersSet: make(chan struct{})}}
	// Failed TLS handshakes are routine on a public listener.
	logger := slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug)
	s.http1 = s.newHTTP1Server(logger)
	s.http2 = s.newHTTP2Server(logger)
	return s
}

// Serve accepts TCP connections until Shutdown, and then returns nil. They use at most
// half of the process's file descriptors; commits need the rest. tcp must not use Multipath TCP.
func (s *Server) Serve(tcp net.Listener) error {
	connectionLimit := uint64(maxPlainConnections)
	if s.TLSConfig != nil {
		connectionLimit = maxTLSConnections
	}
	s.limiter = newLimiter(s.router.refusals, int(min(connectionLimit, descriptors.GetLimit()/2)), maxStreams)
	s.servingLimiter.Store(s.limiter)
	s.throttle.SetPassShares = (&synFilter{listener: tcp}).setPassShares
	s.http1.NextProto("h2", s.serveHTTP2)
	if s.TLSConfig != nil {
		var err error
		if s.paced, err = paceHandshakes(tcp.(*net.TCPListener)); err != nil {
			return err
		}
		return s.http1.Serve(listener{s.paced, limitHandshakes(s.TLSConfig, newHandshakeQueue()), s.Clients, s.router.getWeight})
	}
	return s.http1.Serve(listener{tcp, nil, s.Clients, s.router.getWeight})
}

// recordResponse reports whether the connection is throttled. A trusted HTTP proxy never is: it can
// refuse its clients itself, and needs new connections for its health checks.
func (s *Server) recordResponse(client *socket, shedding admission.Shedding) bool {
	if isHTTPProxy := client.isTrustedProxy && client.sourceAddress == nil; isHTTPProxy && shedding != admission.Served {
		return false
	}
	return s.throttle.RecordResponse(client.peer, client.isTrustedProxy, shedding)
}

// recordConnection never counts a trusted proxy's connections as a flood.
func (s *Server) recordConnection(client *socket) {
	queueLength := 0
	if s.paced != nil && !client.isTrustedProxy {
		queueLength = s.paced.countQueuedConnections()
	}
	s.throttle.RecordConnection(client.peer, client.isTrustedProxy, queueLength)
}

// RefuseSubmissions makes every later submission and /health fail with reason.
func (s *Server) RefuseSubmissions(reason error) { s.router.submissionRefusal.Store(&reason) }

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
	prefixes Prefixes
	// Closing handlersSet publishes Handlers, and precedes isStarted.
	handlersSet chan struct{}
	isStarted   atomic.Bool

	submissionRefusal atomic.Pointer[error]
}

func (r *router) serveRequest(response http.ResponseWriter, request *http.Request, occupied *slot) admission.Shedding {
	allowAnyOrigin(response)
	fullPath := r.prefixes.ResolvePath(request.Host, request.URL.Path)
	shard, path, _ := strings.Cut(strings.TrimPrefix(fullPath, "/"), "/")
	isSubmission, isHealthCheck := submit.IsEndpoint(path) || fullPath == submitHealthPath, isHealthPath(fullPath)
	switch {
	case isSubmission && request.Method == http.MethodPost:
		request.Body = &submissionBody{request.Body, occupied}
	case isHealthCheck:
		occupied.protect(healthRequest)
	case !occupied.protect(readRequest):
		r.refusals.Write(response, refusal.OtherEndpoint, errReadLimit)
		return admission.NotShed
	}
	if reason := r.submissionRefusal.Load(); reason != nil && isSubmission {
		r.refusals.Write(response, refusal.OtherEndpoint, *reason)
		return admission.NotShed
	}
	timing, err := r.awaitHandlers(getHeaderTime(response))
	if err == nil && !isHealthCheck {
		err = r.admitRequest(request, fullPath, timing)
	}
	if err != nil {
		r.refusals.Write(response, refusal.OtherEndpoint, err)
		return admission.NotShed
	}
	switch {
	// OPTIONS is the default method of HAProxy's checks.
	case request.Method == http.MethodOptions && !isHealthCheck:
		servePreflight(response)
	case r.Routes[fullPath] != nil:
		r.Routes[fullPath].ServeHTTP(response, request)
	case isSubmission && r.Submit == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoSubmitRole)
	case !isSubmission && r.Read == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoReadRole)
	case isHealthCheck:
		r.serveHealth(response, request, fullPath)
	case isSubmission:
		return r.Submit.ServeShard(response, request, ct.ShardName(shard), path, timing)
	default:
		r.Read.ServeShard(response, request, ct.ShardName(shard), path, timing)
	}
	return admission.NotShed
}

// admitRequest applies the checks that belong to no single handler.
func (r *router) admitRequest(request *http.Request, fullPath string, timing admission.Timing) error {
	shard, path, _ := strings.Cut(strings.TrimPrefix(fullPath, "/"), "/")
	if r.Read != nil && (submit.IsReadEndpoint(path) || r.Routes[fullPath] != nil) {
		if err := r.Read.AdmitRequest(request, ct.ShardName(shard), timing); err != nil {
			return err
		}
	}
	if r.CheckShard == nil || path == "" {
		return nil
	}
	return r.CheckShard(request.Context(), ct.ShardName(shard))
}

// submissionBody protects its slot only once all of it has arrived, so that clients
// that send slowly cannot fill a pool.
type submissionBody struct {
	io.ReadCloser
	occupied *slot
}

func (b *submissionBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err == io.EOF {
		b.occupied.protect(submissionRequest)
	}
	return count, err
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
