package public

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"
)

// WrapListener lets a server from NewServer answer 408 to a late header after a
// connection's first request, which net/http does not tell from an idle timeout.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, ok := connection.(*net.TCPConn); ok {
		return &watchedConnection{TCPConn: socket}, err
	}
	return connection, err
}

// watchedConnection embeds the concrete type, whose other methods sendfile needs.
type watchedConnection struct {
	*net.TCPConn
	// idle is nil while a request is in progress.
	idle atomic.Pointer[idlePeriod]
}

type idlePeriod struct {
	tracker *connectionTracker
	// connection is the one that net/http uses, with TLS if any.
	connection net.Conn
	// headerDeadline is zero until a byte arrives. Only Read uses it.
	headerDeadline time.Time
}

func (c *watchedConnection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	switch idle := c.idle.Load(); {
	case idle == nil:
	case count > 0 && idle.headerDeadline.IsZero():
		idle.headerDeadline = time.Now().Add(readTimeout)
	case errors.Is(err, os.ErrDeadlineExceeded) && !idle.headerDeadline.IsZero():
		_ = c.SetWriteDeadline(time.Now().Add(time.Second)) // An error means that the connection is closed.
		idle.tracker.refuseLateHeader(idle.connection, idle.headerDeadline)
	}
	return count, err
}
