package public

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// startStorm reports refusals of address until the test ends, and returns once it is throttled.
func startStorm(t *testing.T, f *fixture, address string) {
	require.Positive(t, f.submitCalls.Load()) // This load orders the reports after Serve's setup of the throttle.
	var isThrottled atomic.Bool
	go func() {
		client := &socket{peer: admission.Client(netip.MustParseAddr(address))}
		for wait.Sleep(t.Context(), 10*time.Millisecond) {
			for range 100 {
				isThrottled.Store(f.server.recordResponse(client, admission.ShedAtSaturation))
			}
		}
	}()
	require.Eventually(t, isThrottled.Load, time.Minute, time.Millisecond)
}

func TestSaturatedNodeThrottlesTheRefusedAddress(t *testing.T) {
	for protocol, isThrottled := range map[string]func(*http.Response, time.Duration) bool{
		plainHTTP1: func(response *http.Response, _ time.Duration) bool { return response.Close },
		tlsHTTP2:   func(_ *http.Response, latency time.Duration) bool { return latency >= admission.HoldTimeout },
	} {
		t.Run(protocol, func(t *testing.T) {
			f, body := newProtocolFixture(t, protocol, nil), newPrecertificateBody()
			f.expectSuccess(http.MethodPost, addPreChainPath, newPrecertificateBody())
			startStorm(t, f, "127.0.0.3")
			f.setSubmit(func(context.Context) (sequencer.Result, error) {
				time.Sleep(admission.HoldTimeout / 3) // The window stays small.
				return sequencer.Result{Outcome: sequencer.Committed}, nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var clients sync.WaitGroup
			for range 100 {
				clients.Go(func() {
					for ctx.Err() == nil {
						startTime := time.Now()
						response, err := f.client.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost, f.url+addPreChainPath, strings.NewReader(body))))
						if err != nil {
							continue
						}
						message, _ := io.ReadAll(response.Body)
						response.Body.Close()
						if strings.HasPrefix(string(message), string(refusal.QueueDelay.Cause)) && isThrottled(response, time.Since(startTime)) {
							cancel()
						}
					}
				})
			}
			clients.Wait()
			require.ErrorIs(t, ctx.Err(), context.Canceled, "no refusal was throttled")

			otherAddress := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
			f.client.CloseIdleConnections()
			f.client.Transport = &http.Transport{TLSClientConfig: f.tlsConfig.Clone(), DialContext: otherAddress.DialContext}
			f.overrideSubmit.Store(nil)
			f.expectSuccess(http.MethodPost, addPreChainPath, newPrecertificateBody())
		})
	}
}

// outageSequencer makes the handler refuse at the first failure.
type outageSequencer struct{ submit.Sequencer }

func (outageSequencer) IsInOutage(ct.ShardName) bool { return true }

// A refusal after a wait for credit takes almost HoldTimeout even without the throttle. This one is immediate.
func TestThrottleDelaysAnImmediateRefusalOverHTTP2(t *testing.T) {
	f := newProtocolFixture(t, tlsHTTP2, nil, func(options *submit.Options) { options.Sequencer = outageSequencer{options.Sequencer} })
	f.expectSuccess(http.MethodPost, addPreChainPath, newPrecertificateBody()) // The requests below reuse its connection.
	f.setSubmit(func(context.Context) (sequencer.Result, error) {
		return sequencer.Result{Outcome: sequencer.Retry}, nil
	})
	startStorm(t, f, "127.0.0.1")
	body := newPrecertificateBody()
	testutil.WaitUntil(t, time.Minute, "a refusal is delayed until its deadline", func() bool {
		startTime := time.Now()
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(http.MethodPost, addPreChainPath, body).StatusCode)
		return time.Since(startTime) >= admission.HoldTimeout
	})
}
