package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/evidence/evidencepb"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

// The members name a node as the sequencer from its fence on, but only the end of its takeover clears the collector.
func TestOnlyAServingSequencerReturnsCosignatures(t *testing.T) {
	f := newWitnessFixture(t)
	require.NoError(t, f.publishCheckpoint(t.Context(), 0, 1000))
	for _, isServing := range []bool{true, false} {
		f.service.options.GetServedHead = func(ct.ShardName) (protocol.Head, bool) { return protocol.Head{}, isServing }
		response, err := cosignatureServer{service: f.service}.ReadCheckpoint(t.Context(), &evidencepb.ReadCheckpointRequest{Shard: string(tilestest.Shard)})
		require.NoError(t, err)
		require.True(t, response.HasWitnesses)
		require.Equal(t, isServing, len(response.Note) > 0)
	}
}
