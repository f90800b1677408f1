package public

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	lingerDuration    = 1500 * time.Millisecond
	maxDiscardedBytes = 4 << 20
	// maxUnsentBytes takes an ordinary data tile at once. Without it, the kernel queues up
	// to 4 MiB for a stalled client, and hides a slow client's progress.
	maxUnsentBytes = 256 << 10
	// disconnectPollInterval exceeds the duration of a healthy request, which
	// therefore costs no poll.
	disconnectPollInterval = 400 * time.Millisecond
)

var processStart = time.Now()

// socket is a client's connection, below TLS.
type socket struct {
	*net.TCPConn
	remoteAddress string
	// peer is the other end of the TCP connection, even after a PROXY protocol header.
	peer           admission.Client
	isTrustedProxy bool
	proxyState
	// getAgentWeight is set until the connection's first bytes have been read.
	getAgentWeight func() int
	// handshakeQueue is set while the connection holds one of its slots.
	handshakeQueue atomic.Pointer[admission.Queue]
	// slot is nil if the connection was refused.
	slot *slot
	// readDeadline is in nanoseconds after processStart, on the monotonic clock.
	readDeadline atomic.Int64
	// hasUnreadInput delays Close, whose reset could destroy the last response.
	hasUnreadInput atomic.Bool
	// isDownloading holds from ObserveProgress until the response has been sent.
	isDownloading atomic.Bool
	batch         writeBatch

	// clientContext ends on Close, or once disconnectTimer finds that the client is gone.
	clientContext   context.Context
	cancel          context.CancelFunc
	disconnectTimer *time.Timer
	isWatched       atomic.Bool
}

func newSocket(connection *net.TCPConn) *socket {
	ctx, cancel := context.WithCancel(context.Background())
	s := &socket{TCPConn: connection, remoteAddress: connection.RemoteAddr().String(), clientContext: ctx, cancel: cancel}
	s.peer = admission.Identifier{}.IdentifyClient(&http.Request{RemoteAddr: s.remoteAddress})
	s.disconnectTimer = time.AfterFunc(disconnectPollInterval, func() {
		switch {
		case !s.isWatched.Load():
		case s.isDisconnected():
			cancel()
		default:
			s.disconnectTimer.Reset(disconnectPollInterval)
		}
	})
	return s
}

func getSocket(connection net.Conn) *socket {
	if encrypted, ok := connection.(interface{ NetConn() net.Conn }); ok {
		connection = encrypted.NetConn()
	}
	return connection.(*socket)
}

// acquireSlot closes the connection if no slot is available.
func (s *socket) acquireSlot(slots *limiter) {
	if s.slot = slots.addConnection(s.peer, s.abort); s.slot == nil {
		s.abort()
		return
	}
	s.slot.hasSentWithin = s.hasSentWithin
	raw, _ := s.SyscallConn() // It fails only for a nil connection.
	// These fail only for a closed connection.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// abort returns once the file descriptor is free. It discards unsent bytes, which
// the kernel would otherwise retain.
func (s *socket) abort() {
	s.cancel()
	// An error means that the connection is already closed.
	_ = s.SetLinger(0)
	_ = s.TCPConn.Close()
}

// ObserveProgress implements read.ProgressObserver.
func (s *socket) ObserveProgress() {
	s.isDownloading.Store(true)
	s.slot.observeProgress()
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the next write.
}

func (s *socket) Close() error {
	s.releaseHandshakeSlot()
	s.cancel()
	if s.slot != nil {
		defer s.slot.release()
	}
	if s.hasUnreadInput.Swap(false) && s.CloseWrite() == nil {
		// Some clients read the response only after they have sent the whole request.
		deadline := time.Now().Add(lingerDuration)
		_ = s.SetReadDeadline(deadline) // If it fails, so does the read.
		if _, err := io.CopyN(io.Discard, s, maxDiscardedBytes); err == nil {
			time.Sleep(time.Until(deadline))
		}
	}
	return s.TCPConn.Close()
}

func (s *socket) getReadDeadline() time.Time {
	return processStart.Add(time.Duration(s.readDeadline.Load()))
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline.Store(int64(deadline.Sub(processStart)))
	return s.TCPConn.SetReadDeadline(deadline)
}

func (s *socket) startDisconnectPolling() {
	s.isWatched.Store(true)
	s.disconnectTimer.Reset(disconnectPollInterval)
}

func (s *socket) stopDisconnectPolling() {
	s.isWatched.Store(false)
	s.disconnectTimer.Stop()
}

func (s *socket) isDisconnected() bool {
	raw, _ := s.SyscallConn() // It fails only for a nil connection.
	readyCount := 0
	err := raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}
