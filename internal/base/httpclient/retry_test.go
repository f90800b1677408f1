package httpclient

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bug-clients-ignore-http-conventions.md.
func TestRetryAfterHasSecondsOrADate(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"120": 2 * time.Minute, "86400": 24 * time.Hour, "Sat, 01 Jan 2000 00:00:30 GMT": 30 * time.Second, "Fri, 31 Dec 1999 00:00:00 GMT": 0, "": 0, "-1": 0, "soon": 0,
	} {
		require.Equal(t, expected, parseRetryAfter(http.Header{"Retry-After": {value}, "Date": {"Sat, 01 Jan 2000 00:00:00 GMT"}}), value)
	}
	require.Greater(t, parseRetryAfter(http.Header{"Retry-After": {"99999999999999999999"}}), MaxRetryAfter)
}

func TestOnlyTransientStatusesAreRetried(t *testing.T) {
	for code, expected := range map[int]bool{400: true, 401: true, 410: true, 501: true, 408: false, 429: false, 500: false, 502: false, 503: false, 504: false} {
		require.Equal(t, expected, IsPermanent(&StatusError{Code: code}), code)
	}
}

func TestRetryBacksOffAndObeysRetryAfter(t *testing.T) {
	for retryAfter, expectedCounts := range map[time.Duration][2]int{0: {10, 40}, 25 * time.Second: {3, 3}, 2 * time.Minute: {1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			attemptCount := 0
			err := Retry(ctx, func() (bool, error) {
				attemptCount++
				return false, &StatusError{Code: http.StatusServiceUnavailable, RetryAfter: retryAfter}
			})
			require.ErrorContains(t, err, "status 503")
			require.Equal(t, retryAfter == 0, ctx.Err() != nil, "a useless wait")
			require.GreaterOrEqual(t, attemptCount, expectedCounts[0])
			require.LessOrEqual(t, attemptCount, expectedCounts[1])
		})
	}
}
