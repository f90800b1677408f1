package submit

import (
	"bytes"
	"context"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/sigverify"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/sequencer/policy"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// scriptedSequencer answers with submit.
type scriptedSequencer struct {
	submit     func(context.Context, []sequencer.Submission) ([]sequencer.Result, error)
	isInOutage bool
}

func (s scriptedSequencer) Submit(ctx context.Context, _ ct.ShardName, submissions []sequencer.Submission) ([]sequencer.Result, error) {
	return s.submit(ctx, submissions)
}

func (s scriptedSequencer) IsInOutage(ct.ShardName) bool { return s.isInOutage }

func failSubmissions(context.Context, []sequencer.Submission) ([]sequencer.Result, error) {
	return nil, errTakeover
}

var (
	testVerifier  = new(sigverify.Verifier)
	testRoot      = chaintest.IssueCA(nil, "root")
	testValidator = chain.NewValidator(chain.Options{Roots: roots.NewStore(testutil.Must(roots.NewSet(chaintest.ListDER(testRoot), nil)))})
)

func parseLeaf(leaf *chaintest.Certificate) *chain.Submission {
	return testutil.Must(testValidator.Parse(chaintest.ListDER(leaf, testRoot), false, chain.Policy{NotAfterEnd: chaintest.NotAfter.AddDate(1, 0, 0)}))
}

// issueVerifiedChains must run outside a synctest bubble, because the verifier starts goroutines.
func issueVerifiedChains(t *testing.T, count int, options ...chaintest.Option) []*chain.Submission {
	chains := make([]*chain.Submission, count)
	for i := range chains {
		chains[i] = parseLeaf(chaintest.Issue(testRoot, fmt.Sprint("leaf ", i), options...))
	}
	require.Equal(t, make([]error, count), testValidator.VerifyBatch(chains))
	return chains
}

func newTestSigner(t *testing.T) *receiptSigner {
	return newReceiptSigner(tilestest.NewLog(t).Signer, testVerifier)
}

func newTestPipeline(target Sequencer) *pipeline {
	return newPipeline(testValidator, target, new(admission.Reputation), func() int { return 1 })
}

func newLogJob(t *testing.T, signer *receiptSigner, parsed *chain.Submission) *job {
	return &job{signer: signer, priority: priorityPrecertificate, clientContext: t.Context(), chain: parsed, clock: phaseClock{startTime: time.Now()}}
}

// newTestSubmission returns a submission whose lookup has missed.
func newTestSubmission(t *testing.T, target Sequencer, parsed *chain.Submission) *submission {
	return &submission{
		services: &services{pipeline: newTestPipeline(target), sequencer: target}, clientContext: t.Context(),
		shard:    &shardState{Signer: tilestest.NewLog(t).Signer, receipts: newTestSigner(t)},
		priority: priorityPrecertificate, step: stepLog, parsed: parsed, clock: phaseClock{startTime: time.Now()},
	}
}

func TestPipelineSignsExactlyTheCommittedEntries(t *testing.T) {
	outcomes := []sequencer.Outcome{sequencer.Retry, sequencer.Committed, sequencer.Unverified}
	keys := []*ct.Signer{tilestest.NewLog(t).Signer, tilestest.NewLog(t).Signer}
	signers := []*receiptSigner{newReceiptSigner(keys[0], testVerifier), newReceiptSigner(keys[1], testVerifier)}
	// The watermark identifies a job.
	getAnswer := func(i int) sequencer.Result {
		return sequencer.Result{Outcome: outcomes[i%len(outcomes)], Index: ct.LeafIndex(1000 - i), Timestamp: ct.Timestamp(i)}
	}
	const invalidPeriod = 7
	p := newTestPipeline(scriptedSequencer{submit: func(_ context.Context, submissions []sequencer.Submission) (results []sequencer.Result, _ error) {
		for _, submitted := range submissions {
			if submitted.Watermark%invalidPeriod == 0 || int(submitted.Watermark-submissions[0].Watermark)%len(signers) != 0 {
				t.Errorf("job %d was forwarded with job %d", submitted.Watermark, submissions[0].Watermark)
			}
			results = append(results, getAnswer(int(submitted.Watermark)))
		}
		return results, nil
	}})
	var jobs []*job
	var leaves []*chaintest.Certificate
	for i := range 3 * maxBatchLength {
		leaf := chaintest.Issue(testRoot, fmt.Sprint("leaf ", i))
		if i%invalidPeriod == 0 {
			leaf = leaf.Reencode(func(e *chaintest.Envelope) { e.Signature.Bytes[20] ^= 1 })
		}
		pending := newLogJob(t, signers[i%len(signers)], parseLeaf(leaf))
		pending.watermark, pending.done = ct.TreeSize(i), make(chan struct{})
		jobs, leaves = append(jobs, pending), append(leaves, leaf)
	}
	for _, pending := range jobs {
		testutil.Must(p.enqueueJob(pending))
	}
	for i, finished := range jobs {
		<-finished.done
		if i%invalidPeriod == 0 {
			require.True(t, isRejection(finished.err), "job %d: %v", i, finished.err)
			require.Zero(t, finished.receipt)
			continue
		}
		var expected receipt
		if answer := getAnswer(i); answer.Outcome == sequencer.Committed {
			expected.leaf = parseLeaf(leaves[i]).Leaf()
			expected.leaf.Assign(answer.Index, answer.Timestamp)
			expected.signature = testutil.Must(keys[i%len(keys)].SignReceipt(expected.leaf))
		}
		require.NoError(t, finished.err)
		require.Equal(t, getAnswer(i), finished.result)
		require.Equal(t, expected, finished.receipt)
	}
}

func TestPipelineRefusesAWrongNumberOfResults(t *testing.T) {
	p := newTestPipeline(scriptedSequencer{submit: func(context.Context, []sequencer.Submission) ([]sequencer.Result, error) {
		return []sequencer.Result{{Outcome: sequencer.Committed}, {Outcome: sequencer.Committed}}, nil
	}})
	pending := newLogJob(t, newTestSigner(t), issueVerifiedChains(t, 1)[0])
	_, err := p.runJob(t.Context(), pending)
	require.ErrorContains(t, err, "2 results for 1 submissions")
	require.Zero(t, pending.receipt)
}

// forwardedCall is a call to the sequencer, and its time after the first job.
type forwardedCall struct {
	delay  time.Duration
	length int
}

// recordCalls submits all chains at one instant, to a sequencer that takes a second.
func recordCalls(t *testing.T, chains []*chain.Submission) (calls []forwardedCall) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		startTime, signer := time.Now(), newTestSigner(t)
		p := newTestPipeline(scriptedSequencer{submit: func(_ context.Context, submissions []sequencer.Submission) ([]sequencer.Result, error) {
			mutex.Lock()
			calls = append(calls, forwardedCall{time.Since(startTime), len(submissions)})
			mutex.Unlock()
			time.Sleep(time.Second)
			return make([]sequencer.Result, len(submissions)), nil
		}})
		var group sync.WaitGroup
		for _, parsed := range chains {
			group.Go(func() {
				if _, err := p.runJob(t.Context(), newLogJob(t, signer, parsed)); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		group.Wait()
	})
	return calls
}

func TestBatchStartsAtOnceIfItIsLoneOrFull(t *testing.T) {
	expected := []forwardedCall{{0, 1}, {0, maxBatchLength}, {policy.ComputeForwardInterval(1), 5}}
	require.Equal(t, expected, recordCalls(t, issueVerifiedChains(t, 1+maxBatchLength+5)))
}

func TestBatchOfLargeEntriesIsDivided(t *testing.T) {
	padding := pkix.Extension{Id: []int{1, 2, 3}, Value: bytes.Repeat([]byte{1}, maxForwardBytes/4)}
	calls := recordCalls(t, issueVerifiedChains(t, 9, chaintest.WithExtensions(padding)))
	slices.SortFunc(calls[1:], func(a, b forwardedCall) int { return a.length - b.length })
	interval := policy.ComputeForwardInterval(1)
	require.Equal(t, []forwardedCall{{0, 1}, {interval, 2}, {interval, 3}, {interval, 3}}, calls)
}

func TestWaitingJobIsRefusedAtItsDeadline(t *testing.T) {
	parsed := issueVerifiedChains(t, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		p := newTestPipeline(scriptedSequencer{submit: failSubmissions})
		p.processors.slots = admission.NewQueue(0, time.Hour, time.Hour)
		defer p.processors.slots.Release()
		startTime, pending := time.Now(), newLogJob(t, newTestSigner(t), parsed)
		pending.priority = priorityOld
		ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout)
		defer cancel()
		isAbandoned, err := p.runJob(ctx, pending)
		require.False(t, isAbandoned)
		require.ErrorIs(t, err, admission.ErrQueueDelay)
		require.Equal(t, admission.HoldTimeout, time.Since(startTime))
		require.Zero(t, p.countWaitingJobs())
	})
}
