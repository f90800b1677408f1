package peer_test

import (
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/peer/peertest"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func runHandshake(client, server *tls.Config) error {
	clientEnd, serverEnd := net.Pipe()
	serverErrs := make(chan error, 1)
	go func() {
		defer serverEnd.Close()
		serverErrs <- tls.Server(serverEnd, server).Handshake()
	}()
	// An alert would otherwise block on the unbuffered pipe.
	err := errors.Join(clientEnd.SetDeadline(time.Now().Add(time.Minute)), tls.Client(clientEnd, client).Handshake(), clientEnd.Close())
	return errors.Join(err, <-serverErrs)
}

// connectWithClocks connects in both directions between two nodes whose clocks show ownTime and peerTime.
// The certificates are new, and the peer's is the later one.
func connectWithClocks(t *testing.T, ownTime, peerTime time.Time) error {
	cluster := peertest.New(t, 1)
	time.Sleep(time.Second) // The resolution of a certificate's validity.
	return connectNodes(t, cluster.Peers[0].Credentials, cluster.Add("n2").Credentials, ownTime, peerTime)
}

// connectNodes requires credentials for n1 as own, and for n2 as other.
func connectNodes(t *testing.T, own, other *peer.Credentials, ownTime, peerTime time.Time) (err error) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(ownTime))
		otherClient, otherServer := other.ClientTLSConfig(pki.NodeDNSName("n1")), testutil.Must(other.ServerTLSConfig().GetConfigForClient(nil))
		readPeerClock := func() time.Time { return peerTime }
		otherClient.Time, otherServer.Time = readPeerClock, readPeerClock
		err = errors.Join(runHandshake(own.ClientTLSConfig(pki.NodeDNSName("n2")), otherServer), runHandshake(otherClient, own.ServerTLSConfig()))
	})
	return err
}

func TestNodeWithAResetClockAuthenticatesItsPeers(t *testing.T) {
	t.Parallel()
	require.NoError(t, connectWithClocks(t, time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), time.Now()))
}

func TestExpiredCertificatesAreRefused(t *testing.T) {
	t.Parallel()
	lateTime := time.Now().AddDate(4, 0, 0)
	require.ErrorContains(t, connectWithClocks(t, lateTime, lateTime), "expired")
}

// See journal/bug-reset-clock-stops-cluster.md.
func TestNodeWithAClockPastTheCertificatesAuthenticatesItsPeers(t *testing.T) {
	t.Parallel()
	require.NoError(t, connectWithClocks(t, time.Now().AddDate(1, 0, 0), time.Now()))
	err := connectWithClocks(t, time.Now().AddDate(4, 0, 0), time.Now())
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

// See journal/bug-reset-clock-stops-cluster.md.
func TestNodeWithASlowClockAuthenticatesAPeerWithALaterCertificate(t *testing.T) {
	t.Parallel()
	var own, other *peer.Credentials
	var peerTime time.Time
	directory := t.TempDir()
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(time.Now().AddDate(10, 0, 0)))
		authority := testutil.Must(pki.CreateAuthority(filepath.Join(directory, "ca")))
		own = testutil.Must(peer.LoadCredentials(testutil.Must(authority.Issue(filepath.Join(directory, "n1"), "n1"))))
		time.Sleep(300 * 24 * time.Hour)
		other = testutil.Must(peer.LoadCredentials(testutil.Must(authority.Issue(filepath.Join(directory, "n2"), "n2"))))
		peerTime = time.Now()
	})
	require.NoError(t, connectNodes(t, own, other, own.Certificate().NotBefore.Add(-time.Hour), peerTime))
	err := connectNodes(t, own, other, own.Certificate().NotBefore.Add(time.Hour), peerTime)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
