package load

import (
	"cmp"
	"context"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/segmentio/encoding/json"
	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

// submit sends one submission until it has a receipt or a final error, or until
// RetryTimeout, AbandonAfter or ctx ends.
func (r *run) submit(ctx context.Context, s *submission) {
	policy := retryPolicy{endpoint: s.firstEndpoint, endpointCount: len(r.logs[0].Endpoints)}
	if r.options.Instances > 0 {
		policy.sharedBackoff = &r.backoffs[s.instance]
	}
	var firstStart time.Duration
	deadline := time.Since(r.start) + r.options.RetryTimeout
	var abandonment time.Duration
	if r.options.AbandonAfter > 0 {
		abandonment = s.scheduled + r.options.AbandonAfter
		deadline = min(deadline, abandonment)
	}
	retries := r.options.Retries
	if retries != nil {
		defer retries.removeSubmission(s)
	}
	for {
		timeout := r.options.AttemptTimeout
		if policy.endpointCount == 1 {
			timeout = max(timeout, deadline-time.Since(r.start))
		}
		event := r.sendAttempt(s, policy.endpoint, timeout, abandonment)
		firstStart = cmp.Or(firstStart, event.Start)
		r.statistics.addAttempt(s, event)
		if event.Receipt != nil && policy.sharedBackoff != nil {
			policy.sharedBackoff.recordReceipt()
		}
		// An abandonment does not start a backoff.
		if isAbandoned := abandonment > 0 && event.End >= abandonment; event.Receipt == nil && !event.IsFinalError() && !isAbandoned {
			if retries != nil {
				retries.recordFailure(s, attemptTimes{r.start.Add(firstStart), r.start.Add(event.Start)})
			}
			if delay := policy.planRetry(event); delay < deadline-event.End && wait.Sleep(ctx, delay) {
				r.recordEvent(event)
				continue
			}
		}
		event.Last, event.Scheduled, event.FirstStart = true, s.scheduled, firstStart
		r.recordEvent(event)
		if event.Receipt != nil && r.options.ProbeRate > 0 && r.probeLimiter.Allow() {
			r.background.Go(func() { r.probeAfterReceipt(ctx, s.leaf, event.Endpoint) })
		}
		r.statistics.addOutcome(s, event, r.start)
		return
	}
}

func (r *run) sendAttempt(s *submission, endpoint int, timeout, abandonment time.Duration) *history.Event {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	request := call{
		prefix: r.logs[s.leaf.Log].Endpoints[endpoint].SubmissionPrefix, path: "ct/v1/add-chain", timeout: timeout, abandonment: abandonment, instance: s.instance,
		completeRequest: func(request *fasthttp.Request) { r.encodeSubmission(request, s.leaf) },
	}
	if s.leaf.Precertificate {
		request.path = "ct/v1/add-pre-chain"
	}
	event := &history.Event{
		Kind: history.KindSubmission, Log: s.leaf.Log, Endpoint: endpoint,
		Class: s.class, Key: s.leaf.Key, ChainDigest: s.leaf.ChainDigest,
	}
	if r.submitClient.roundTrip(event, request, response) {
		var receipt history.Receipt
		if json.Unmarshal(response.Body(), &receipt) == nil && len(receipt.Signature) > 0 {
			event.Receipt = &receipt
		} else {
			event.Detail = truncateDetail(response.Body())
		}
	}
	return event
}

func (r *run) encodeSubmission(request *fasthttp.Request, submitted *leaf) {
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/json")
	body := request.SwapBody(nil)
	body = append(body[:0], `{"chain":["`...)
	body = base64.StdEncoding.AppendEncode(body, submitted.DER)
	if submitted.Subordinate != nil {
		body = base64.StdEncoding.AppendEncode(append(body, `","`...), submitted.Subordinate)
	}
	request.SwapBody(append(body, r.issuers[submitted.Issuer].bodySuffix...))
}
