package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/scenario"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestHAProxyHidesNodeFailures(t *testing.T) {
	requireProgram(t, "haproxy")
	t.Parallel()
	cluster := startCluster(t, 1)
	url, err := cluster.StartHAProxy(t.Context(), true)
	require.NoError(t, err)

	report, err := scenario.Run(t.Context(), cluster, scenario.Options{
		Rounds: planSequencerFaults(scenario.Kill, scenario.Pause, scenario.Partition),
		Load:   harness.NewLoadOptions(submissionRate), MaxWriteGap: harness.RecoveryTimeout, Progress: t.Output(),
	})
	require.NoError(t, err)
	t.Log(report)
	require.Zero(t, report.Load.FinalErrors)

	submitChain := func() harness.Response {
		chain, err := cluster.IssueChain(0)
		require.NoError(t, err)
		response, err := cluster.SendRequest(t.Context(), http.MethodPost, url+"/"+cluster.Target.Logs[0].Name+"/"+harness.AddChainPath, harness.EncodeChain(chain))
		require.NoError(t, err)
		return response
	}
	requireRefusal := func(expectedBody string) {
		response := submitChain()
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, "1", response.Header.Get("Retry-After"))
		require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, expectedBody, string(response.Body))
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Pause())
	}
	requireRefusal("unavailable: no node answered in time\n")
	require.NoError(t, harness.KillNodes(cluster.Nodes...))
	requireRefusal("unavailable: no node is reachable\n")
}

// startBalancers runs the setup of docs/deployment.md: two balancers, with TLS on both sides.
func startBalancers(t *testing.T) *harness.Cluster {
	requireProgram(t, "haproxy")
	cluster := startCluster(t, 1)
	require.NoError(t, cluster.EnablePublicTLS(t.Context()))
	for range 2 {
		_, err := cluster.StartHAProxy(t.Context(), true)
		require.NoError(t, err)
	}
	return cluster
}

// It is serial, because it limits the write gap.
func TestLossOfMachineWithBalancerAndSequencerIsNoOutage(t *testing.T) {
	cluster := startBalancers(t)
	traffic, err := cluster.StartLoad(t.Context(), harness.NewLoadOptions(submissionRate))
	require.NoError(t, err)
	time.Sleep(time.Second)
	sequencer := findSequencer(t, cluster.Nodes)
	require.NoError(t, errors.Join(sequencer.Process().Pause(), harness.KillNodes(cluster.Balancers[1])))
	time.Sleep(3 * time.Second)
	report, err := traffic.Stop()
	require.NoError(t, err)
	require.Equal(t, report.Submissions, report.Receipts)
	require.NoError(t, sequencer.Process().Resume())
	result, err := cluster.VerifyHistory(t.Context(), scenario.MaxFailoverGap)
	require.NoError(t, err)
	t.Log(result)

	survivor := cluster.Balancers[0]
	requestLog, err := os.ReadFile(survivor.LogFile)
	require.NoError(t, err)
	require.Regexp(t, `127\.0\.0\.1:\d+ .* writes/n\d \S+ 200 .*"POST \S+/ct/v1/add-pre-chain`, string(requestLog))
	process, err := procfs.NewProc(survivor.Process().PID())
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.NotContains(t, status.UIDs, uint64(0))
}

// The balancer has no connection for these requests, so their handshakes wait for the stall's end.
// It is serial, because each receipt must arrive within two attempts of 900 ms.
func TestHAProxyKeepsHandshakesThroughStall(t *testing.T) {
	cluster := startBalancers(t)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Pause())
	}
	var requests errgroup.Group
	for range 12 {
		chain, err := cluster.IssueChain(0)
		require.NoError(t, err)
		requests.Go(func() error {
			url := cluster.Target.Logs[0].Endpoints[0].SubmissionPrefix + harness.AddChainPath
			response, err := cluster.SendRequest(t.Context(), http.MethodPost, url, harness.EncodeChain(chain))
			if err == nil && response.StatusCode != http.StatusOK {
				err = fmt.Errorf("expected a receipt, got %v", response)
			}
			return err
		})
	}
	time.Sleep(750 * time.Millisecond)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Process().Resume())
	}
	require.NoError(t, requests.Wait())
}

func planSequencerFaults(kinds ...scenario.Kind) []scenario.Round {
	return scenario.PlanFailovers(1, time.Duration(len(kinds))*3*time.Second, kinds...)
}

// startHAProxy runs the shipped configuration in front of handlers and returns its URL.
func startHAProxy(t *testing.T, handlers ...http.HandlerFunc) string {
	return startEditedHAProxy(t, strings.NewReplacer(), handlers...)
}

func startEditedHAProxy(t *testing.T, edits *strings.Replacer, handlers ...http.HandlerFunc) string {
	var nodes []*harness.Node
	for index, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		nodes = append(nodes, &harness.Node{Name: fmt.Sprint("n", index), URL: server.URL})
	}
	return startHAProxyBefore(t, edits, nodes...)
}

func startHAProxyBefore(t *testing.T, edits *strings.Replacer, nodes ...*harness.Node) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IP{127, 0, 0, 1}})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(t, err)
	defer socket.Close()
	configFile := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configFile, []byte(edits.Replace(harness.FormatHAProxyConfig("fd@3", nodes))), 0o600))
	command := exec.CommandContext(t.Context(), requireProgram(t, "haproxy"), "-db", "-dW", "-f", configFile)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return "http://" + listener.Addr().String()
}

func fetchText(t *testing.T, method, url, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, 2}}}
	client := http.Client{Timeout: harness.RecoveryTimeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestHAProxyForwardsClientAddress(t *testing.T) {
	clients := admission.Identifier{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
	url := startHAProxy(t, func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, netip.Addr(clients.IdentifyClient(request)))
	})
	require.Equal(t, "127.0.0.2", fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-chain", "{}"))
	require.Equal(t, "127.0.0.2", fetchText(t, http.MethodGet, url+"/shard/checkpoint", ""))
}

func TestHAProxyRetriesSubmissionOnAnotherNode(t *testing.T) {
	for name, fail := range map[string]func(*http.Request){
		"frozen":  func(request *http.Request) { <-request.Context().Done() },
		"crashed": func(*http.Request) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			var attemptCount atomic.Int32
			addresses := make(chan net.Addr, 2)
			serve := func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodPost {
					return
				}
				body, _ := io.ReadAll(request.Body)
				addresses <- request.Context().Value(http.LocalAddrContextKey).(net.Addr)
				if attemptCount.Add(1) == 1 {
					fail(request)
				}
				_, _ = response.Write(body)
			}
			url := startHAProxy(t, serve, serve, serve)
			body := strings.Repeat("x", 12000)
			require.Equal(t, body, fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-pre-chain", body))
			require.NotEqual(t, <-addresses, <-addresses)
		})
	}
}

// The test reads the settings, since a measured duration would depend on the machine.
func TestHAProxyAttemptsOutlastASlowCommitAndEndWithinTwoSeconds(t *testing.T) {
	const slowCommitDuration = 750 * time.Millisecond
	settings := regexp.MustCompile(`(?s)\nbackend writes\n.*?timeout server (\S+)\n +retries (\d+)`).FindStringSubmatch(harness.FormatHAProxyConfig("fd@3", nil))
	timeout, retryCount := testutil.Must(time.ParseDuration(settings[1])), testutil.Must(strconv.Atoi(settings[2]))
	require.Greater(t, timeout, slowCommitDuration)
	require.Less(t, time.Duration(1+retryCount)*timeout, 2*time.Second)
}

func TestHAProxyMakesOneLongAttemptDuringBacklog(t *testing.T) {
	var attemptCount atomic.Int32
	serve := func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			attemptCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		}
	}
	url := startEditedHAProxy(t, strings.NewReplacer("sc0_conn_cur gt 16", "sc0_conn_cur gt 0"), serve, serve, serve)
	start := time.Now()
	require.Equal(t, "unavailable: no node answered in time\n", fetchText(t, http.MethodPost, url+"/shard/ct/v1/add-pre-chain", "{}"))
	require.Greater(t, time.Since(start), 1750*time.Millisecond, "a node holds a request for up to 1.75 s")
	require.EqualValues(t, 1, attemptCount.Load())
}

func TestHAProxyChecksWritesAndReadsSeparately(t *testing.T) {
	newHandler := func(name, failingPath string) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == failingPath {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(response, name)
		}
	}
	url := startHAProxy(t, newHandler("W", "/health/read"), newHandler("R", "/health"))
	require.NoError(t, harness.WaitUntil(t.Context(), func() error {
		var names strings.Builder
		for _, path := range []string{"ct/v1/add-chain", "ct/v1/add-pre-chain", "ct/v1/get-roots", "checkpoint", "tile/0/000", "ct/v1/get-sth"} {
			for range 2 {
				names.WriteString(fetchText(t, http.MethodGet, url+"/shard/"+path, ""))
			}
		}
		if expected := "WWWWWWRRRRRR"; names.String() != expected {
			return fmt.Errorf("nodes %s answered, expected %s", names.String(), expected)
		}
		return nil
	}))
}
