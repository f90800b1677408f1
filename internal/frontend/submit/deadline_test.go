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
)

// lateContext ends after its deadline, as on a busy processor.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestTimeoutOfABatchKeepsTheEarlierCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &shardState{Shard: Shard{Signer: tilestest.NewLog(t).Signer}}
		callCount := 0
		shard.submissions.send = func(ctx context.Context, _ ct.ShardName, _ []sequencer.Submission) ([]forwardResult, error) {
			if callCount++; callCount == 1 {
				return nil, errTakeover
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		pending := submission{handler: &Handler{sequencer: failingSequencer{}}, shard: shard, clientContext: t.Context(), isMiss: true, isVerified: true}
		ctx, cancel := context.WithTimeout(t.Context(), admission.HoldTimeout+maxRetryDelay)
		defer cancel()
		_, err := pending.logWithRetries(lateContext{ctx, time.Now().Add(admission.HoldTimeout)})
		require.ErrorIs(t, err, errTakeover)
	})
}
