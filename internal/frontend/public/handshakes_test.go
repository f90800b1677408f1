package public

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestNewestHandshakeIsAdmittedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue handshakeQueue
		var admitted []int
		abandoned, cancel := context.WithCancel(t.Context())
		for index, ctx := range []context.Context{t.Context(), abandoned, t.Context()} {
			go func() {
				if queue.acquireSlot(ctx) == nil {
					admitted = append(admitted, index)
					queue.releaseSlot()
				}
			}()
			synctest.Wait()
		}
		cancel()
		synctest.Wait()
		queue.releaseSlot()
		synctest.Wait()
		require.Equal(t, []int{2, 0}, admitted)
		require.Equal(t, 1, queue.freeSlots)
	})
}

// writeOnlyConnection abandons a handshake once the server's answer begins, and stays open.
type writeOnlyConnection struct{ net.Conn }

func (c writeOnlyConnection) Read(buffer []byte) (int, error) {
	if _, err := c.Conn.Read(buffer); err != nil {
		return 0, err
	}
	return 0, context.Canceled
}

func TestStalledAndFailedHandshakesHoldNoSlot(t *testing.T) {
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
