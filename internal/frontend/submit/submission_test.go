package submit

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestSubmissionIsHeldUnlessShardIsInOutage(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	for isInOutage, expectedDuration := range map[bool]time.Duration{false: admission.HoldTimeout, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			pending := newTestSubmission(t, scriptedSequencer{failSubmissions, isInOutage}, parsed)
			ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout)
			defer cancel()
			startTime := time.Now()
			require.True(t, isRetryable(pending.obtainReceipt(ctx)))
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestExpiredRequestKeepsItsCreditUntilItsBatchReturns(t *testing.T) {
	chains := issueVerifiedChains(t, 40)
	synctest.Test(t, func(t *testing.T) {
		const commitDuration = time.Second
		var forwardedCount atomic.Int64
		target := scriptedSequencer{submit: func(_ context.Context, submissions []sequencer.Submission) ([]sequencer.Result, error) {
			forwardedCount.Add(int64(len(submissions)))
			time.Sleep(commitDuration)
			return nil, errTakeover
		}}
		p, signer := newTestPipeline(target), newTestSigner(t)
		// A commit that reports a backlog limits the entries in flight.
		queue := p.queues.selectQueue(signer.shard, true)
		testutil.Must(queue.Push(new(job), 0, admission.Client{}))
		queue.TakeBatch(1)
		p.finishCommit(queue, admission.Commit{EntryCount: 1, Latency: time.Second, QueueDelay: time.Second})
		limit := int64(p.getInFlightLimit())
		for _, parsed := range chains {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			_, err := p.runJob(ctx, newLogJob(t, signer, parsed))
			cancel()
			require.Error(t, err)
		}
		require.Less(t, limit, int64(len(chains)))
		require.Equal(t, limit, forwardedCount.Load())
		_, err := p.runJob(t.Context(), newLogJob(t, signer, chains[len(chains)-1]))
		require.ErrorIs(t, err, errTakeover)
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
		}}, parsed)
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
		}}, parsed)
		require.NoError(t, pending.obtainReceipt(t.Context()))
		require.Equal(t, [phaseCount]time.Duration{phaseCommit: failureDuration + commitDuration, phaseRetryWait: minRetryDelay}, pending.clock.durations)
		require.Equal(t, time.Since(pending.clock.startTime), pending.clock.total)
	})
}
