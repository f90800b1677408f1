package member

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A member that cannot open a Raft connection never votes, so its node is not ready. See journal/bug-reset-clock-stops-cluster.md.
func TestMemberWithAResetClockAuthenticatesTheRaftPortOfItsPeer(t *testing.T) {
	t.Parallel()
	node, currentTime := peertest.New(t, 1).Peers[0], time.Now()
	files := New(Options{TLS: node.Credentials.Files, Server: grpc.NewServer(), Logger: slog.New(slog.DiscardHandler)}).newConfig().PeerTLSInfo
	connectWithClock := func(ownTime time.Time) (err error) {
		client, server := testutil.Must(files.ClientConfig()), testutil.Must(files.ServerConfig())
		server.Time = func() time.Time { return currentTime }
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(ownTime))
			clientEnd, serverEnd := net.Pipe()
			serverErrs := make(chan error, 1)
			go func() {
				defer serverEnd.Close()
				serverErrs <- tls.Server(serverEnd, server).Handshake()
			}()
			// An alert would otherwise block on the unbuffered pipe.
			err = errors.Join(clientEnd.SetDeadline(time.Now().Add(time.Minute)), tls.Client(clientEnd, client).Handshake(), clientEnd.Close(), <-serverErrs)
		})
		return err
	}
	require.NoError(t, connectWithClock(currentTime))
	err := connectWithClock(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))
	if err != nil {
		require.ErrorContains(t, err, "not yet valid")
	}
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
