package deploy

import (
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestHAProxyWaitsForTheRestOfALargeSubmission(t *testing.T) {
	t.Parallel()
	t.Run("a large body", func(t *testing.T) { requirePausedUpload(t, 0, 20_000) })
	t.Run("a large header", func(t *testing.T) { requirePausedUpload(t, 3000, 14_000) })
}

// requirePausedUpload pauses before the last 100 bytes, once HAProxy has forwarded the request.
func requirePausedUpload(t *testing.T, headerBytes, bodyBytes int) {
	firstPartBytes := bodyBytes - 100
	isForwarded := make(chan struct{}, 1)
	url := startEditedHAProxy(t, strings.NewReplacer("timeout server 900ms", "timeout server 50ms", "1900ms", "1m", "timeout connect 900ms", "timeout connect 1m"),
		func(_ http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				isForwarded <- struct{}{}
				_, _ = io.Copy(io.Discard, request.Body)
			}
		})
	reader, writer := io.Pipe()
	go func() {
		defer writer.Close()
		_, _ = writer.Write(make([]byte, firstPartBytes))
		select {
		case <-isForwarded:
		case <-t.Context().Done():
		}
		time.Sleep(500 * time.Millisecond)
		_, _ = writer.Write(make([]byte, bodyBytes-firstPartBytes))
	}()
	request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/shard/ct/v1/add-chain", reader))
	request.ContentLength = int64(bodyBytes)
	request.Header.Set("User-Agent", strings.Repeat("x", headerBytes))
	response, err := (&http.Client{Timeout: harness.RecoveryTimeout}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

// The test reads the timeout, since a measured duration would depend on the machine.
func TestHAProxyRetriesAReadBeforeItsDocumentedLimit(t *testing.T) {
	const maxQueueDelay, maxReadDuration = 6 * time.Second, 7500 * time.Millisecond
	setting := regexp.MustCompile(`(?s)\ndefaults\n.*?\n    timeout server (\S+)`).FindStringSubmatch(harness.FormatHAProxyConfig("fd@3", nil))
	timeout := testutil.Must(time.ParseDuration(setting[1]))
	require.Greater(t, timeout, maxQueueDelay)
	require.Less(t, timeout, maxReadDuration)
}

// The limit of an address does not depend on the connections of others, such as monitors.
func TestHAProxyAcceptsABurstBesideOtherAddresses(t *testing.T) {
	t.Parallel()
	url := startEditedHAProxy(t, strings.NewReplacer("(6s)", "(1h)", "expire 10s", "expire 1h", "    use_backend writes", "    http-request return status 200\n    use_backend writes"))
	for index, connectionCount := range []int{3000, 2500} {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, byte(3 + index)}}}
		client := http.Client{Timeout: harness.RecoveryTimeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
		for range connectionCount {
			response, err := client.Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)))
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
	}
}
