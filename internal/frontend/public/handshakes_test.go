package public

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestStallLeavesFewConnectionsAndAcceptSkipsAbandonedOnes(t *testing.T) {
	tcp := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}}))
	defer tcp.Close()
	paced := testutil.Must(paceHandshakes(tcp))
	var newest net.Conn
	for count := 0; ; count++ {
		connection, err := (&net.Dialer{Timeout: 500 * time.Millisecond}).DialContext(t.Context(), "tcp", tcp.Addr().String())
		if err != nil && count >= acceptQueueLength {
			break
		}
		require.NoError(t, err)
		require.LessOrEqual(t, count, acceptQueueLength)
		if newest != nil {
			require.NoError(t, newest.Close())
		}
		newest = connection
	}
	defer newest.Close()
	accepted := testutil.Must(paced.Accept())
	defer accepted.Close()
	require.Equal(t, newest.LocalAddr().String(), accepted.RemoteAddr().String())
}

// writeOnlyConnection abandons a handshake once the server's answer begins, and stays open.
type writeOnlyConnection struct{ net.Conn }

func (c writeOnlyConnection) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Read(buffer); err != nil {
		return 0, err
	}
	return 0, context.Canceled
}

func TestStalledAndFailedHandshakesBlockNoOtherClient(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP1, nil)
	for range runtime.GOMAXPROCS(0) + 1 {
		for _, protocol := range []string{tlsHTTP1, "unsupported"} {
			connection := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))
			defer connection.Close()
			client := tls.Client(writeOnlyConnection{connection}, &tls.Config{ServerName: "127.0.0.1", NextProtos: []string{protocol}})
			require.ErrorIs(t, client.HandshakeContext(t.Context()), context.Canceled)
		}
	}
	f.expectSuccess("GET", "/2027h1/checkpoint", "")
}
