package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// Such a snapshot has no record of any shard. See journal/bug-lock-restore-stops-newer-shard.md.
func TestShardResumesAfterLockIsRestoredFromBeforeItsCreation(t *testing.T) {
	t.Parallel()
	w, a, _, _ := startSchedule(t, 3)
	w.lock.value = nil
	hasResumed := w.obtainReceipts(1, 30*time.Second)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasResumed) })
	w.expect(a.runRecover(nil) == nil, "recover to succeed")
	w.expectRecovery()
}

// startTwoShards returns a cluster whose first shard, which the checker follows, is the newer one.
func startTwoShards(t *testing.T) (_ *world, olderShard *ct.Signer) {
	olderShard = newOtherSigners(2)[0]
	w := newWorld(1, 3, 3, olderShard)
	closeAfterTest(t, w)
	w.runFor(10 * time.Millisecond)
	require.NoError(t, w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(olderShard.Name, done) }))
	w.createShard()
	w.expectReceipts(3)
	return w, olderShard
}

func TestShardResumesOnARestoredLockWithAnOlderShard(t *testing.T) {
	t.Parallel()
	w, olderShard := startTwoShards(t)
	olderLock := w.otherLocks[olderShard.ID]
	w.lock.value, olderLock.value = nil, olderLock.history[0]
	w.expect(w.obtainReceipts(1, 5*time.Second), "a receipt")
	w.expectRecovery()
}

func TestShardDoesNotResumeOnAWipedOrOtherLock(t *testing.T) {
	t.Parallel()
	for name, replaceLock := range map[string]func(w *world, olderLock *lock){
		"wiped lock": func(_ *world, olderLock *lock) { olderLock.value = nil },
		"other lock with the older shard": func(w *world, _ *lock) {
			for _, h := range w.hosts {
				h.restart()
				w.runFor(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, olderShard := startTwoShards(t)
			for _, h := range w.hosts {
				h.isLockBlocked = true
			}
			w.runFor(time.Second)
			w.lock.value = nil
			replaceLock(w, w.otherLocks[olderShard.ID])
			for _, h := range w.hosts {
				h.isLockBlocked = false
			}
			w.expectNoSignature()
			w.expect(w.lock.value == nil, "no record")
			w.runRecoverWithRetries()
			w.expectRecovery()
		})
	}
}
