package staticlog_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/client/staticlog"
)

func TestSourceRepeatsNoRequestThatTheServerForbids(t *testing.T) {
	for statusCode, expected := range map[int]string{http.StatusUnauthorized: "status 401", http.StatusTooManyRequests: "only after 1h"} {
		var requestCount atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			response.Header().Set("Retry-After", "3600")
			response.WriteHeader(statusCode)
		}))
		defer server.Close()
		source, err := staticlog.Open(server.URL)
		require.NoError(t, err)
		_, err = source(t.Context(), "checkpoint")
		require.ErrorContains(t, err, expected)
		require.EqualValues(t, 1, requestCount.Load())
	}
}
