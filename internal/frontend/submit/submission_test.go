package submit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

func TestSubmissionIsHeldUnlessShardIsInOutage(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	for isInOutage, expectedDuration := range map[bool]time.Duration{false: admission.HoldTimeout, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			pending := newTestSubmission(t, scriptedSequencer{failSubmissions, isInOutage}, parsed, time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout)
			defer cancel()
			startTime := time.Now()
			require.True(t, isRetryable(pending.obtainReceipt(ctx)))
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestExpiredRequestKeepsItsCreditUntilItsBatchReturns(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		const commitDuration = time.Second
		pending := newTestSubmission(t, scriptedSequencer{submit: func(context.Context, []sequencer.Submission) ([]sequencer.Result, error) {
			time.Sleep(commitDuration)
			return nil, errTakeover
		}}, parsed, time.Millisecond)
		acquireCredit := func() bool { return pending.shard.window.AcquireCredit(t.Context(), 0, admission.Client{}) == nil }
		for isFree := true; isFree; {
			isFree = acquireCredit()
		}
		pending.hasCredit = true
		ctx, cancel := context.WithTimeout(t.Context(), commitDuration/10)
		defer cancel()
		require.Error(t, pending.obtainReceipt(ctx))
		require.False(t, acquireCredit())
		time.Sleep(commitDuration)
		require.True(t, acquireCredit())
		require.False(t, acquireCredit())
	})
}

// lateContext ends after its deadline, as on a busy processor.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestTimeoutOfABatchKeepsTheEarlierCause(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		pending := newTestSubmission(t, scriptedSequencer{submit: func(ctx context.Context, _ []sequencer.Submission) ([]sequencer.Result, error) {
			if callCount++; callCount == 1 {
				return nil, errTakeover
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}}, parsed, time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout+maxRetryDelay)
		defer cancel()
		require.ErrorIs(t, pending.obtainReceipt(lateContext{ctx, time.Now().Add(admission.HoldTimeout)}), errTakeover)
	})
}

func TestPhasesAccountForEveryWait(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		const failureDuration, commitDuration = time.Millisecond / 2, 30 * time.Millisecond
		callCount := 0
		pending := newTestSubmission(t, scriptedSequencer{submit: func(context.Context, []sequencer.Submission) ([]sequencer.Result, error) {
			if callCount++; callCount == 1 {
				time.Sleep(failureDuration)
				return nil, errTakeover
			}
			time.Sleep(commitDuration)
			return []sequencer.Result{{Outcome: sequencer.Committed}}, nil
		}}, parsed, time.Second)
		require.NoError(t, pending.obtainReceipt(t.Context()))
		require.Equal(t, [phaseCount]time.Duration{phaseCommit: failureDuration + commitDuration, phaseRetryWait: minRetryDelay}, pending.clock.durations)
		require.Equal(t, time.Since(pending.clock.startTime), pending.clock.total)
	})
}
