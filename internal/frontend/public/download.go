package public

import (
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/frontend/read"
)

// Write extends the deadline of a download for as long as the kernel sends. The kernel wakes
// a writer only once half of maxUnsentBytes has left, which takes a slow client longer than writeTimeout.
func (s *socket) Write(buffer []byte) (total int, err error) {
	if s.batch.collect(buffer) {
		return len(buffer), nil
	}
	s.unansweredBytes.Store(0)
	if s.handshake != nil {
		s.handshake.pauseClock()
		defer s.handshake.resumeClock()
	}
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
func (s *socket) hasSentWithin(interval time.Duration) bool {
	info := s.readTCPInfo()
	// Retransmissions to a dead client get no acknowledgment.
	return info.State != 0 && time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond < interval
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
