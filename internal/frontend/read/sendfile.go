package read

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/storage/segment"
)

// minSendfileBytes excludes hash tiles. See journal/read-path.md.
const minSendfileBytes = 16 << 10

// extentReader is the unsent part of a response body.
type extentReader struct {
	segment.Extent
	// socket is nil unless the body may be sent from File.
	socket  syscall.RawConn
	release func()
}

func (r *extentReader) Close() error {
	r.release()
	return nil
}

func (r *extentReader) skipBytes(count int) int {
	r.Content, r.Offset = r.Content[count:], r.Offset+int64(count)
	return count
}

func (r *extentReader) Read(buffer []byte) (int, error) {
	if len(r.Content) == 0 {
		return 0, io.EOF
	}
	return r.skipBytes(copy(buffer, r.Content)), nil
}

// WriteTo calls sendfile(2) once, while the pages whose checksum was just verified
// are still cached. What the socket does not take at once is sent from Content, so a
// slow client causes no second, unverified read of the disk.
func (r *extentReader) WriteTo(output io.Writer) (int64, error) {
	sent := 0
	if r.socket != nil {
		_ = r.socket.Control(func(destination uintptr) {
			_ = r.File.Control(func(source uintptr) {
				sent, _ = unix.Sendfile(int(destination), int(source), new(r.Offset), len(r.Content))
			})
		})
	}
	sent = r.skipBytes(max(sent, 0))
	if len(r.Content) == 0 {
		return int64(sent), nil
	}
	written, err := output.Write(r.Content)
	return int64(sent + r.skipBytes(written)), err
}
