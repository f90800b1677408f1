package evidence

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestMergeDelayFollowsTheMonitoringPrefixOfAnAddedShard(t *testing.T) {
	log, expected := tilestest.NewLog(t), true
	service := testutil.Must(NewService(Options{
		Sources: config.OutsideEvidence{Mirror: startCheckpointOnlyBucket(t, nil)}, Tiles: log.NewReader(), Logger: slog.New(slog.DiscardHandler),
		IsMonitored: func(ct.ShardName) bool { return expected },
	}))
	require.NoError(t, service.AddShard(log.Signer))
	for _, next := range []bool{false, true, true} {
		require.Equal(t, expected, service.GetMonitoredCheckpoint(tilestest.Shard).IsMonitored)
		expected = next
		service.RefreshMonitoring()
	}
}
