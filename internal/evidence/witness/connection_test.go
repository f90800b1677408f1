package witness

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"navarretrust.example/tilelog/internal/config"
)

// lossyConnection discards its writes once isLost is set.
type lossyConnection struct {
	net.Conn
	isLost atomic.Bool
}

func (c *lossyConnection) Write(content []byte) (int, error) {
	if c.isLost.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestLostHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { assert.Equal(t, 2, request.ProtoMajor) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	_, verifierKey, err := note.GenerateKey(rand.Reader, "witness.example")
	require.NoError(t, err)
	client, err := NewClient(config.Witness{VerifierKey: verifierKey})
	require.NoError(t, err)
	var lastConnection atomic.Pointer[lossyConnection]
	transport := client.httpClient.Transport.(*http.Transport)
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		lastConnection.Store(&lossyConnection{Conn: connection})
		return lastConnection.Load(), err
	}
	isAnswered := func() bool {
		_, _, err := client.sendRequest(t.Context(), http.MethodGet, server.URL, nil)
		return err == nil
	}

	require.True(t, isAnswered())
	lastConnection.Load().isLost.Store(true)
	require.Eventually(t, isAnswered, 40*time.Second, 100*time.Millisecond)
}
