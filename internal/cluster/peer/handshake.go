package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
)

// wireProtocol is negotiated by ALPN. It changes when releases can no longer work together.
const wireProtocol = "tilelog/2"

var mismatchWarnings = rate.Sometimes{Interval: 10 * time.Second}

func reportMismatch(connection net.Conn) error {
	err := fmt.Errorf("the peer at %s runs a release without wire protocol %s; stop all nodes, upgrade them and the operator's binary, and start them again",
		connection.RemoteAddr(), wireProtocol)
	mismatchWarnings.Do(func() { slog.Error("refusing a peer", "error", err) })
	return err
}

// clientTransport builds a new TLS configuration for each handshake, because
// tls.Config has no callback for a client's root certificates.
type clientTransport struct {
	credentials.TransportCredentials
	source *Credentials
}

func (t clientTransport) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	configuration := t.source.ClientTLSConfig(authority)
	configuration.NextProtos = []string{wireProtocol}
	configuration.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != wireProtocol {
			return reportMismatch(raw)
		}
		return nil
	}
	return credentials.NewTLS(configuration).ClientHandshake(ctx, authority, raw)
}

func (t clientTransport) Clone() credentials.TransportCredentials { return t }

// serverTransport passes a connection either to gRPC or to a link's handler, so both share the peer port.
type serverTransport struct {
	credentials.TransportCredentials
	source *Credentials
	server *Server
}

func (t serverTransport) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer t.server.handshakes.Remove(raw)
	buffered := &socket{Conn: raw}
	connection := tls.Server(buffered, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Equal(hello.SupportedProtos, []string{"h2"}) {
			return nil, reportMismatch(raw)
		}
		configuration, err := t.source.ServerTLSConfig().GetConfigForClient(hello)
		if err == nil {
			configuration.NextProtos = slices.AppendSeq([]string{wireProtocol}, maps.Keys(t.server.routes))
		}
		return configuration, err
	}})
	if err := connection.HandshakeContext(t.server.lifetime); err != nil {
		return nil, nil, err
	}
	state := connection.ConnectionState()
	route, isLink := t.server.routes[state.NegotiatedProtocol]
	if !isLink {
		return connection, credentials.TLSInfo{State: state, CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}}, nil
	}
	if err := buffered.startBuffering(); err != nil {
		return nil, nil, err
	}
	go func() {
		defer raw.Close()
		defer context.AfterFunc(t.server.lifetime, func() { raw.Close() })()
		route.serveLink(connection, buffered)
	}()
	return nil, nil, credentials.ErrConnDispatched
}

func (t serverTransport) Clone() credentials.TransportCredentials { return t }
