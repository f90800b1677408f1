package deploy

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/parallel"
)

// smallFlowCount pending requests of a flow are always forwarded.
const smallFlowCount = 16

// deterministicEdits make the counts independent of the machine's speed and of concurrent threads.
var deterministicEdits = []string{"(10s)", "(1h)", "(4s)", "(1h)", "(500ms)", "(1h)", "expire 10s", "expire 1h", "900ms", "1m", "\nglobal\n", "\nglobal\n    nbthread 1\n"}

const burstSize = 40

// countForwardedRequests returns how many of burstSize simultaneous submissions reach the node after sendEarlierRequests.
func countForwardedRequests(t *testing.T, configEdits []string, sendEarlierRequests func(url string)) int {
	var forwardedCount, decidedCount atomic.Int32
	allDecided := make(chan struct{})
	countDecision := func() {
		if decidedCount.Add(1) == burstSize {
			close(allDecided)
		}
	}
	edits := strings.NewReplacer(slices.Concat(configEdits, deterministicEdits)...)
	url := startEditedHAProxy(t, edits, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("refuse") {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		if request.URL.Query().Has("reject") {
			response.WriteHeader(http.StatusBadRequest)
		}
		if request.URL.Query().Has("silent") {
			<-t.Context().Done()
		}
		if request.URL.Query().Has("hold") {
			forwardedCount.Add(1)
			countDecision()
			select {
			case <-allDecided:
			case <-t.Context().Done():
			}
		}
	}) + "/shard/ct/v1/add-chain"
	sendEarlierRequests(url)
	parallel.Map(burstSize, make([]struct{}, burstSize), func(int, struct{}) string {
		defer countDecision()
		return fetchText(t, http.MethodPost, url+"?hold", "{}")
	})
	return int(forwardedCount.Load())
}

func TestHAProxyLimitsPendingSubmissions(t *testing.T) {
	for name, test := range map[string]struct {
		edits                                     []string
		refusalCount, receiptCount, expectedCount int
	}{
		"in a burst after a pause": {[]string{"gt 500", "gt 0"}, 0, 0, burstSize},
		"in an outage":             {[]string{"gt 500", "gt 0"}, 1, 0, smallFlowCount},
		"after an outage":          {[]string{"gt 500", "gt 0"}, 1, 14, 28},
		"in a takeover":            {[]string{"gt 500", "gt 0", "(500ms)", "(1ms)"}, 1, 31, 30},
		"at the total limit":       {[]string{"gt 43000", "gt 0"}, 0, 30, smallFlowCount},
	} {
		t.Run(name, func(t *testing.T) {
			forwardedCount := countForwardedRequests(t, test.edits, func(url string) {
				for range test.refusalCount {
					require.Empty(t, fetchText(t, http.MethodPost, url+"?refuse", "{}"))
				}
				for range test.receiptCount {
					require.Empty(t, fetchText(t, http.MethodPost, url, "{}"))
				}
			})
			require.Equal(t, test.expectedCount, forwardedCount)
		})
	}
}

func TestHAProxyShedsLoadAfterResponseTimeout(t *testing.T) {
	const rule = "    # A frozen node is out"
	for name, backlogLimit := range map[string]string{"with retries": "(txn.backlog_limit) gt 2000", "without retries in a backlog": "(txn.backlog_limit) gt 0"} {
		t.Run(name, func(t *testing.T) {
			edits := []string{"gt 500", "gt 0", "is_large_flow has_backlog", "has_backlog", "(txn.backlog_limit) gt 0", backlogLimit, "1900ms", "1m", rule, "    http-request set-timeout server 50ms if { query -m str silent }\n" + rule}
			require.Equal(t, smallFlowCount, countForwardedRequests(t, edits, func(url string) {
				require.Equal(t, "unavailable: no node answered in time\n", fetchText(t, http.MethodPost, url+"?silent", "{}"))
			}))
		})
	}
}

func TestHAProxyShedsLoadAfterConnectTimeout(t *testing.T) {
	const option = "    option allbackups\n"
	edits := []string{
		"gt 500", "gt 0", "timeout connect 900ms", "timeout connect 1s", "retries 1", "retries 0",
		option, option + "    server unreachable " + listenWithFullBacklog(t) + " weight 0\n    use-server unreachable if { query -m str unreachable }\n",
	}
	forwardedCount := countForwardedRequests(t, edits, func(url string) {
		responses := parallel.Map(burstSize, make([]struct{}, smallFlowCount+1), func(int, struct{}) string {
			return fetchText(t, http.MethodPost, url+"?unreachable", "{}")
		})
		require.Equal(t, slices.Repeat([]string{"unavailable: no node is reachable\n"}, len(responses)), responses)
	})
	require.Equal(t, smallFlowCount, forwardedCount)
}

func TestHAProxyForwardsABurstAfterRejectedChains(t *testing.T) {
	require.Equal(t, burstSize, countForwardedRequests(t, []string{"gt 500", "gt 0"}, func(url string) {
		for range 2 * smallFlowCount {
			require.Empty(t, fetchText(t, http.MethodPost, url+"?reject", "{}"))
		}
	}))
}

func TestHAProxyLeavesPrioritiesToTheNodes(t *testing.T) {
	url := startEditedHAProxy(t, strings.NewReplacer(deterministicEdits...), func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("refuse") {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(response, "node")
	}) + "/shard/ct/v1/add-chain"
	for range 20 {
		for _, query := range []string{"?refuse", "?refuse", "?refuse", ""} {
			require.Equal(t, "node", fetchText(t, http.MethodPost, url+query, "{}"))
		}
	}
}
