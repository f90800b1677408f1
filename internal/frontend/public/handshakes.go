package public

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// acceptQueueLength connections take about 1 s at maxHandshakePause, which is half of a CA's timeout.
	acceptQueueLength = 512
	// handshakePauseFactor converts the scheduler's delay into the pause before a handshake.
	handshakePauseFactor = 4
	// minHandshakePause is the resolution of an idle runtime's timers.
	minHandshakePause, maxHandshakePause = time.Millisecond, 2 * time.Millisecond
)

// pacedListener gives open connections precedence over TLS handshakes. While the processors are busy it accepts
// slowly, and the kernel drops the SYNs that exceed a short queue. Those cost neither side a key exchange, and
// a stall leaves few abandoned connections. See journal/handshake-admission.md.
type pacedListener struct{ *net.TCPListener }

func paceHandshakes(tcp *net.TCPListener) (*pacedListener, error) {
	raw, _ := tcp.SyscallConn() // It fails only for a nil listener.
	return &pacedListener{tcp}, controlSocket(raw, func(descriptor int) error { return unix.Listen(descriptor, acceptQueueLength) })
}

// countQueuedConnections returns 0 once the listener is closed.
func (l pacedListener) countQueuedConnections() (count int) {
	raw, _ := l.SyscallConn() // It fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int(info.Unacked) // For a listener, Linux stores the length of the accept queue here.
		}
	})
	return count
}

// Accept skips the connections that their clients have closed.
func (l pacedListener) Accept() (net.Conn, error) {
	start := time.Now()
	admission.YieldToNetwork()
	if pause := handshakePauseFactor * time.Since(start); pause >= minHandshakePause {
		time.Sleep(min(pause, maxHandshakePause))
	}
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if !(&socket{TCPConn: connection}).isDisconnected() {
			return connection, nil
		}
		_ = connection.Close() // Nothing was written.
	}
}
