package submit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/chain"
	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/dedup"
	"navarretrust.example/tilelog/internal/roots"
	"navarretrust.example/tilelog/internal/sequencer"
	"navarretrust.example/tilelog/internal/testca"
	"navarretrust.example/tilelog/internal/testutil"
	"navarretrust.example/tilelog/internal/tiles/tilestest"
)

// stalledBackend is an empty index, and a sequencer that answers once resumed is closed.
type stalledBackend struct {
	Index
	resumed chan struct{}
}

func (stalledBackend) LookupInMemory(_ ct.ShardName, keys []ct.DedupKey) []dedup.Result {
	return make([]dedup.Result, len(keys))
}

func (b stalledBackend) Submit(ctx context.Context, _ ct.ShardName, submissions []sequencer.Submission) (results []sequencer.Result, err error) {
	select {
	case <-b.resumed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	time.Sleep(holdTimeout / 2)
	for range submissions {
		results = append(results, sequencer.Result{Outcome: sequencer.Committed})
	}
	return results, nil
}

func TestLongStallLimitsHeldRequests(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, testca.Create(directory))
	issuer := testutil.Must(testca.Open(directory)).Issuers[testca.IssuerIndex(testca.P256, 0)]
	leaf := testutil.Must(issuer.IssueLeaf(testca.LeafOptions{NotBefore: time.Now(), NotAfter: time.Now().AddDate(0, 0, 90)}))
	validator := chain.NewValidator(chain.Options{Roots: roots.NewStore(testutil.Must(roots.NewSet(issuer.Chain[1:], nil)))})
	signer, policy := tilestest.NewLog(t).Signer, chain.Policy{NotAfterEnd: time.Now().AddDate(1, 0, 0)}

	synctest.Test(t, func(t *testing.T) {
		backend, shard := stalledBackend{resumed: make(chan struct{})}, &shardState{Shard: Shard{Signer: signer}}
		h := &Handler{index: backend, sequencer: backend, processors: newProcessorQueue(), shards: map[ct.ShardName]*shardState{signer.Name: shard}}
		shard.submissions.shard, shard.submissions.send = signer.Name, h.forwardBatch
		var requests sync.WaitGroup
		priority := priorityPrecertificate
		startRequests := func(count int, expectedErr error, expectedDuration time.Duration) {
			for range count {
				parsed := testutil.Must(validator.Parse([][]byte{leaf.DER, issuer.Chain[0]}, false, policy))
				requests.Go(func() {
					start := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), holdTimeout)
					defer cancel()
					pending := submission{handler: h, shard: shard, clientContext: t.Context(), priority: priority, parsed: parsed}
					_, err := pending.obtainReceipt(ctx)
					assert.ErrorIs(t, err, expectedErr)
					assert.Equal(t, expectedDuration, time.Since(start))
				})
			}
			synctest.Wait()
		}

		// All requests are held for as long as a takeover may last, however long the shard was idle.
		for range 2 {
			time.Sleep(time.Hour)
			startRequests(maxHeldInStall, context.DeadlineExceeded, holdTimeout)
			time.Sleep(holdTimeout - time.Millisecond)
			startRequests(maxHeldInStall-1, context.DeadlineExceeded, holdTimeout)
		}
		time.Sleep(2 * time.Millisecond)
		startRequests(1, context.DeadlineExceeded, holdTimeout)
		startRequests(2, errStalled, 0)
		requests.Wait()

		// The limit still applies after all held requests have timed out together.
		time.Sleep(holdTimeout / 2)
		startRequests(maxHeldInStall, context.DeadlineExceeded, holdTimeout)
		startRequests(1, errStalled, 0)
		requests.Wait()

		// An answer ends the stall. The recovery is limited too, by priority.
		close(backend.resumed)
		startRequests(1, nil, holdTimeout/2)
		requests.Wait()
		startRequests(maxAdmittedInRecovery-1, nil, holdTimeout/2)
		priority = priorityCertificate
		startRequests(1, errRecovering, 0)
		priority = priorityPrecertificate
		startRequests(1, nil, holdTimeout/2)
		startRequests(1, errRecovering, 0)
		time.Sleep(recoveryPeriod)

		// A sequencer that is slow but answers causes no refusal.
		for range 5 {
			startRequests(maxHeldInStall+1, nil, holdTimeout/2)
			time.Sleep(holdTimeout / 3)
		}
		requests.Wait()
	})
}
