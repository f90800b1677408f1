package public

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/frontend/read"
)

// Write extends the deadline of a download for as long as the kernel sends. The kernel wakes
// a writer only once half of maxUnsentBytes has left, which takes a slow client longer than writeTimeout.
func (s *socket) Write(buffer []byte) (total int, err error) {
	if s.batch.collect(buffer) {
		return len(buffer), nil
	}
	s.releaseHandshakeSlot() // A handshake ends its computation with an answer or an alert.
	for {
		count, err := s.TCPConn.Write(buffer[total:])
		total += count
		if !errors.Is(err, os.ErrDeadlineExceeded) || !s.isDownloading.Load() || !s.hasSentWithin(writeTimeout) {
			return total, err
		}
		if err := s.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
			return total, err
		}
	}
}

// ReadFrom hides that of TCPConn, which would bypass Write.
func (s *socket) ReadFrom(source io.Reader) (int64, error) {
	return io.Copy(struct{ io.Writer }{s}, source)
}

// hasSentWithin reports whether the client's receive window admitted data within the last interval.
func (s *socket) hasSentWithin(interval time.Duration) (hasSent bool) {
	raw, _ := s.SyscallConn() // It fails only for a nil connection.
	// This fails only for a closed connection.
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		// Retransmissions to a dead client get no acknowledgment.
		hasSent = err == nil && time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond < interval
	})
	return hasSent
}

// observedString is a shared response body that counts as a download if it needs several writes.
type observedString struct {
	// reader is not embedded, because its WriteTo would copy the body.
	reader   *strings.Reader
	observer read.ProgressObserver
}

func (o observedString) Read(buffer []byte) (int, error) {
	if o.reader.Size() > writeBufferBytes {
		o.observer.ObserveProgress()
	}
	return o.reader.Read(buffer)
}

// WaitForReads returns once no read is queued or progressing. It continues a Shutdown that timed out.
func (s *Server) WaitForReads(ctx context.Context) error {
	const pollInterval = 20 * time.Millisecond
	for slots := s.servingLimiter.Load(); slots != nil && slots.countReadingConnections() > 0; {
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
