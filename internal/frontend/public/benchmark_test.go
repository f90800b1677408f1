package public

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetReadDeadline(time.Time) error { return nil }

// BenchmarkReceipt compares the handler, without sockets or a sequencer, with the
// validation and signing that it cannot avoid. With -cpu 1, time is CPU time.
func BenchmarkReceipt(b *testing.B) {
	f, certificates := newFixture(b), issueChain(testca.P256, true, 90)
	f.setSubmit(func(context.Context) (sequencer.Result, error) {
		return sequencer.Result{Outcome: sequencer.Committed}, nil
	})
	b.Run("handler", func(b *testing.B) {
		body := encodeChain(certificates)
		b.ReportAllocs()
		b.SetParallelism(200)
		slots := newLimiter(nil, math.MaxInt32, 0)
		b.RunParallel(func(iterations *testing.PB) {
			connection := slots.addConnection(admission.Client{}, nil)
			for iterations.Next() {
				response := deadlineRecorder{httptest.NewRecorder()}
				f.server.router.serveRequest(response, testutil.Must(http.NewRequestWithContext(b.Context(), http.MethodPost, addPreChainPath, strings.NewReader(body))), connection)
				if response.Code != http.StatusOK {
					b.Error(response.Body)
				}
			}
		})
	})
	b.Run("validate and sign", func(b *testing.B) {
		validator, policy := chain.NewValidator(chain.Options{Roots: f.roots}), chain.Policy{NotAfterEnd: time.Now().AddDate(1, 0, 0)}
		b.ReportAllocs()
		for b.Loop() {
			leaf, _, err := testutil.Must(validator.Parse(certificates, true, policy)).Verify()
			testutil.Must(f.Signer.SignReceipt(testutil.Must(leaf, err)))
		}
	})
}
