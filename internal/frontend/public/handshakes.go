package public

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/acme"
)

// helloBytes holds a ClientHello with a post-quantum key share.
const helloBytes = 2 << 10

// adaptTLSConfig returns a copy of config for *socket connections. It prefers X25519 to a post-quantum
// key exchange, which would add a third to a handshake's CPU time, to keep a public log's data secret.
func adaptTLSConfig(config *tls.Config) *tls.Config {
	adapted, classical := config.Clone(), config.Clone()
	classical.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}
	adapted.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto}) {
			getSocket(hello.Conn).handshake.skipMeasurement() // A challenge's certificate is fetched from other nodes.
		}
		if slices.Contains(hello.SupportedCurves, tls.X25519) {
			return classical, nil
		}
		return nil, nil //nolint:nilnil // This selects adapted.
	}
	return adapted
}

// serveTLS passes an established connection to a new goroutine, which frees the large stack of the handshake.
func (s *Server) serveTLS(client *socket) {
	connection := tls.Server(client, s.TLSConfig)
	client.isEncrypted = true
	client.handshake = &handshake{budget: s.handshakes, drops: s.drops, client: client}
	_ = client.SetDeadline(time.Now().Add(readTimeout)) // If it fails, so does the handshake.
	err := connection.HandshakeContext(context.Background())
	client.handshake.endStep()
	client.handshake = nil
	switch {
	case errors.Is(err, errPlainHealthCheck):
		s.serveConnection(client, s.servePlainHealthCheck)
	case err != nil:
		s.serveConnection(client, func(net.Conn) { explainHandshakeError(err) })
	case connection.ConnectionState().NegotiatedProtocol == "h2":
		go s.serveConnection(connection, s.serveHTTP2)
	default:
		go s.serveConnection(connection, s.serveHTTP1)
	}
}

// explainHandshakeError answers a plain HTTP request. Other failures are routine on a public listener.
func explainHandshakeError(err error) {
	slog.Debug("a public TLS handshake failed", "error", err)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		response := http.Response{StatusCode: http.StatusBadRequest, ProtoMajor: 1, Body: io.NopCloser(strings.NewReader("this port requires HTTPS\n"))}
		_ = response.Write(notTLS.Conn) // An error means that the client has gone.
	}
}

// handshake charges the computation of one TLS handshake to a budget. A step begins when input has arrived and
// ends at the next read from the network. So a slow client costs nothing, and every message counts.
type handshake struct {
	budget *handshakeBudget
	drops  *dropReporter
	client *socket

	hasStarted, isMeasuring bool
	// clockTime is when the step last began to compute, and duration is what it had computed until then.
	clockTime time.Time
	duration  time.Duration
}

// beginStep waits for the client's turn. It fails if the client has gone by then.
func (h *handshake) beginStep() error {
	client := h.client
	source := client.identifySource()
	queued := h.budget.requestTurn(source, h.hasStarted, client.isTrustedProxy)
	if queued != nil {
		ctx, cancel := context.WithDeadline(client.clientContext, client.getReadDeadline())
		defer cancel()
		client.startDisconnectPolling()
		defer client.stopDisconnectPolling()
		if !h.budget.waitForTurn(ctx, queued) {
			h.drops.reportDrop(handshakeLimit, source)
			return net.ErrClosed
		}
		// The client's timeout excludes the wait. If this fails, so does the handshake.
		_ = client.SetDeadline(client.getReadDeadline().Add(time.Since(queued.arrivalTime)))
	}
	// A started handshake is finished, since a client may close its side after a request that follows at once.
	isAbandoned := !h.hasStarted && client.isDisconnected()
	h.hasStarted = true
	h.isMeasuring = queued == nil || queued.isCharged
	h.clockTime, h.duration = time.Now(), 0
	if isAbandoned {
		return net.ErrClosed
	}
	return nil
}

func (h *handshake) endStep() {
	if h.isMeasuring {
		h.isMeasuring = false
		h.budget.chargeStep(h.duration + time.Since(h.clockTime))
	}
}

// skipMeasurement leaves the current step at its estimated cost.
func (h *handshake) skipMeasurement() { h.isMeasuring = false }

// pauseClock excludes a write, in which the goroutine may lose its processor, until resumeClock.
func (h *handshake) pauseClock()  { h.duration += time.Since(h.clockTime) }
func (h *handshake) resumeClock() { h.clockTime = time.Now() }
