package public

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	acceptRetryDelay     = 100 * time.Millisecond
	shutdownPollInterval = 20 * time.Millisecond
)

// Serve accepts TCP connections until Shutdown, and then returns nil. They use at most
// half of the process's file descriptors; commits need the rest. tcp must not use Multipath TCP.
//
// It accepts at once, because the kernel's queue cannot tell one address from another.
func (s *Server) Serve(tcp net.Listener) error {
	s.openCount.Add(1)
	defer s.openCount.Add(-1)
	defer context.AfterFunc(s.shutdownContext, func() { _ = tcp.Close() })() // An error means that it is already closed.
	descriptors.GrowTable(2 * maxConnections)
	s.filter.setListener(tcp)
	if s.TLSConfig != nil {
		s.TLSConfig = adaptTLSConfig(s.TLSConfig)
		s.limiter.limitReads(tlsReadCapacity)
	}
	for {
		switch connection, err := tcp.Accept(); {
		case err == nil:
			s.startConnection(newSocket(connection.(*net.TCPConn)))
		case errors.Is(err, net.ErrClosed):
			return nil
		default: // Errors such as EMFILE are transient.
			slog.Debug("accepting a public connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(client *socket) {
	if !client.acquireSlot(s.limiter) {
		return
	}
	s.throttle.recordConnection(client.peer)
	client.isTrustedProxy = s.Clients.IsTrustedProxy(client.remoteAddress)
	client.mayHaveProxyHeader = client.isTrustedProxy
	client.getAgentWeight = s.router.getWeight
	s.openCount.Add(1)
	go func() {
		if s.TLSConfig == nil {
			s.serveConnection(client, s.serveHTTP1)
		} else {
			s.serveTLS(client)
		}
	}()
}

// serveConnection closes connection once serve has returned.
func (s *Server) serveConnection(connection net.Conn, serve func(net.Conn)) {
	defer s.openCount.Add(-1)
	defer connection.Close()
	serve(connection)
	// Most attempts that lose packets are abandoned before they can be refused.
	if client := getSocket(connection); !client.hasResponded.Load() {
		s.recordFailure(client)
	}
}

// Shutdown closes the listener and idle connections, and waits for the others.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startShutdown()
	var group errgroup.Group
	group.Go(func() error { return s.http2.Shutdown(ctx) })
	group.Go(func() error { return pollUntil(ctx, func() bool { return s.openCount.Load() == 0 }) })
	return group.Wait()
}

// WaitForReads returns once no read is queued or progressing. It continues a Shutdown that timed out.
func (s *Server) WaitForReads(ctx context.Context) error {
	return pollUntil(ctx, func() bool { return s.limiter.countReadingConnections() == 0 })
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if !wait.Sleep(ctx, shutdownPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
