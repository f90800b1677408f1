package public

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Anyone can ask for a challenge's certificate, which the node then awaits from other nodes.
func TestHandshakeThatWaitsForAnACMEChallengeDelaysNoOther(t *testing.T) {
	const challengeCount = 64
	challenges := make(chan struct{}, challengeCount)
	f := newHandshakeFixtureWithHook(t, func(hello *tls.ClientHelloInfo) {
		if len(hello.SupportedProtos) > 0 {
			challenges <- struct{}{}
			<-t.Context().Done()
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range challengeCount {
		connection := testutil.Must(new(net.Dialer).DialContext(ctx, "tcp", f.address))
		defer connection.Close()
		go func() {
			_ = tls.Client(connection, &tls.Config{ServerName: "log.example", NextProtos: []string{acme.ALPNProto}}).HandshakeContext(ctx) // It never succeeds.
		}()
	}
	f.waitForWaiters(challengeCount)
	f.grantSteps(challengeCount)
	f.waitUntil("all challenges wait at once", func() bool { return len(challenges) == challengeCount })
	_, result := f.startHandshake(1)
	f.waitForWaiters(1)
	f.grantSteps(1)
	require.NoError(t, <-result)
}
