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
var deterministicEdits = []string{"(10s)", "(1h)", "(2s)", "(1h)", "(250ms)", "(1h)", "expire 10s", "expire 1h", "600ms", "1m", "\nglobal\n", "\nglobal\n    nbthread 1\n"}

func TestHAProxyLimitsPendingSubmissions(t *testing.T) {
	const requestCount = 40
	for name, test := range map[string]struct {
		edits                                     []string
		refusalCount, receiptCount, expectedCount int
	}{
		"in a burst after a pause": {[]string{"gt 500", "gt 0"}, 0, 0, requestCount},
		"in an outage":             {[]string{"gt 500", "gt 0"}, 1, 0, smallFlowCount},
		"after an outage":          {[]string{"gt 500", "gt 0"}, 1, 14, 28},
		"in a takeover":            {[]string{"gt 500", "gt 0", "(250ms)", "(1ms)"}, 1, 31, 30},
		"at the total limit":       {[]string{"gt 3000", "gt 0"}, 0, 30, smallFlowCount},
	} {
		t.Run(name, func(t *testing.T) {
			var forwardedCount, decidedCount atomic.Int32
			allDecided := make(chan struct{})
			countDecision := func() {
				if decidedCount.Add(1) == requestCount {
					close(allDecided)
				}
			}
			edits := strings.NewReplacer(slices.Concat(test.edits, deterministicEdits)...)
			url := startEditedHAProxy(t, edits, func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("refuse") {
					response.WriteHeader(http.StatusServiceUnavailable)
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
			for range test.refusalCount {
				require.Empty(t, fetchText(t, http.MethodPost, url+"?refuse", "{}"))
			}
			for range test.receiptCount {
				require.Empty(t, fetchText(t, http.MethodPost, url, "{}"))
			}
			parallel.Map(requestCount, make([]struct{}, requestCount), func(int, struct{}) string {
				defer countDecision()
				return fetchText(t, http.MethodPost, url+"?hold", "{}")
			})
			require.EqualValues(t, test.expectedCount, forwardedCount.Load())
		})
	}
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
