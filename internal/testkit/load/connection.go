package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"time"

	"golang.org/x/sys/unix"
)

// handshakeTimeout is Boulder's.
const handshakeTimeout = 10 * time.Second

// connection is reset by abort, or when a context ends.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	socket      *net.TCPConn
	detach      func() bool
	releaseTime time.Time
}

// dialConnection leaves the TLS handshake to the first write.
func (r *run) dialConnection(ctx context.Context, target *url.URL, deadline time.Time) (*connection, error) {
	socket, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return nil, err
	}
	r.connectionCount.Add(1)
	result := &connection{Conn: socket, socket: socket.(*net.TCPConn), detach: context.AfterFunc(ctx, func() { _ = socket.Close() })}
	// An orderly close would occupy the local port for another minute. If this fails, so does the first write.
	_ = result.socket.SetLinger(0)
	if target.Scheme == "https" {
		config := cmp.Or(r.options.TLS, new(tls.Config)).Clone()
		config.ServerName = cmp.Or(config.ServerName, target.Hostname())
		result.Conn = tls.Client(socket, config)
	}
	return result, nil
}

// completeHandshake aborts the connection if it fails.
func (c *connection) completeHandshake() (err error) {
	if session, hasTLS := c.Conn.(*tls.Conn); hasTLS {
		if err = cmp.Or(c.SetDeadline(time.Now().Add(handshakeTimeout)), session.Handshake()); err != nil {
			c.abort()
		}
	}
	return err
}

func (c *connection) abort() {
	c.detach()
	_ = c.socket.Close() // An error means that the connection is already closed.
}

// isClosedByServer ignores unread bytes, which can be TLS session tickets.
func (c *connection) isClosedByServer() bool {
	raw, _ := c.socket.SyscallConn() // It fails only for a nil connection.
	readyCount := 0
	err := raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}
