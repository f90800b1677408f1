package evidence

import (
	"context"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/evidence/witness"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

type fixedResultSource struct {
	source
	err error
}

func (s fixedResultSource) Publish(context.Context, ct.Checkpoint) error { return s.err }

func TestOnlySignedProofHalts(t *testing.T) {
	for name, test := range map[string]struct {
		results                                  []error
		expectedConflictCount, expectedHaltCount int
	}{
		"timeouts":                   {[]error{context.DeadlineExceeded, context.DeadlineExceeded}, 0, 0},
		"transient witness refusal":  {[]error{witness.ErrInconsistent, nil, witness.ErrInconsistent}, 0, 0},
		"persistent witness refusal": {[]error{witness.ErrInconsistent, witness.ErrInconsistent}, 1, 0},
		"repaired witness":           {[]error{witness.ErrInconsistent, witness.ErrInconsistent, nil}, 0, 0},
		"signed proof of a fork":     {[]error{tree.ErrFork}, 1, 1},
	} {
		service, _ := newTestService(t)
		haltCount := 0
		service.options.HaltShard = func(ct.ShardName, string) { haltCount++ }
		detector := &conflictDetector{service: service, shardName: tilestest.Shard}
		var checkpoint ct.Checkpoint
		for _, result := range test.results {
			checkpoint.Timestamp += ct.Timestamp(warningLag.Milliseconds())
			detector.source = fixedResultSource{err: result}
			require.ErrorIs(t, detector.Publish(t.Context(), checkpoint), result, name)
		}
		require.Equal(t, test.expectedConflictCount, testutil.CollectAndCount(service.metrics.conflict), name)
		require.Equal(t, test.expectedHaltCount, haltCount, name)
	}
}
