package load

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	maxJitter = 250 * time.Millisecond
	// maxBackoffLevel gives 128 s.
	maxBackoffLevel = 8
)

// backoff is that of one certificate-transparency-go client. It delays retries, and never a first attempt.
// It is safe for concurrent use.
type backoff struct {
	mutex sync.Mutex
	// end is an offset from the start of the run.
	end   time.Duration
	level int
}

func (b *backoff) recordReceipt() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.level = max(b.level-1, 0)
}

// recordFailure returns the delay before the retry, without jitter. During a backoff, only Retry-After can prolong it.
func (b *backoff) recordFailure(failed *history.Event) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if delay, isValid := failed.GetRetryDelay(); isValid {
		b.end = max(b.end, failed.End+delay)
	} else if failed.Status != http.StatusRequestTimeout && b.end <= failed.End {
		b.level = min(b.level+1, maxBackoffLevel)
		b.end = failed.End + time.Second<<(b.level-1)
	}
	return max(b.end-failed.End, 0)
}

// retryPolicy is that of the certificate-transparency-go client behind a load
// balancer without health checks.
type retryPolicy struct {
	endpoint, endpointCount   int
	transportErrors, refusals int
	// order is nil until the first change of the endpoint.
	order []int
	// sharedBackoff is that of the submission's CA instance. Without one, ownBackoff applies.
	sharedBackoff *backoff
	ownBackoff    backoff
}

// selectNextEndpoint lets a CA instance visit all endpoints in a random order, as in a DNS answer. A fixed
// order would send all of a failed endpoint's load to one other.
func (policy *retryPolicy) selectNextEndpoint() {
	if policy.sharedBackoff == nil {
		policy.endpoint = (policy.endpoint + 1) % policy.endpointCount
		return
	}
	if policy.order == nil {
		policy.order = rand.Perm(policy.endpointCount)
	}
	policy.endpoint = policy.order[(slices.Index(policy.order, policy.endpoint)+1)%policy.endpointCount]
}

// planRetry selects the endpoint of the next attempt and returns the delay before it.
func (policy *retryPolicy) planRetry(failed *history.Event) time.Duration {
	if failed.Status == 0 {
		policy.transportErrors++
	} else {
		policy.refusals++
	}
	// The first refusal is retried on the same endpoint, so that an endpoint's
	// lost issuance does not depend on whether the next one has failed.
	if failed.Status == 0 || policy.refusals > 1 {
		policy.selectNextEndpoint()
	}
	if policy.sharedBackoff != nil {
		// net.Dialer tries each address of a name. Every other error reaches the CA's client.
		if strings.HasPrefix(failed.Detail, "dial ") && policy.transportErrors%policy.endpointCount != 0 {
			return 0
		}
		return policy.sharedBackoff.recordFailure(failed) + rand.N(maxJitter)
	}
	// Backoff starts once all endpoints have failed, the first one twice: its
	// connection may only have been stale.
	if failed.Status == 0 && policy.transportErrors%(policy.endpointCount+1) != 0 {
		return 0
	}
	return policy.ownBackoff.recordFailure(failed) + rand.N(maxJitter)
}
