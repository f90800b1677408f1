package peer

import (
	"errors"
	"fmt"
	"net"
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

	mutex  sync.Mutex
	buffer []byte
	// spare is the empty buffer that replaces buffer while that drains.
	spare []byte
	// drainingBytes is the length of the write that another goroutine is blocked in, or 0.
	drainingBytes int
}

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
	s.buffer = append(s.buffer, content...)
	return len(content), nil
}

func (s *socket) getBacklogBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.buffer) + s.drainingBytes
}

func (s *socket) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.drainingBytes > 0 {
		return
	}
	written := 0
	// After any error, drain repeats the write and handles it.
	_ = s.raw.Write(func(descriptor uintptr) bool {
		written, _ = unix.Write(int(descriptor), s.buffer)
		return true
	})
	if written = max(0, written); written == len(s.buffer) {
		s.buffer = recycleBuffer(s.buffer)
		return
	}
	go s.drain(s.buffer, written)
	s.drainingBytes = len(s.buffer) - written
	s.buffer, s.spare = s.spare, nil
}

// drain writes content from offset on, and then all that is buffered meanwhile.
func (s *socket) drain(content []byte, offset int) {
	for ; len(content) > 0; offset = 0 {
		if _, err := s.Conn.Write(content[offset:]); err != nil {
			s.Close() // The reader reports the failure.
		}
		s.mutex.Lock()
		content, s.buffer = s.buffer, recycleBuffer(content)
		if s.drainingBytes = len(content); len(content) == 0 {
			s.spare = content
		}
		s.mutex.Unlock()
	}
}
