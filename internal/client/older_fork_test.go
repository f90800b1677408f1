package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-monitor-misses-smaller-older-fork.md.
func TestMonitorRecordsAnOlderForkThatAnswersFirst(t *testing.T) {
	original, directory := startLog(t, nil), t.TempDir()
	original.GrowTo(500)
	fork := startLog(t, original.Signer)
	fork.GrowTo(10)
	fork.appendCertificate(t, "fork")
	require.NoError(t, runChecks(t, newTestMonitor(t, original, directory), original))

	restarted, older := newTestMonitor(t, original, directory), view{Checkpoint: fork.LatestCheckpoint(tilestest.Shard)}
	older.Timestamp = restarted.history.latest.Timestamp - 1
	require.ErrorContains(t, restarted.history.addView(t.Context(), older), "is behind the saved checkpoint")
	err := runChecks(t, restarted, original)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.ErrorIs(t, err, ErrInconsistent) })

	require.ErrorIs(t, restarted.history.addView(t.Context(), older), ErrInconsistent, "the next round detects the fork")
}
