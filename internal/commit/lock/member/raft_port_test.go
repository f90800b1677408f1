package member

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"google.golang.org/grpc/test/bufconn"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
)

// The recipient reads nothing. It is removed during the blocked write, or during the close after that write's timeout.
func TestRemovalAbortsBlockedStream(t *testing.T) {
	node := peertest.New(t, 1).Peers[0]
	for _, removalDelay := range []time.Duration{time.Second, rafthttp.ConnWriteTimeout + time.Second} {
		realTime := time.Now()
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(realTime)) // The certificates are not valid earlier.
			removalTime, endTimes := time.Now().Add(removalDelay), make(chan time.Time)
			server := newRaftServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				_, _ = response.Write(make([]byte, 1<<20))
				endTimes <- time.Now()
			}), func(uint64) bool { return time.Now().After(removalTime) }, slog.Default())
			server.WriteTimeout = rafthttp.ConnWriteTimeout
			listener := bufconn.Listen(16 << 10)
			go func() { _ = server.Serve(tls.NewListener(listener, node.Credentials.ServerTLSConfig())) }()
			defer time.Sleep(time.Minute)
			defer server.Close()

			connection, err := listener.Dial()
			require.NoError(t, err)
			defer connection.Close()
			client := tls.Client(connection, node.Credentials.ClientTLSConfig(pki.NodeDNSName(node.Name)))
			_, err = fmt.Fprintf(client, "GET %s/message/1 HTTP/1.1\r\nHost: lock\r\n\r\n", rafthttp.RaftStreamPrefix)
			require.NoError(t, err)
			require.WithinRange(t, <-endTimes, removalTime, removalTime.Add(2*stepInterval))
		})
	}
}
