package evidence

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestOnlySignedProofHalts(t *testing.T) {
	latest := protocol.Head{TreeHead: ct.TreeHead{Size: 10, Timestamp: 100}, Generation: protocol.Generation{Number: 2}}
	newAheadError := func(size ct.TreeSize, timestamp ct.Timestamp) error {
		return tree.VerifyPredecessor(ct.TreeHead{Size: size, Timestamp: timestamp}, ct.TreeHead{}, nil)
	}
	for name, test := range map[string]struct {
		results                                  []error
		expectedConflictCount, expectedHaltCount int
	}{
		"timeouts":                      {[]error{context.DeadlineExceeded, context.DeadlineExceeded}, 0, 0},
		"transient witness refusal":     {[]error{witness.ErrInconsistent, nil, witness.ErrInconsistent}, 0, 0},
		"persistent witness refusal":    {[]error{witness.ErrInconsistent, witness.ErrInconsistent}, 1, 0},
		"repaired witness":              {[]error{witness.ErrInconsistent, witness.ErrInconsistent, nil}, 0, 0},
		"checkpoint of a successor":     {[]error{newAheadError(10, 100)}, 0, 0},
		"checkpoint ahead of the shard": {[]error{newAheadError(11, 101)}, 1, 1},
		"generation of a successor":     {[]error{&protocol.SupersededError{Recorded: latest.Generation}}, 0, 0},
		"generation of a copy":          {[]error{&protocol.SupersededError{Recorded: protocol.Generation{Number: 3}}}, 1, 1},
		"signed proof of a fork":        {[]error{tree.ErrFork}, 1, 1},
	} {
		service, _ := newTestService(t)
		haltCount := 0
		service.options.HaltShard = func(ct.ShardName, string) { haltCount++ }
		detector := &conflictDetector{service: service, shard: service.shards.Get(tilestest.Shard)}
		service.options.DescribeShard = func(context.Context, ct.ShardName) (writeset.Description, error) {
			return writeset.Description{Head: latest.Authenticate(detector.shard.signer.Signer)}, nil
		}
		var checkpoint ct.Checkpoint
		for _, result := range test.results {
			checkpoint.Timestamp += ct.Timestamp(warningLag.Milliseconds())
			detector.publishToSource = func(context.Context, publication) error { return result }
			require.ErrorIs(t, detector.publish(t.Context(), publication{checkpoint: checkpoint}), result, name)
		}
		require.Equal(t, test.expectedConflictCount, testutil.CollectAndCount(service.metrics.conflict), name)
		require.Equal(t, test.expectedHaltCount, haltCount, name)
	}
}

// After a restore of every machine with its memory, the sources are ahead of a synchronous shard, but nothing has forked.
func TestSourceAheadOfASynchronousShardEndsOnlyTheTerm(t *testing.T) {
	head := protocol.Head{TreeHead: ct.TreeHead{Size: 10, Timestamp: 100}, Mirror: protocol.MirrorState{Mode: protocol.Synchronous}}
	for expectedAction, results := range map[string][]error{
		"":          {tree.VerifyPredecessor(head.TreeHead, ct.TreeHead{}, nil)},
		"end at 11": {tree.VerifyPredecessor(ct.TreeHead{Size: 11, Timestamp: 101}, ct.TreeHead{}, nil)},
		"end at 0":  {&protocol.SupersededError{Recorded: protocol.Generation{Number: 3}}},
		"halt":      {tree.ErrFork},
	} {
		for _, result := range results {
			service, _ := newTestService(t)
			action, state := "", service.shards.Get(tilestest.Shard)
			service.options.HaltShard = func(ct.ShardName, string) { action += "halt" }
			service.options.EndTerm = func(_ ct.ShardName, signed ct.TreeHead, _ string) { action += fmt.Sprint("end at ", signed.Size) }
			service.options.DescribeShard = func(context.Context, ct.ShardName) (writeset.Description, error) {
				return writeset.Description{Head: head.Authenticate(state.signer.Signer)}, nil
			}
			detector := &conflictDetector{service: service, shard: state, publishToSource: func(context.Context, publication) error { return result }}
			require.ErrorIs(t, detector.publish(t.Context(), publication{head: head}), result)
			require.Equal(t, expectedAction, action, result)
			require.Equal(t, expectedAction == "halt", state.hasForked.Load(), result)
		}
	}
}
