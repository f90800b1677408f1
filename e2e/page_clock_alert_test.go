package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// replaceWithLateClock kills node, and answers at its peer port as it would with a clock past the certificates' expiry.
func (cluster fixture) replaceWithLateClock(node *harness.Node) {
	configuration := testutil.Must(config.Load(node.GetConfigFile()))
	credentials := testutil.Must(peer.LoadCredentials(configuration.ClusterTLS))
	server := &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		late := testutil.Must(credentials.ServerTLSConfig().GetConfigForClient(hello))
		late.NextProtos, late.Time = hello.SupportedProtos, func() time.Time { return time.Now().AddDate(100, 0, 0) }
		return late, nil
	}}
	cluster.killNodes(node)
	listener := testutil.Must(new(net.ListenConfig).Listen(cluster.t.Context(), "tcp", configuration.Listen.Peer))
	cluster.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_ = tls.Server(connection, server).Handshake() // It sends the alert.
				_, _ = io.Copy(io.Discard, connection)         // Unread data would cause a reset, which hides the alert.
			}()
		}
	}()
}

// See journal/bug-status-hides-wrong-clock.md.
func TestStatusPageNamesAClockThatRejectsCertificates(t *testing.T) {
	const cause = "check the node's clock"
	cluster := startIdleCluster(t, harness.Options{})
	observer, late, _ := cluster.findRoles()
	cluster.replaceWithLateClock(late)
	testutil.WaitUntil(t, time.Minute, "`tilelog status` names the clock", func() bool {
		output, _ := cluster.runOperator(time.Minute, "status") // It exits with status 1.
		return strings.Contains(output, cause)
	})
	var overview string
	testutil.WaitUntil(t, time.Minute, "the page names the node", func() bool {
		body, _ := cluster.FetchBody(t.Context(), observer.AdminURL+"/overview.json")
		overview = string(body)
		return strings.Contains(overview, "node "+late.Name+" does not answer")
	})
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, strings.Contains(overview, cause), "the page lacks %q", cause)
	})
}
