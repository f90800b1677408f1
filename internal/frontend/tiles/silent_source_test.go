package tiles_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
)

func TestSealedTileIsReadWhileTheWriteSetIsSilent(t *testing.T) {
	log := tilestest.NewLog(t)
	log.GrowTo(ct.SegmentSize)
	log.SealSegments()
	log.IsWriteSetSilent.Store(true)
	for _, isLatestUnknown := range []bool{false, true} {
		log.IsLatestUnknown.Store(isLatestUnknown)
		synctest.Test(t, func(t *testing.T) {
			// This is what a failed checkpoint read leaves of a request's time.
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			tile := ct.Tile{Kind: ct.HashTile, Width: ct.TileWidth}
			content, err := log.NewReader().ReadTile(ctx, shard, tile)
			require.NoError(t, err)
			require.Equal(t, log.BuildTile(tile), content)
		})
	}
}
