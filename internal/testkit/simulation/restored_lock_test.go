package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Such a snapshot has no record of the shard. See journal/bug-lock-restore-stops-newer-shard.md.
func TestShardResumesAfterLockIsRestoredFromBeforeItsCreation(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.lock.value = nil
	hasResumed := w.obtainReceipts(1, 30*time.Second)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasResumed) })
	w.expect(a.runRecover(nil) == nil, "recover to succeed")
	w.expectRecovery()
}
