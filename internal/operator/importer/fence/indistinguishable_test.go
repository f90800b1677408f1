package fence

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func signCurrentCheckpoint(signer *ct.Signer) *ct.Checkpoint {
	return new(testutil.Must(signer.SignCheckpoint(ct.TreeHead{Size: 1, Timestamp: ct.NewTimestamp(time.Now())})))
}

func TestSynchronizedCopyIsNotTakenForTheSource(t *testing.T) {
	signer := tilestest.NewLog(t).Signer
	synctest.Test(t, func(t *testing.T) {
		var copied atomic.Pointer[ct.Checkpoint]
		copied.Store(signCurrentCheckpoint(signer))
		time.AfterFunc(time.Minute, func() { copied.Store(signCurrentCheckpoint(signer)) })
		err := WaitForNextCheckpoint(t.Context(), signer.Log, func(context.Context, string) ([]byte, error) { return copied.Load().Note, nil }, copied.Load().TreeHead)
		testutil.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestObservationDetectsRunningSourceThatNeverRepublishes(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(1)
	synctest.Test(t, func(t *testing.T) {
		final, err := NewObservationFence(DefaultMinCheckpointAge)(t.Context(), log.Signer.Log, func(context.Context, string) ([]byte, error) {
			return log.LatestCheckpoint(tilestest.Shard).Note, nil
		})
		log.GrowTo(2)
		testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, err != nil || final.Size == 2) })
	})
}
