// Package public assembles a node's public HTTP server from the submission and
// monitoring handlers.
package public

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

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
	errStarting       = refusal.Unavailable.Errorf("the node is starting")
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

// Server serves the same handlers with net/http for HTTP/2 and with fasthttp's parser, which
// costs less CPU, for HTTP/1. It answers an overload with 503 and keeps the connection, except for a dropCause.
type Server struct {
	// TLSConfig, if set before Serve, enables TLS and HTTP/2.
	TLSConfig *tls.Config
	// Clients, if set before Serve, names the peers that may send a PROXY protocol header.
	Clients admission.Identifier

	router     router
	limiter    *limiter
	handshakes *handshakeBudget
	filter     *synFilter
	pools      connectionPools
	throttle   throttle
	drops      *dropReporter
	http2      *http.Server

	// openCount covers the listener and the connections.
	openCount       atomic.Int64
	shutdownContext context.Context
	startShutdown   context.CancelFunc
}

// NewServer returns a server that is not yet listening. It may serve before SetHandlers.
func NewServer(refusals *refusal.Writer) *Server {
	s := &Server{router: router{refusals: refusals}, handshakes: newHandshakeBudget(runtime.GOMAXPROCS(0)), drops: newDropReporter()}
	s.router.startupHold, s.router.endStartupHold = context.WithTimeout(context.Background(), admission.HoldTimeout)
	s.pools.bySource = map[admission.Client]*connectionPool{}
	s.filter = &synFilter{drops: s.drops, sharesByCause: map[dropCause]passShares{}}
	s.throttle.setPassShares, s.handshakes.setPassShares = s.filter.setPassShares, s.filter.setPassShares
	s.limiter = newLimiter(s.drops, int(min(maxConnections, descriptors.GetLimit()/2)), maxStreams)
	s.http2 = s.newHTTP2Server(slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug))
	s.shutdownContext, s.startShutdown = context.WithCancel(context.Background())
	return s
}

// SetHandlers replaces the handlers for later requests, and for those that wait for the first handlers.
func (s *Server) SetHandlers(handlers Handlers) {
	s.router.handlers.Store(&handlers)
	s.router.endStartupHold()
}

// recordSubmission reports whether the connection is throttled.
func (s *Server) recordSubmission(client *socket, status int) bool {
	isRefused := status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests || status == http.StatusRequestTimeout
	if !isRefused || !s.recordFailure(client) {
		return false
	}
	s.drops.reportDrop(fullLink, client.peer)
	return true
}

// recordFailure never throttles a trusted HTTP proxy: it can refuse its clients itself, and needs new connections for its health checks.
func (s *Server) recordFailure(client *socket) (isThrottled bool) {
	isHTTPProxy := client.isTrustedProxy && client.sourceAddress == nil
	return !isHTTPProxy && s.throttle.recordFailure(client.peer, client.hasLostPackets())
}

// RefuseSubmissions makes every later submission and /health fail with reason.
func (s *Server) RefuseSubmissions(reason error) { s.router.submissionRefusal.Store(&reason) }

// router replaces http.ServeMux, which redirects non-canonical paths. Some
// monitors refuse redirects.
type router struct {
	refusals *refusal.Writer
	// prefixes and handlers are nil until they are set.
	prefixes atomic.Pointer[Prefixes]
	handlers atomic.Pointer[Handlers]
	// Until startupHold ends, requests wait for handlers, because a load balancer may not have noticed the
	// restart, and retries no 503. Health checks fail at once, so it has noticed a start that takes longer.
	startupHold    context.Context
	endStartupHold context.CancelFunc

	submissionRefusal atomic.Pointer[error]
}

func (r *router) serveRequest(response http.ResponseWriter, request *http.Request, occupied *slot, timing admission.Timing) {
	allowAnyOrigin(response)
	fullPath := request.URL.Path
	if prefixes := r.prefixes.Load(); prefixes != nil {
		fullPath = prefixes.ResolvePath(request.Host, fullPath)
	}
	shard, path, _ := strings.Cut(strings.TrimPrefix(fullPath, "/"), "/")
	isSubmission, isHealthCheck := submit.IsEndpoint(path) || fullPath == submitHealthPath, isHealthPath(fullPath)
	switch {
	case isSubmission && request.Method == http.MethodPost:
		request.Body = &submissionBody{request.Body, occupied}
	case isHealthCheck:
		occupied.protect(healthRequest)
	case !occupied.protect(readRequest):
		r.refusals.Write(response, refusal.OtherEndpoint, errReadLimit)
		return
	}
	if reason := r.submissionRefusal.Load(); reason != nil && isSubmission {
		r.refusals.Write(response, refusal.OtherEndpoint, *reason)
		return
	}
	if r.handlers.Load() == nil && !isHealthCheck {
		<-r.startupHold.Done()
	}
	var err error
	handlers := r.handlers.Load()
	if handlers == nil {
		err = errStarting
	} else if !isHealthCheck {
		err = handlers.admitRequest(request, fullPath, timing)
	}
	if err != nil {
		r.refusals.Write(response, refusal.OtherEndpoint, err)
		return
	}
	switch {
	// OPTIONS is the default method of HAProxy's checks.
	case request.Method == http.MethodOptions && !isHealthCheck:
		servePreflight(response)
	case handlers.Routes[fullPath] != nil:
		handlers.Routes[fullPath].ServeHTTP(response, request)
	case isSubmission && handlers.Submit == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoSubmitRole)
	case !isSubmission && handlers.Read == nil:
		r.refusals.Write(response, refusal.OtherEndpoint, errNoReadRole)
	case isHealthCheck:
		r.serveHealth(response, request, fullPath)
	case isSubmission:
		handlers.Submit.ServeShard(response, request, ct.ShardName(shard), path, timing)
	default:
		handlers.Read.ServeShard(response, request, ct.ShardName(shard), path, timing)
	}
}

// admitRequest applies the checks that belong to no single handler.
func (h *Handlers) admitRequest(request *http.Request, fullPath string, timing admission.Timing) error {
	shard, path, _ := strings.Cut(strings.TrimPrefix(fullPath, "/"), "/")
	if h.Read != nil && (submit.IsReadEndpoint(path) || h.Routes[fullPath] != nil) {
		if err := h.Read.AdmitRequest(request, ct.ShardName(shard), timing); err != nil {
			return err
		}
	}
	if h.CheckShard == nil || path == "" {
		return nil
	}
	return h.CheckShard(request.Context(), ct.ShardName(shard))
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
