package fence

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestObservationDetectsRunningSourceThatNeverRepublishes(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(1)
	synctest.Test(t, func(t *testing.T) {
		final, err := NewObservationFence(DefaultMinCheckpointAge)(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			return log.LatestCheckpoint(tilestest.Shard).Note, nil
		}, acceptTree)
		log.GrowTo(2)
		testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, err != nil || final.Size == 2) })
	})
}
