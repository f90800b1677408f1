package load

import (
	"context"
	"math/rand/v2"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	weightHeader       = "Tilelog-Weight"
	maxWeight          = 100
	weightPollInterval = time.Second
)

// weights holds each endpoint's share of one kind of traffic. It is safe for concurrent use.
type weights []atomic.Int32

func newWeights(endpointCount int, initial int32) weights {
	result := make(weights, endpointCount)
	for i := range result {
		result[i].Store(initial)
	}
	return result
}

// drawEndpoint returns an index with probability proportional to its weight. drawBelow is like rand.IntN.
func (w weights) drawEndpoint(drawBelow func(int) int) int {
	total := 0
	for i := range w {
		total += int(w[i].Load())
	}
	remainder := drawBelow(total)
	for i := range w {
		if remainder -= int(w[i].Load()); remainder < 0 {
			return i
		}
	}
	return len(w) - 1 // A weight has just fallen.
}

// followsWeights reports whether the run acts as a weighted load balancer.
func (r *run) followsWeights() bool { return r.options.FollowWeights && len(r.logs[0].Endpoints) > 1 }

// startWeightPolls returns after the first poll of every endpoint, and continues to poll until ctx ends.
func (r *run) startWeightPolls(ctx context.Context) {
	endpoints := r.logs[0].Endpoints
	if !r.followsWeights() {
		r.submitWeights = newWeights(len(endpoints), 1)
		return
	}
	r.submitWeights, r.readWeights = newWeights(len(endpoints), maxWeight), newWeights(len(endpoints), maxWeight)
	healthClient := r.newClient(ctx, 0)
	var firstPolls sync.WaitGroup
	startPolls := func(prefix, path string, weight *atomic.Int32) {
		address, _ := url.Parse(prefix) // checkEndpoints has parsed it.
		request := call{prefix: address.ResolveReference(&url.URL{Path: "/"}).String(), path: path, timeout: weightPollInterval}
		firstPolls.Go(func() {
			pollWeight(healthClient, request, weight)
			go func() {
				// The jitter spreads the polls of all endpoints over the interval.
				for wait.Sleep(ctx, weightPollInterval-rand.N(weightPollInterval/2)) {
					pollWeight(healthClient, request, weight)
				}
			}()
		})
	}
	for i, endpoint := range endpoints {
		startPolls(endpoint.SubmissionPrefix, "health", &r.submitWeights[i])
		startPolls(endpoint.MonitoringPrefix, "health/read", &r.readWeights[i])
	}
	firstPolls.Wait()
}

// pollWeight keeps the weight of an endpoint that fails without announcing one, so that the report shows what its failure costs.
func pollWeight(healthClient *client, request call, weight *atomic.Int32) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	isHealthy := healthClient.roundTrip(new(history.Event), request, response)
	if announced, err := strconv.Atoi(string(response.Header.Peek(weightHeader))); err == nil && announced >= 1 && announced <= maxWeight {
		weight.Store(int32(announced))
	} else if isHealthy {
		weight.Store(maxWeight)
	}
}
