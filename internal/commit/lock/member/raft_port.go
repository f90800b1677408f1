package member

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"navarretrust.example/tilelog/internal/base/descriptors"
)

// listenOnRaftPort is rafthttp.NewListener, except that it leaves the handshakes to net/http.
// etcd's TLS listener never accepts again after one failed call, such as for a lack of descriptors.
func listenOnRaftPort(address string, files transport.TLSInfo) (net.Listener, error) {
	configuration, err := files.ServerConfig()
	if err != nil {
		return nil, err
	}
	listener, err := transport.NewTimeoutListener(address, "http", nil, rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(listener, configuration), nil
}

// serveRaftPort serves etcd's peer protocol on listener until the result is closed.
func serveRaftPort(listener net.Listener, etcd *etcdserver.EtcdServer, logger *slog.Logger) *http.Server {
	server := newRaftServer(etcdhttp.NewPeerHandler(etcd.Logger(), etcd), etcd.IsIDRemoved, logger)
	go func() { _ = server.Serve(listener) }() // It returns only after Close.
	return server
}

// newRaftServer returns a server for TLS connections.
//
// When etcd removes a member, it sends no Raft message to any other until its write to that
// member has ended. On a silent member's full socket that takes up to 5 s, so such a write is aborted.
func newRaftServer(handler http.Handler, isRemoved func(memberID uint64) bool, logger *slog.Logger) *http.Server {
	type connectionKey struct{}
	handshakes := descriptors.NewConnectionLimit()
	return &http.Server{
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateNew {
				handshakes.Add(connection)
			} else {
				handshakes.Remove(connection)
			}
		},
		ReadHeaderTimeout: rafthttp.ConnReadTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			// After a write's timeout, net/http blocks in the TLS connection's Close, which a second Close does not interrupt.
			return context.WithValue(ctx, connectionKey{}, connection.(*tls.Conn).NetConn())
		},
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if recipient, err := types.IDFromString(path.Base(request.URL.Path)); err == nil && strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix) {
				response = streamWriter{response, func() {
					if isRemoved(uint64(recipient)) {
						_ = request.Context().Value(connectionKey{}).(net.Conn).Close() // The write reports the error.
					}
				}}
			}
			handler.ServeHTTP(response, request)
		}),
	}
}

// streamWriter calls handleBlockedWrite once per stepInterval while a write is blocked.
type streamWriter struct {
	http.ResponseWriter
	handleBlockedWrite func()
}

func (w streamWriter) Write(data []byte) (int, error) {
	defer w.watchWrite()()
	return w.ResponseWriter.Write(data)
}

func (w streamWriter) Flush() {
	defer w.watchWrite()()
	w.ResponseWriter.(http.Flusher).Flush()
}

func (w streamWriter) watchWrite() (stop func()) {
	var isDone atomic.Bool
	timer := time.AfterFunc(stepInterval, func() {
		for ; !isDone.Load(); time.Sleep(stepInterval) {
			w.handleBlockedWrite()
		}
	})
	return func() {
		isDone.Store(true)
		timer.Stop()
	}
}
