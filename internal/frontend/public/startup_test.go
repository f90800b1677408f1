package public

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

func TestSlowStartupRefusesRetryably(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			f, handlers := newStartingFixture(t, protocol, nil)
			body := newPrecertificateBody()
			f.expectRefusal("POST", addPreChainPath, body, refusal.Unavailable)
			f.server.SetHandlers(handlers)
			f.expectSuccess("POST", addPreChainPath, body)
		})
	}
}

func TestRequestWaitsOnlyForAShortStartup(t *testing.T) {
	const readPath, shortStartup = "/2027h1/log.v3.json", 500 * time.Millisecond
	for name, test := range map[string]struct {
		path                         string
		arrivalTime, startupDuration time.Duration
		expectedStatus               int
		expectedEndTime              time.Duration
	}{
		"short startup":           {readPath, 0, shortStartup, http.StatusOK, shortStartup},
		"health check":            {readHealthPath, 0, shortStartup, http.StatusServiceUnavailable, 0},
		"start of a long startup": {readPath, time.Second, time.Minute, http.StatusServiceUnavailable, admission.HoldTimeout},
		"rest of a long startup":  {readPath, 2 * time.Second, time.Minute, http.StatusServiceUnavailable, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, startTime := NewServer(refusal.NewWriter(prometheus.NewRegistry())), time.Now()
				routes := map[string]http.Handler{readPath: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
				defer time.AfterFunc(test.startupDuration, func() { server.SetHandlers(Handlers{Routes: routes}) }).Stop()
				time.Sleep(test.arrivalTime)
				request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, test.path, nil), httptest.NewRecorder()
				server.router.serveRequest(response, request, server.limiter.addConnection(admission.Client{}, func() {}), admission.Timing{})
				require.Equal(t, test.expectedStatus, response.Code)
				require.Equal(t, test.expectedEndTime, time.Since(startTime))
			})
		})
	}
}
