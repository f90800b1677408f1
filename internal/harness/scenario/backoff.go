package scenario

import (
	"context"
	"fmt"
	"time"

	"navarretrust.example/tilelog/internal/harness"
)

// maxRetryAgeAtColdStart keeps a submission's last attempt out of an outage of all nodes.
// After refused connections the client retries at about 1, 3, 7, 15 and 31 s, and its next
// backoff would exceed its RetryTimeout. Younger submissions delay no round, so most cold
// starts still follow each other directly. See journal/fault-harness.md.
const maxRetryAgeAtColdStart = 20 * time.Second

// waitForRetries waits until no submission that started before getLimit() is being retried.
func (run *runner) waitForRetries(ctx context.Context, getLimit func() time.Time) error {
	return harness.WaitUntil(ctx, func() error {
		limit := getLimit()
		if count := run.retries.CountStartedBefore(limit); count > 0 {
			return fmt.Errorf("%d submissions from before %s are still pending %v after all nodes recovered", count, limit.Format(logTimeLayout), harness.RecoveryTimeout)
		}
		return nil
	})
}
