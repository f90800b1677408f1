package public

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSYNFilterDropsAShareOfOnePeersAttempts(t *testing.T) {
	for _, c := range []struct{ listenAddress, source, peer, otherPeer string }{
		{"127.0.0.1:0", "127.0.0.1", "127.0.0.1", "127.0.0.2"},
		{":0", "127.0.0.1", "127.0.0.1", "::"},
		{":0", "::1", "::", "0:0:0:100::"},
		{"[::1]:0", "::1", "::", "0.0.0.0"},
	} {
		t.Run(c.listenAddress+" from "+c.source, func(t *testing.T) {
			t.Parallel()
			source := netip.MustParseAddr(c.source)
			if source.Is6() && !nettest.SupportsIPv6() {
				t.Skip("the host has no IPv6 loopback address")
			}
			var config net.ListenConfig
			config.SetMultipathTCP(false)
			tcp := testutil.Must(config.Listen(t.Context(), "tcp", c.listenAddress)).(*net.TCPListener)
			defer tcp.Close()
			target := netip.AddrPortFrom(source, tcp.Addr().(*net.TCPAddr).AddrPort().Port())
			peer, otherPeer := admission.Client(netip.MustParseAddr(c.peer)), admission.Client(netip.MustParseAddr(c.otherPeer))
			filter, shares := synFilter{listener: tcp}, passShares{otherPeer: 0}
			for i := range maxThrottledPeers - 2 {
				shares[admission.Client(netip.AddrFrom16([16]byte{0xfd, byte(i)}))] = 0
			}

			require.NoError(t, filter.installShares(shares))
			require.Equal(t, attemptCount, countConnections(t, target))
			shares[peer] = 0.25
			require.NoError(t, filter.installShares(shares))
			require.InDelta(t, attemptCount/4, countConnections(t, target), 40, "six standard deviations")
			shares[peer] = 0
			require.NoError(t, filter.installShares(shares))
			require.Zero(t, countConnections(t, target))
			_, err := net.Listen("tcp", tcp.Addr().String())
			require.ErrorIs(t, err, unix.EADDRINUSE)

			require.NoError(t, filter.installShares(nil))
			require.Equal(t, attemptCount, countConnections(t, target))
		})
	}
}

const attemptCount = 200

// countConnections makes attemptCount attempts, and counts those whose first SYN passes.
func countConnections(t *testing.T, target netip.AddrPort) int {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return controlSocket(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 500)
		})
	}}
	var attempts sync.WaitGroup
	var count atomic.Int64
	for range attemptCount {
		attempts.Go(func() {
			if connection, err := dialer.DialContext(t.Context(), "tcp", target.String()); err == nil {
				defer connection.Close()
				testutil.Must(0, controlSocket(testutil.Must(connection.(*net.TCPConn).SyscallConn()), func(descriptor int) error {
					info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
					if err == nil && info.Total_retrans == 0 {
						count.Add(1)
					}
					return err
				}))
			}
		})
	}
	attempts.Wait()
	return int(count.Load())
}
