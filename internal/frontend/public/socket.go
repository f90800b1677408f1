package public

import (
	"context"
	"errors"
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
	// maxTLSMessageBytes is the most that crypto/tls buffers for one message.
	maxTLSMessageBytes = 64 << 10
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
	isEncrypted    bool
	// isSingleRequest closes the connection after its first response.
	isSingleRequest bool
	// handshake is set until the TLS handshake has ended.
	handshake *handshake
	// unansweredBytes have been read since the last write.
	unansweredBytes atomic.Int64
	// reservedBytes is the largest argument of reserveMemory.
	reservedBytes atomic.Int64
	// hasResponded is set once a request has been handled.
	hasResponded atomic.Bool
	// lossCount is the state of hasLostPackets.
	lossCount atomic.Uint32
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
	s.peer = s.identifySource()
	s.disconnectTimer = time.AfterFunc(time.Hour, func() {
		switch {
		case !s.isWatched.Load():
		case s.isDisconnected():
			cancel()
		default:
			s.disconnectTimer.Reset(disconnectPollInterval)
		}
	})
	s.disconnectTimer.Stop()
	return s
}

// identifySource, unlike peer, follows a PROXY protocol header.
func (s *socket) identifySource() admission.Client {
	return admission.Identifier{}.IdentifyClient(&http.Request{RemoteAddr: s.remoteAddress})
}

func getSocket(connection net.Conn) *socket {
	if encrypted, ok := connection.(interface{ NetConn() net.Conn }); ok {
		connection = encrypted.NetConn()
	}
	return connection.(*socket)
}

// acquireSlot closes the connection, and reports false, if no slot is available.
func (s *socket) acquireSlot(slots *limiter) bool {
	if s.slot = slots.addConnection(s.peer, s.abort); s.slot == nil {
		s.abort()
		return false
	}
	s.slot.hasSentWithin = s.hasSentWithin
	raw, _ := s.SyscallConn() // It fails only for a nil connection.
	// These fail only for a closed connection.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	return true
}

// reserveMemory accounts for buffers of byteCount, which the connection may retain until it is closed.
func (s *socket) reserveMemory(byteCount int) {
	if int64(byteCount) > s.reservedBytes.Load() && s.slot != nil {
		s.reservedBytes.Store(int64(byteCount))
		s.slot.setExtraBytes(byteCount)
	}
}

func (s *socket) Read(buffer []byte) (length int, err error) {
	if s.isEncrypted {
		s.reserveMemory(max(len(buffer), int(min(s.unansweredBytes.Load(), maxTLSMessageBytes))))
	}
	startsStep := s.handshake != nil && len(s.bufferedInput) == 0
	if startsStep {
		s.handshake.endStep()
	}
	length, err = s.readInput(buffer)
	s.unansweredBytes.Add(int64(length))
	if startsStep && err == nil {
		if err := s.handshake.beginStep(); err != nil {
			return 0, err
		}
	}
	return length, err
}

// readTCPInfo returns zero values for a closed connection.
func (s *socket) readTCPInfo() (info unix.TCPInfo) {
	raw, _ := s.SyscallConn() // It fails only for a nil connection.
	_ = raw.Control(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

// inspectInput returns for how long the newest input has waited, in the kernel and for a processor. A client that has
// closed only its side may still read, and so gets disconnectPollInterval, as it would during its request.
func (s *socket) inspectInput() (delay time.Duration, isAbandoned bool) {
	info := s.readTCPInfo()
	delay = time.Duration(info.Last_data_recv) * time.Millisecond
	return delay, info.State != unix.BPF_TCP_ESTABLISHED && (info.State != unix.BPF_TCP_CLOSE_WAIT || delay >= disconnectPollInterval)
}

// hasLostPackets reports whether the kernel has seen a gap in the client's packets, or has repeated one of its own, since the previous call.
func (s *socket) hasLostPackets() bool {
	info := s.readTCPInfo()
	count := info.Rcv_ooopack + info.Total_retrans
	return s.lossCount.Swap(count) < count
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
	s.reserveMemory(downloadBytes)
	_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // If it fails, so does the next write.
}

func (s *socket) Close() error {
	s.cancel()
	if s.slot != nil {
		defer s.slot.release()
	}
	if s.hasUnreadInput.Swap(false) && s.CloseWrite() == nil {
		// Some clients read the response only after they have sent the whole request.
		deadline := time.Now().Add(lingerDuration)
		_ = s.SetReadDeadline(deadline) // If it fails, so does the read.
		if _, err := io.CopyN(io.Discard, s.TCPConn, maxDiscardedBytes); err == nil {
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

func (s *socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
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
