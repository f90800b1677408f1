package load

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInstanceKeepsOnlyItsOwnIdleConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	prefix := f.addEndpoint(f.log.ServeHTTP).URL
	r, err := newRun(f.options)
	require.NoError(t, err)
	connections := r.newClient(t.Context(), 2).getPool(prefix)
	// countOpened uses concurrency connections at once, and returns how many of them were new.
	countOpened := func(instance, concurrency int) int {
		before := r.connectionCount.Load()
		acquired := make([]*connection, concurrency)
		for i := range acquired {
			acquired[i], err = connections.acquireConnection(instance, time.Now().Add(time.Minute))
			require.NoError(t, err)
		}
		for _, released := range acquired {
			connections.releaseConnection(instance, released)
		}
		return int(r.connectionCount.Load() - before)
	}
	require.Equal(t, 110, countOpened(0, 110))
	require.Equal(t, 1, countOpened(1, 1))
	require.Equal(t, 10, countOpened(0, 110))
}

func TestAbandonedSubmissionClosesItsConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// Only the closing of a connection ends its request, and so lets the run and the server stop.
	f.addEndpoint(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			serveNothing(writer, request)
		}
	})
	f.options.Instances, f.options.AbandonAfter = 3, 100*time.Millisecond
	f.options.RetryTimeout, f.options.AttemptTimeout, f.options.DrainTimeout = time.Hour, time.Hour, time.Hour
	report := f.runLoad()
	require.Positive(t, report.Submissions)
	require.Equal(t, report.Submissions, report.Unanswered)
	require.Equal(t, report.Submissions, report.TransportErrors, "expected one attempt each")
}

func TestRampUpSendsHalfAsMuch(t *testing.T) {
	for steadySeconds, expected := range map[float64]float64{0: 0, 0.5: 2, 2: 4, 3: 5} {
		require.InDelta(t, expected, applyRampUp(steadySeconds, 4), 1e-9)
		require.InDelta(t, steadySeconds, applyRampUp(steadySeconds, 0), 0)
	}
}
