package peer

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxBacklogBytes bounds what a link holds for a peer that does not read.
const maxBacklogBytes = 2 * MaxMessageBytes

var errBacklog = fmt.Errorf("over %d bytes are waiting to be sent", maxBacklogBytes)

// socket lies under a TLS connection. After startBuffering, writes never block: flush passes
// them to the kernel on the caller's goroutine, and starts another only for what does not fit.
type socket struct {
	net.Conn
	// raw is nil before startBuffering.
	raw syscall.RawConn

	mutex sync.Mutex
	// filling is nil if all has been flushed.
	filling *chunk
	// backlog is what the kernel has not accepted. While it is not empty, a goroutine is writing backlog[0].
	backlog      []*chunk
	backlogBytes int
}

// chunk holds the bytes [start, end) that await a write. It fits in the processor's cache.
type chunk struct {
	bytes      [256 << 10]byte
	start, end int
}

var chunks = sync.Pool{New: func() any { return new(chunk) }}

func (s *socket) startBuffering() (err error) {
	connection, isTCP := s.Conn.(syscall.Conn)
	if !isTCP {
		return fmt.Errorf("a link needs a TCP connection, not %T", s.Conn)
	}
	if s.raw, err = connection.SyscallConn(); err != nil {
		return err
	}
	controlErr := s.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(keepaliveTimeout.Milliseconds()))
	})
	return errors.Join(err, controlErr)
}

func (s *socket) Write(content []byte) (int, error) {
	if s.raw == nil {
		return s.Conn.Write(content)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for rest := content; len(rest) > 0; {
		if s.filling == nil {
			s.filling = chunks.Get().(*chunk)
			s.filling.start, s.filling.end = 0, 0
		}
		length := copy(s.filling.bytes[s.filling.end:], rest)
		s.filling.end += length
		s.backlogBytes += length
		if rest = rest[length:]; s.filling.end == len(s.filling.bytes) {
			s.sendFilling()
		}
	}
	return len(content), nil
}

func (s *socket) getBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backlogBytes
}

func (s *socket) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Otherwise drain follows the backlog with filling, so that small writes share a chunk.
	if s.filling != nil && len(s.backlog) == 0 {
		s.sendFilling()
	}
}

// sendFilling writes filling, or appends it to the backlog. The caller holds the mutex.
func (s *socket) sendFilling() {
	c := s.filling
	s.filling = nil
	if len(s.backlog) == 0 {
		// After any error, drain repeats the write and handles it.
		_ = s.raw.Write(func(descriptor uintptr) bool {
			written, _ := unix.Write(int(descriptor), c.bytes[:c.end])
			c.start = max(0, written)
			return true
		})
		if s.backlogBytes -= c.start; c.start == c.end {
			chunks.Put(c)
			return
		}
		go s.drain(c)
	}
	s.backlog = append(s.backlog, c)
}

// drain writes the backlog, which starts with c, and all that is buffered meanwhile.
func (s *socket) drain(c *chunk) {
	for ; c != nil; c = s.finishChunk() {
		if _, err := s.Conn.Write(c.bytes[c.start:c.end]); err != nil {
			s.Close() // The reader reports the failure.
		}
	}
}

// finishChunk frees backlog[0], and returns the next chunk to write, or nil.
func (s *socket) finishChunk() *chunk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlogBytes -= s.backlog[0].end - s.backlog[0].start
	chunks.Put(s.backlog[0])
	s.backlog = slices.Delete(s.backlog, 0, 1)
	if len(s.backlog) == 0 && s.filling != nil {
		s.backlog, s.filling = append(s.backlog, s.filling), nil
	}
	if len(s.backlog) == 0 {
		return nil
	}
	return s.backlog[0]
}
