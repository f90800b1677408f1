package read

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"
)

// minCorkedBytes is the size of net/http's buffer. A longer response takes two
// writes, or one for each TLS record.
const minCorkedBytes = 4 << 10

type socketKey struct{}

// AttachConnection is an http.Server.ConnContext that lets a Handler merge the
// writes of one response into full packets.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, ok := connection.(*tls.Conn); ok {
		connection = encrypted.NetConn()
	}
	if socket, ok := connection.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return context.WithValue(ctx, socketKey{}, raw)
		}
	}
	return ctx
}

// setCork sets TCP_CORK to value, except under HTTP/2, where responses share the
// connection. An error means that the connection is closed.
func setCork(request *http.Request, value int) {
	if socket, ok := request.Context().Value(socketKey{}).(syscall.RawConn); ok && request.ProtoMajor == 1 {
		_ = socket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
		})
	}
}
