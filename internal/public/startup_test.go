package public

import (
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/refusal"
	"navarretrust.example/tilelog/internal/submit"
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

func TestStartupWaitCountsFromTheHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, firstHeaderTime := NewServer(nil), time.Now()
		// An HTTP/1 handler is called only once the body has begun to arrive.
		time.Sleep(time.Second)
		_, err := server.router.awaitHandlers(heldResponse{httptest.NewRecorder(), firstHeaderTime})
		require.ErrorIs(t, err, errStarting)
		require.Equal(t, maxStartupWait, time.Since(firstHeaderTime))

		secondHeaderTime := time.Now()
		time.AfterFunc(time.Second, func() { server.SetHandlers(Handlers{}) })
		response, err := server.router.awaitHandlers(httptest.NewRecorder())
		require.NoError(t, err)
		require.Equal(t, time.Second, time.Since(secondHeaderTime))
		require.Equal(t, secondHeaderTime, response.(submit.HeaderTimer).GetHeaderTime())
	})
}
