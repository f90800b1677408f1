package deploy

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/public"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// startWeightedNode runs the public server without handlers, which is enough for an agent check.
func startWeightedNode(t *testing.T, name string, weight int, tlsConfig *tls.Config) *harness.Node {
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := public.NewServer(refusal.NewWriter(prometheus.NewRegistry()))
	server.TLSConfig = tlsConfig
	server.SetHandlers(public.Handlers{Health: public.HealthOptions{GetWeight: func() int { return weight }}})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() {
		listener.Close()
		serving.Wait()
	})
	return &harness.Node{Name: name, URL: "http://" + listener.Addr().String()}
}

func queryHAProxy(ctx context.Context, socketPath, command string) (string, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if _, err := fmt.Fprintln(connection, command); err != nil {
		return "", err
	}
	response, err := io.ReadAll(connection)
	return strings.TrimSpace(string(response)), err
}

func TestHAProxyFollowsWeights(t *testing.T) {
	for _, isTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("public_tls ", isTLS), func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			socketPath, certificateFile := filepath.Join(directory, "admin"), filepath.Join(directory, "node.pem")
			edits := []string{"\nglobal\n", "\nglobal\n    stats socket " + socketPath + "\n"}
			var tlsConfig *tls.Config
			if isTLS {
				_, err := harness.WriteLoopbackCertificate(certificateFile)
				require.NoError(t, err)
				certificate, err := tls.LoadX509KeyPair(certificateFile, certificateFile)
				require.NoError(t, err)
				tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
				edits = append(edits, "    default-server ", "    default-server ssl ca-file "+certificateFile+" ", "#tls ", "")
			}
			startHAProxyBefore(t, strings.NewReplacer(edits...), startWeightedNode(t, "n1", 1, tlsConfig), startWeightedNode(t, "n2", 73, tlsConfig))
			for server, weight := range map[string]int{"writes/n1": 1, "writes/n2": 73, "writes/n1.unchecked": 1, "reads/n1": 1, "reads/n2": 73} {
				require.NoError(t, harness.WaitUntil(t.Context(), func() error {
					actual, err := queryHAProxy(t.Context(), socketPath, "get weight "+server)
					if expected := fmt.Sprint(weight, " (initial 100)"); err == nil && actual != expected {
						err = fmt.Errorf("server %s has weight %q, expected %q", server, actual, expected)
					}
					return err
				}))
			}
		})
	}
}

// A node of an earlier release answers the agent check as a malformed HTTP request.
func TestHAProxyKeepsWeightOfNodeWithoutAgent(t *testing.T) {
	t.Parallel()
	socketPath := filepath.Join(t.TempDir(), "admin")
	url := startEditedHAProxy(t, strings.NewReplacer("\nglobal\n", "\nglobal\n    stats socket "+socketPath+"\n"), func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "served")
	})
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		statistics, err := queryHAProxy(t.Context(), socketPath, "show stat writes 4 1 typed")
		if err == nil && !strings.Contains(statistics, ".agent_duration.") {
			err = fmt.Errorf("no agent check has finished: %s", statistics)
		}
		return err
	}))
	weight, err := queryHAProxy(t.Context(), socketPath, "get weight writes/n0")
	require.NoError(t, err)
	require.Equal(t, "100 (initial 100)", weight)
	require.Equal(t, "served", fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"))
}
