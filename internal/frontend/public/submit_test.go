package public

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestDuplicatesGetIdenticalReceipts(t *testing.T) {
	f := newFixture(t)
	const certificateCount, copyCount = 20, 5
	var receipts [certificateCount][copyCount]string
	var bodies [certificateCount]string
	var group sync.WaitGroup
	for i := range bodies {
		bodies[i] = newPrecertificateBody()
		for j := range copyCount {
			group.Go(func() { receipts[i][j] = f.expectSuccess("POST", addPreChainPath, bodies[i]).body })
		}
	}
	group.Wait()
	if size := f.GetSize(); size != certificateCount {
		t.Fatalf("tree size is %d, expected %d", size, certificateCount)
	}
	f.GrowTo(ct.SegmentSize + 1)
	f.SealSegments()
	f.submitCalls.Store(0)
	for i, body := range bodies {
		expected := f.expectSuccess("POST", addPreChainPath, "\ufeff"+strings.ReplaceAll(body, "/", `\/`)+"\r\n").body
		for _, actual := range receipts[i] {
			if actual != expected {
				t.Errorf("receipts differ:\n%s\n%s", actual, expected)
			}
		}
	}
	if calls := f.submitCalls.Load(); calls != 0 {
		t.Errorf("indexed duplicates caused %d sequencer calls", calls)
	}
}

func TestSchedule10ForgedIndexHitGivesNoSignature(t *testing.T) {
	t.Parallel()
	for name, forgeHit := range map[string]func(*dedup.Result){
		"index of another entry": func(hit *dedup.Result) { hit.Index = 0 },
		"index beyond the tree":  func(hit *dedup.Result) { hit.Index++ },
		"index modulo 2^40":      func(hit *dedup.Result) { hit.Index += ct.MaxTreeSize },
		"another timestamp":      func(hit *dedup.Result) { hit.Timestamp++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, body := newFixture(t), newPrecertificateBody()
			f.GrowTo(1)
			original := f.expectSuccess("POST", addPreChainPath, body).body
			hit := dedup.Result{Found: true, Index: 1, Timestamp: f.GetLeaf(1).Timestamp()}
			forgeHit(&hit)
			f.setLookup(func(context.Context) (dedup.Result, error) { return hit, nil })
			f.expectRefusal("POST", addPreChainPath, body, refusal.DuplicateUnverified)
			if f.falseHits.Load() == 0 || f.GetSize() != 2 {
				t.Errorf("%d reports and tree size %d, expected a report and size 2", f.falseHits.Load(), f.GetSize())
			}
			f.overrideLookup.Store(nil)
			if retried := f.expectSuccess("POST", addPreChainPath, body).body; retried != original {
				t.Errorf("receipt is %s, expected %s", retried, original)
			}
		})
	}
}

func TestSubmissionIsHeldAcrossTakeover(t *testing.T) {
	f := newFixture(t)
	f.setSubmit(func(context.Context) (sequencer.Result, error) {
		switch f.submitCalls.Load() {
		case 1:
			return sequencer.Result{}, errors.New("connection reset")
		case 2:
			return sequencer.Result{Outcome: sequencer.Retry}, nil
		}
		f.overrideSubmit.Store(nil)
		return sequencer.Result{Outcome: sequencer.StaleWatermark}, nil
	})
	f.expectSuccess("POST", addPreChainPath, newPrecertificateBody())
	if counts := [3]int64{f.lookupCalls.Load(), f.submitCalls.Load(), f.staleMisses.Load()}; counts != [3]int64{2, 4, 1} {
		t.Errorf("lookups, sequencer calls and stale miss reports are %v, expected [2 4 1]", counts)
	}
}

func TestOnlyCommittedOutcomeIsSignedWithoutProof(t *testing.T) {
	t.Parallel()
	for outcome, expected := range map[sequencer.Outcome]refusal.Kind{
		sequencer.Unverified: refusal.DuplicateUnverified,
		sequencer.Overloaded: refusal.SequencerOverloaded,
		sequencer.Frozen:     refusal.ShardFrozen,
		99:                   refusal.Unavailable,
	} {
		f := newFixture(t)
		f.GrowTo(1)
		f.setSubmit(func(context.Context) (sequencer.Result, error) { return sequencer.Result{Outcome: outcome}, nil })
		f.expectRefusal("POST", addPreChainPath, newPrecertificateBody(), expected)
	}
}

func TestStalledBackendGivesRetryableRefusal(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.setSubmit(func(ctx context.Context) (sequencer.Result, error) {
		<-ctx.Done()
		return sequencer.Result{}, ctx.Err()
	})
	f.expectRefusal("POST", addPreChainPath, newPrecertificateBody(), refusal.SequencerUnavailable)
	f.setLookup(func(ctx context.Context) (dedup.Result, error) {
		<-ctx.Done()
		return dedup.Result{}, ctx.Err()
	})
	f.expectRefusal("POST", addPreChainPath, newPrecertificateBody(), refusal.IndexUnavailable)
}

func formatPost(contentLength int, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: log\r\nContent-Length: %d\r\n\r\n%s", addPreChainPath, contentLength, body)
}

func TestDisconnectDoesNotCancelSharedBatch(t *testing.T) {
	f, body := newFixture(t), newPrecertificateBody()
	batchErr := make(chan error, 1)
	f.setSubmit(func(ctx context.Context) (sequencer.Result, error) {
		<-ctx.Done()
		batchErr <- ctx.Err()
		return sequencer.Result{}, ctx.Err()
	})
	connection := f.sendRaw(formatPost(len(body), body))
	f.waitUntil("the entry is forwarded", func() bool { return f.submitCalls.Load() > 0 })
	connection.Close()
	if err := <-batchErr; !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the batch ended with %v, expected its deadline", err)
	}
	f.waitUntil("memory is released", func() bool { return f.sumMetric("tilelog_submit_in_flight_bytes") == 0 })
}

func TestBadSubmissionsChangeNothing(t *testing.T) {
	f := newFixture(t)
	invalid := func(reason chain.Reason) refusal.Kind {
		return refusal.Kind{Status: http.StatusBadRequest, Cause: refusal.Cause(reason)}
	}
	forged := issueChain(testca.P256, true, 90)
	forged[0][len(forged[0])-1] ^= 1
	bodies := map[string]refusal.Kind{
		``:                            refusal.MalformedRequest,
		"{\"chain\":\n[":              refusal.MalformedRequest,
		`{"chain":["!"]}`:             refusal.MalformedRequest,
		`{"chain":7}`:                 refusal.MalformedRequest,
		newPrecertificateBody() + "x": refusal.MalformedRequest,
		strings.Repeat("[", 200000):   refusal.MalformedRequest,
		strings.Repeat(" ", 524289):   refusal.BodyTooLarge,
		`{}`:                          invalid(chain.ReasonEmptyChain),
		`{"chain":["MAA="]}`:          invalid(chain.ReasonMalformed),
		encodeChain(forged):           invalid(chain.ReasonInvalidSignature),

		encodeChain(issueChain(testca.P384, true, 90)):  invalid(chain.ReasonUnknownRoot),
		encodeChain(issueChain(testca.P256, false, 90)): invalid(chain.ReasonWrongEndpoint),
		encodeChain(issueChain(testca.P256, true, 400)): invalid(chain.ReasonNotAfterOutOfRange),
	}
	for body, expected := range bodies {
		f.expectRefusal("POST", addPreChainPath, body, expected)
	}
	if counted := f.sumMetric("tilelog_http_refusals_total"); f.submitCalls.Load() != 0 || int(counted) != len(bodies) {
		t.Errorf("%d sequencer calls and %v refusals, expected 0 and %d", f.submitCalls.Load(), counted, len(bodies))
	}
	f.expectRefusal("GET", addChainPath, "", refusal.MethodNotAllowed)
	f.expectRefusal("POST", "/1999h1/ct/v1/add-chain", "{}", refusal.UnknownShard)
	body := newPrecertificateBody()
	f.expectSuccess("POST", addPreChainPath, body+strings.Repeat(" ", submit.MaxBodyBytes-len(body)))
}

func TestLateHeaderOfSecondRequestIsRefused(t *testing.T) {
	t.Parallel()
	connection := newFixture(t).sendRaw("OPTIONS / HTTP/1.1\r\nHost: log\r\n\r\n")
	responses := bufio.NewReader(connection)
	first, err := http.ReadResponse(responses, nil)
	if err != nil {
		t.Fatal(err)
	}
	first.Body.Close()
	testutil.Must(io.WriteString(connection, "GET /hea"))
	if text := string(testutil.Must(io.ReadAll(responses))); !strings.HasPrefix(text, "HTTP/1.1 408 ") && !strings.Contains(text, "the node stalled") {
		t.Errorf("response is %q, expected status 408", text)
	}
}

func TestIncompleteAndOversizedRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	chunked := "POST " + addChainPath + " HTTP/1.1\r\nHost: log\r\nTransfer-Encoding: chunked\r\n\r\n80001\r\n" +
		strings.Repeat(" ", 0x80001) + "\r\n0\r\n\r\n"
	lateChunkEnd := "POST " + addChainPath + " HTTP/1.1\r\nHost: log\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}"
	for text, expected := range map[string]int{
		lateChunkEnd:               http.StatusRequestTimeout,
		"GET /health HTTP/1.1\r\n": http.StatusRequestTimeout,
		formatPost(1000, "{"):      http.StatusRequestTimeout,
		formatPost(1<<30, ""):      http.StatusRequestEntityTooLarge,
		chunked:                    http.StatusRequestEntityTooLarge,
	} {
		response, err := http.ReadResponse(bufio.NewReader(f.sendRaw(text)), nil)
		if err != nil {
			t.Fatal(err)
		}
		// On a busy machine the server can notice a timeout late; see refusal.NewTimeout.
		wasStalled := strings.Contains(string(testutil.Must(io.ReadAll(response.Body))), "the node stalled")
		response.Body.Close()
		if wasStalled && expected == http.StatusRequestTimeout {
			expected = http.StatusServiceUnavailable
		}
		if response.Header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%.90q: header %v does not allow any origin", text, response.Header)
		}
		if response.StatusCode != expected {
			t.Errorf("%.90q: status is %d, expected %d", text, response.StatusCode, expected)
		}
	}
}

func TestDeadlineDuringARetryKeepsTheEarlierCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.setLookup(func(ctx context.Context) (dedup.Result, error) {
		if f.lookupCalls.Load() > 1 {
			<-ctx.Done()
		}
		return dedup.Result{Found: true}, ctx.Err()
	})
	f.expectRefusal(http.MethodPost, addPreChainPath, newPrecertificateBody(), refusal.DuplicateUnverified)
}
