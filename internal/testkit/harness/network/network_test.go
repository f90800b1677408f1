package network

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

type connectedPair struct {
	network        *Network
	client, server Host
	near, far      net.Conn // the client's and the server's end
}

// connectPair connects this process, as the client host, to a server through a proxy.
func connectPair(t testing.TB) connectedPair {
	self, err := process.Adopt(os.Getpid())
	require.NoError(t, err)
	pair := connectedPair{network: New(), client: self, server: (*process.Process)(nil)}
	pair.network.AddHost(pair.server)
	pair.network.AddHost(pair.client)
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer backend.Close()
	proxy, err := pair.network.StartProxy(pair.server, "127.0.0.1:0", backend.Addr().String())
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	pair.near, err = net.Dial("tcp", proxy.listener.Addr().String())
	require.NoError(t, err)
	pair.far, err = backend.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = pair.near.Close(), pair.far.Close() })
	return pair
}

func sendByte(t *testing.T, connection net.Conn) {
	_, err := connection.Write([]byte{1})
	require.NoError(t, err)
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestLinksBlockOnlyTheirDirectionUntilHealed(t *testing.T) {
	for name, test := range map[string]struct {
		outbound, inbound                 Link
		requestsBlocked, responsesBlocked bool
	}{
		"client packets":     {outbound: Link{BlockPackets: true}, requestsBlocked: true},
		"server packets":     {inbound: Link{BlockPackets: true}, responsesBlocked: true},
		"client connections": {outbound: Link{BlockConnections: true}, requestsBlocked: true, responsesBlocked: true},
		"server connections": {inbound: Link{BlockConnections: true}},
	} {
		t.Run(name, func(t *testing.T) {
			pair := connectPair(t)
			pair.network.SetLink(pair.client, pair.server, test.outbound)
			pair.network.SetLink(pair.server, pair.client, test.inbound)
			sendByte(t, pair.near)
			sendByte(t, pair.far)
			var pending []net.Conn
			for receiver, blocked := range map[net.Conn]bool{pair.far: test.requestsBlocked, pair.near: test.responsesBlocked} {
				if blocked {
					require.ErrorIs(t, receiveByte(receiver, 200*time.Millisecond), os.ErrDeadlineExceeded)
					pending = append(pending, receiver)
				} else {
					require.NoError(t, receiveByte(receiver, time.Minute))
				}
			}
			pair.network.SetLink(pair.client, pair.server, Link{})
			pair.network.SetLink(pair.server, pair.client, Link{})
			for _, receiver := range pending {
				require.NoError(t, receiveByte(receiver, time.Minute))
			}
		})
	}
}

func TestCloseDoesNotCrossBlockedLink(t *testing.T) {
	pair := connectPair(t)
	pair.network.SetLink(pair.server, pair.client, Link{BlockPackets: true})
	require.NoError(t, pair.far.Close())
	sendByte(t, pair.near)
	require.ErrorIs(t, receiveByte(pair.near, 200*time.Millisecond), os.ErrDeadlineExceeded)
	pair.network.SetLink(pair.server, pair.client, Link{})
	require.ErrorIs(t, receiveByte(pair.near, time.Minute), io.EOF)
}

func TestDelayAddsLatency(t *testing.T) {
	pair := connectPair(t)
	pair.network.SetLink(pair.client, pair.server, Link{Delay: 100 * time.Millisecond})
	start := time.Now()
	sendByte(t, pair.near)
	require.NoError(t, receiveByte(pair.far, time.Minute))
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
}

func BenchmarkSocketLookup(b *testing.B) {
	pair := connectPair(b)
	b.Run("sock_diag", func(b *testing.B) {
		for b.Loop() {
			_, err := findSocketInode(pair.near.LocalAddr().(*net.TCPAddr), pair.near.RemoteAddr().(*net.TCPAddr))
			require.NoError(b, err)
		}
	})
	b.Run("procfs", func(b *testing.B) {
		for b.Loop() {
			_, err := os.ReadFile("/proc/net/tcp")
			require.NoError(b, err)
		}
	})
}
