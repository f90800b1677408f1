package public

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/testkit/testutil"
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
			f.server.EndStartup()
			f.expectSuccess("POST", addPreChainPath, body)
		})
	}
}

func TestStartupWaitCountsFromTheHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, firstHeaderTime := NewServer(nil), time.Now()
		// An HTTP/1 handler is called only once the body has begun to arrive.
		time.Sleep(startupHoldTimeout / 2)
		_, err := server.router.awaitHandlers(firstHeaderTime)
		require.ErrorIs(t, err, errStarting)
		require.Equal(t, startupHoldTimeout, time.Since(firstHeaderTime))

		secondHeaderTime := time.Now()
		time.AfterFunc(startupHoldTimeout/2, func() { server.SetHandlers(Handlers{}) })
		timing, err := server.router.awaitHandlers(secondHeaderTime)
		require.NoError(t, err)
		require.Equal(t, startupHoldTimeout/2, time.Since(secondHeaderTime))
		require.Equal(t, admission.Timing{HeaderTime: secondHeaderTime, Deadline: secondHeaderTime.Add(startupHoldTimeout)}, timing)
	})
}

func TestHoldIsShortUntilStartupEnds(t *testing.T) {
	for _, endStartup := range []func(*Server){(*Server).EndStartup, func(*Server) { time.Sleep(2 * time.Millisecond) }} {
		synctest.Test(t, func(t *testing.T) {
			server := NewServer(nil)
			getHoldTimeout := func() time.Duration {
				return time.Until(testutil.Must(server.router.awaitHandlers(time.Now())).Deadline)
			}
			server.SetHandlers(Handlers{})
			time.Sleep(maxStartupDuration - time.Millisecond)
			require.Equal(t, startupHoldTimeout, getHoldTimeout())
			endStartup(server)
			require.Equal(t, admission.HoldTimeout, getHoldTimeout())
		})
	}
}
