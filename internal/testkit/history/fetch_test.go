package history

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// handlerTransport serves requests without a network, so that a test can use a synthetic clock.
type handlerTransport http.HandlerFunc

func (handler handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	handler(recorder, request)
	return recorder.Result(), nil
}

func newTestFetcher(handler handlerTransport, hosts ...string) *fetcher {
	var endpoints []Endpoint
	for _, host := range hosts {
		endpoints = append(endpoints, Endpoint{Name: host, MonitoringPrefix: "http://" + host})
	}
	return newFetcher(&http.Client{Transport: handler}, endpoints, new(Result))
}

func TestFetcherFollowsRetryConventions(t *testing.T) {
	const serverDate = "Sun, 06 Nov 1994 08:49:30 GMT"
	for name, test := range map[string]struct {
		status        int
		retryAfter    string
		minDelay      time.Duration
		expectedError string
	}{
		"seconds":           {status: 429, retryAfter: "7", minDelay: 7 * time.Second},
		"date":              {status: 503, retryAfter: "Sun, 06 Nov 1994 08:49:37 GMT", minDelay: 7 * time.Second},
		"invalid value":     {status: 503, retryAfter: "soon"},
		"gateway error":     {status: 502},
		"beyond timeout":    {status: 429, retryAfter: "99999999999999999999", expectedError: "status 429 with a Retry-After of"},
		"permanent failure": {status: 403, expectedError: "status 403"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start, requestCount := time.Now(), 0
				_, err := newTestFetcher(func(writer http.ResponseWriter, _ *http.Request) {
					if requestCount++; requestCount == 1 {
						writer.Header().Set("Date", serverDate)
						writer.Header().Set("Retry-After", test.retryAfter)
						writer.WriteHeader(test.status)
					}
				}, "n1").fetchPublished(t.Context(), "checkpoint")
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
					require.Equal(t, 1, requestCount)
					return
				}
				require.NoError(t, err)
				require.WithinRange(t, time.Now(), start.Add(test.minDelay), start.Add(2*test.minDelay))
			})
		})
	}
}

func TestRetryAfterAppliesToOneEndpointAndAllPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusalCount := 0
		downloads := newTestFetcher(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Host == "n1" {
				refusalCount++
				writer.Header().Set("Retry-After", "60")
				writer.WriteHeader(http.StatusTooManyRequests)
			}
		}, "n1", "n2")
		for range 5 {
			start := time.Now()
			_, err := downloads.fetchPublished(t.Context(), "checkpoint")
			require.NoError(t, err)
			require.Zero(t, time.Since(start))
			time.Sleep(2 * endpointBackoff)
		}
		require.Equal(t, 1, refusalCount)
	})
}
