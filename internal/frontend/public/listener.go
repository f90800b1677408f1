package public

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const acceptRetryDelay = 100 * time.Millisecond

// listener accepts TCP connections as *socket values, or with tlsConfig as tlsConnection values.
type listener struct {
	net.Listener
	tlsConfig *tls.Config
	clients   admission.Identifier
	getWeight func() int
}

// Accept retries errors such as EMFILE, on which fasthttp would stop serving.
func (l listener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err == nil {
			accepted := newSocket(connection.(*net.TCPConn))
			accepted.isTrustedProxy = l.clients.IsTrustedProxy(accepted.remoteAddress)
			accepted.mayHaveProxyHeader = accepted.isTrustedProxy
			accepted.getAgentWeight = l.getWeight
			connection = accepted
			if l.tlsConfig != nil {
				connection = tlsConnection{tls.Server(connection, l.tlsConfig)}
			}
			return connection, nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		slog.Debug("accepting a public connection failed", "error", err)
		time.Sleep(acceptRetryDelay)
	}
}

type tlsConnection struct{ *tls.Conn }

// Handshake answers a plain HTTP request, where fasthttp would only close the connection.
func (c tlsConnection) Handshake() error {
	err := c.HandshakeContext(context.Background())
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		response := http.Response{StatusCode: http.StatusBadRequest, ProtoMajor: 1, Body: io.NopCloser(strings.NewReader("this port requires HTTPS\n"))}
		_ = response.Write(notTLS.Conn) // An error means that the client has gone.
	}
	return err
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
