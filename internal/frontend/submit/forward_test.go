package submit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type fixedSequencer []sequencer.Result

func (s fixedSequencer) Submit(context.Context, ct.ShardName, []sequencer.Submission) ([]sequencer.Result, error) {
	return s, nil
}

func (fixedSequencer) IsInOutage(ct.ShardName) bool { return false }

func TestForwardBatchSignsExactlyTheCommittedEntries(t *testing.T) {
	newLeaf := func(i int) ct.Leaf { return testutil.Must((&ct.Entry{Certificate: []byte{byte(i)}}).Encode()) }
	outcomes := []sequencer.Outcome{sequencer.Retry, sequencer.Committed, sequencer.Unverified}
	var submissions []sequencer.Submission
	var answers fixedSequencer
	for i := range 7 * signaturesPerSlot {
		submissions = append(submissions, sequencer.Submission{Leaf: newLeaf(i)})
		answers = append(answers, sequencer.Result{Outcome: outcomes[i%len(outcomes)], Index: ct.LeafIndex(1000 - i), Timestamp: ct.Timestamp(i)})
	}
	signer := tilestest.NewLog(t).Signer
	h := Handler{sequencer: answers, processors: newProcessorQueue(), shards: map[ct.ShardName]*shardState{signer.Name: {Shard: Shard{Signer: signer}}}}
	results := testutil.Must(h.forwardBatch(t.Context(), signer.Name, submissions))
	for i, answer := range answers {
		var expected receipt
		if answer.Outcome == sequencer.Committed {
			expected.leaf = newLeaf(i)
			expected.leaf.Assign(answer.Index, answer.Timestamp)
			expected.signature = testutil.Must(signer.SignReceipt(expected.leaf))
		}
		require.Equal(t, forwardResult{answer, expected}, results[i])
	}
	_, err := h.forwardBatch(t.Context(), signer.Name, submissions[1:])
	require.Error(t, err)
}

type failingSequencer struct{ isInOutage bool }

func (s failingSequencer) Submit(context.Context, ct.ShardName, []sequencer.Submission) ([]sequencer.Result, error) {
	return nil, errTakeover
}

func (s failingSequencer) IsInOutage(ct.ShardName) bool { return s.isInOutage }

func TestSubmissionIsHeldUnlessShardIsInOutage(t *testing.T) {
	for isInOutage, expectedDuration := range map[bool]time.Duration{false: admission.HoldTimeout, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			shard := &shardState{Shard: Shard{Signer: tilestest.NewLog(t).Signer}}
			h := &Handler{sequencer: failingSequencer{isInOutage}}
			shard.submissions.send = h.forwardBatch
			pending := submission{handler: h, shard: shard, clientContext: t.Context(), isMiss: true, isVerified: true}
			ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout)
			defer cancel()
			startTime := time.Now()
			_, err := pending.logWithRetries(ctx)
			require.True(t, isRetryable(err))
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestExpiredRequestKeepsItsCreditUntilItsBatchReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitDuration = time.Second
		shard := &shardState{Shard: Shard{Signer: tilestest.NewLog(t).Signer}, window: admission.NewWindow(func() time.Duration { return 0 }, time.Millisecond)}
		shard.submissions.send = func(context.Context, ct.ShardName, []sequencer.Submission) ([]forwardResult, error) {
			time.Sleep(commitDuration)
			return nil, errTakeover
		}
		acquireCredit := func() bool { return shard.window.AcquireCredit(t.Context(), 0, admission.Client{}) == nil }
		for isFree := true; isFree; {
			isFree = acquireCredit()
		}
		pending := submission{handler: &Handler{sequencer: failingSequencer{}}, shard: shard, clientContext: t.Context(), isMiss: true, isVerified: true, hasCredit: true}
		ctx, cancel := context.WithTimeout(t.Context(), commitDuration/10)
		defer cancel()
		_, err := pending.obtainReceipt(ctx)
		require.Error(t, err)
		require.False(t, acquireCredit())
		time.Sleep(commitDuration)
		require.True(t, acquireCredit())
	})
}
