package submit

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// twoShardSequencer answers for the shard "healthy" after 100 ms, and for any other with submitToFaulty.
type twoShardSequencer struct {
	scriptedSequencer
	submitToFaulty func(context.Context) (sequencer.Result, error)
}

func (s twoShardSequencer) Submit(ctx context.Context, shard ct.ShardName, submissions []sequencer.Submission) (results []sequencer.Result, err error) {
	result := sequencer.Result{Outcome: sequencer.Unverified}
	if shard == "healthy" {
		time.Sleep(100 * time.Millisecond)
	} else {
		result, err = s.submitToFaulty(ctx)
	}
	for range submissions {
		results = append(results, result)
	}
	return results, err
}

func TestShardsShareBatchesByPriorityAndInTurn(t *testing.T) {
	var queues jobQueues
	pushJobs := func(shard ct.ShardName, priority admission.Priority, count int) *jobQueue {
		queue := queues.selectQueue(shard, true)
		for range count {
			testutil.Must(queue.Push(&job{priority: priority, queue: queue}, priority, admission.Client{}))
		}
		return queue
	}
	first, second := pushJobs("first", priorityOld, 3*maxBatchLength), pushJobs("second", priorityOld, 3*maxBatchLength)
	pushJobs("first", priorityPrecertificate, 1)
	pushJobs("second", priorityCertificate, 1)
	started := queues.takeBatch().Started
	require.Len(t, started, maxBatchLength)
	require.Equal(t, []admission.Priority{priorityPrecertificate, priorityCertificate}, []admission.Priority{started[0].priority, started[1].priority})
	queues.takeBatch()
	require.InDelta(t, first.CountWaiters(), second.CountWaiters(), 2)
}

func TestFaultyShardDelaysNoOtherShard(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	for name, submitToFaulty := range map[string]func(context.Context) (sequencer.Result, error){
		"calls time out": func(ctx context.Context) (sequencer.Result, error) {
			<-ctx.Done()
			return sequencer.Result{}, ctx.Err()
		},
		"sealing lags": func(context.Context) (sequencer.Result, error) {
			time.Sleep(admission.HoldTimeout - time.Millisecond)
			return sequencer.Result{Outcome: sequencer.Overloaded, QueueDelay: admission.HoldTimeout - time.Millisecond}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newTestPipeline(twoShardSequencer{submitToFaulty: submitToFaulty})
				healthy, faulty := newTestSigner(t), newTestSigner(t)
				healthy.shard = "healthy"
				var requests sync.WaitGroup
				var lateCount atomic.Int64
				for i := range 8000 {
					time.Sleep(time.Millisecond)
					requests.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout)
						defer cancel()
						pending, startTime := newLogJob(t, faulty, parsed), time.Now()
						if i%25 == 0 {
							pending.signer = healthy
						}
						pending.commitDeadline, _ = ctx.Deadline()
						if _, err := p.runJob(ctx, pending); i%25 == 0 && (err != nil || time.Since(startTime) > 200*time.Millisecond) {
							lateCount.Add(1)
						}
					})
				}
				duplicate, startTime := newLogJob(t, faulty, nil), time.Now()
				duplicate.kind, duplicate.priority, duplicate.receipt.leaf = jobSign, priorityDuplicate, parsed.Leaf()
				_, err := p.runJob(t.Context(), duplicate)
				duplicateDelay := time.Since(startTime)
				requests.Wait()
				time.Sleep(admission.HoldTimeout)
				require.Zero(t, lateCount.Load(), "late or refused requests among the healthy shard's 320")
				require.NoError(t, err)
				require.Less(t, duplicateDelay, 10*time.Millisecond, "a duplicate needs no commit")
			})
		})
	}
}
