package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// maxRetryAgeAtColdStart keeps a submission's last attempt out of an outage of all nodes.
// After refused connections the client retries at about 1, 3, 7, 15 and 31 s, and its next
// backoff would exceed its RetryTimeout. Younger submissions delay no round, so most cold
// starts still follow each other directly. See journal/fault-harness.md.
const maxRetryAgeAtColdStart = 20 * time.Second

// waitForOldRetries waits until no retried submission is older than maxRetryAgeAtColdStart.
func (run *runner) waitForOldRetries(ctx context.Context) error {
	return harness.WaitUntil(ctx, func() error { return run.checkAnswered(time.Now().Add(-maxRetryAgeAtColdStart)) })
}

// waitForLastBackoffs follows the last round. It lets submissions from before startLimit
// exceed drainTimeout only if no attempt of theirs has failed since that round.
func (run *runner) waitForLastBackoffs(ctx context.Context, startLimit time.Time, drainTimeout time.Duration) error {
	recovered := time.Now()
	return harness.WaitUntil(ctx, func() error {
		if count := run.retries.CountPending(startLimit, recovered); count > 0 && time.Since(recovered) > drainTimeout {
			return backoff.Permanent(fmt.Errorf("%d submissions failed after the last round, and had no receipt within %v", count, drainTimeout))
		}
		return run.checkAnswered(startLimit)
	})
}

func (run *runner) checkAnswered(startLimit time.Time) error {
	if count := run.retries.CountPending(startLimit, time.Time{}); count > 0 {
		return fmt.Errorf("%d submissions from before %s are still pending, although all nodes are ready", count, startLimit.Format(logTimeLayout))
	}
	return nil
}
