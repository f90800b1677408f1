package peer

import (
	"context"
	"crypto/x509"
	"net"
	"runtime"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// MaxMessageBytes is the largest encoded message, in either direction.
const MaxMessageBytes = 16 << 20

const (
	// Fixed windows turn off gRPC's bandwidth estimator, which adds a ping and
	// its acknowledgment to nearly every exchange of small messages.
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 16 << 20
	// Write buffers are pooled, so an idle connection holds none.
	writeBufferBytes = 64 << 10

	keepaliveInterval = 10 * time.Second // gRPC's minimum for clients
	// keepaliveTimeout is also the sockets' TCP_USER_TIMEOUT. It closes a
	// partitioned connection before retransmission backoff delays its recovery.
	keepaliveTimeout = 2 * time.Second
)

// Server serves the peer port. Register every service before calling Serve.
type Server struct {
	*grpc.Server
	routes map[string]linkRoute
	// handshakes has the connections whose TLS handshake has not ended.
	handshakes *descriptors.ConnectionLimit
	// The end of lifetime closes the links.
	lifetime   context.Context
	closeLinks context.CancelFunc
}

// NewServer returns a server that accepts any certificate from the cluster CA.
// Handlers authorize their callers with RequireRole.
func NewServer(identity *Credentials, options ...grpc.ServerOption) *Server {
	s := &Server{routes: map[string]linkRoute{}, handshakes: descriptors.NewConnectionLimit()}
	s.lifetime, s.closeLinks = context.WithCancel(context.Background())
	s.Server = grpc.NewServer(append(options,
		grpc.Creds(serverTransport{credentials.NewTLS(nil), identity, s}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxSendMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		// Workers keep their grown stacks. Calls beyond them get new goroutines.
		grpc.NumStreamWorkers(uint32(32+4*runtime.GOMAXPROCS(0))),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)...)
	return s
}

// RegisterLink serves the calls of a link service.
func (s *Server) RegisterLink(service LinkService, handle LinkHandler) {
	s.routes[service.getProtocol()] = linkRoute{service, handle}
}

// Serve accepts connections until Stop.
func (s *Server) Serve(listener net.Listener) error {
	return s.Server.Serve(limitedListener{listener, s.handshakes})
}

type limitedListener struct {
	net.Listener
	limit *descriptors.ConnectionLimit
}

func (l limitedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.limit.Add(connection)
	}
	return connection, err
}

// Stop closes the listeners and all connections.
func (s *Server) Stop() {
	s.closeLinks()
	s.Server.Stop()
}

// CallerCertificate returns the verified certificate of a handler's caller, or nil.
func CallerCertificate(ctx context.Context) *x509.Certificate {
	caller, ok := grpcpeer.FromContext(ctx)
	if !ok {
		return nil
	}
	info, ok := caller.AuthInfo.(credentials.TLSInfo)
	if !ok || len(info.State.VerifiedChains) == 0 {
		return nil
	}
	return info.State.VerifiedChains[0][0]
}

// CallerName returns the authenticated name of a handler's caller, or "" if ctx
// is not the context of a peer call.
func CallerName(ctx context.Context) topology.NodeName {
	if certificate := CallerCertificate(ctx); certificate != nil {
		return pki.HolderName(certificate)
	}
	return ""
}

// RequireRole returns a PermissionDenied error unless ctx is the context of a
// peer call whose caller has at least one of roles.
func RequireRole(ctx context.Context, roles ...topology.Role) error {
	if certificate := CallerCertificate(ctx); certificate != nil {
		for _, role := range roles {
			if pki.HasRole(certificate, role) {
				return nil
			}
		}
	}
	return status.Errorf(codes.PermissionDenied, "caller %q has none of the roles %v", CallerName(ctx), roles)
}
