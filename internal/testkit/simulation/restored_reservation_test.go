package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// A created shard resumes on such a lock, because it has an older one. See journal/bug-lock-loss-during-import-blocks-restarts.md.
func TestReservationOfAnImportReturnsAfterARestoreOfTheLock(t *testing.T) {
	t.Parallel()
	olderShard := newOtherSigners(2)[0]
	w := newWorld(1, 3, 3, olderShard)
	closeAfterTest(t, w)
	w.runFor(10 * time.Millisecond)
	require.NoError(t, w.runCommand(func(done func(error)) { w.hosts[0].process.machine.Create(olderShard.Name, done) }))
	source := reserveImport(w)
	w.runFor(time.Second)
	require.NotNil(t, w.lock.value)
	w.lock.value = nil
	w.runFor(30 * time.Second)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, w.lock.value) })

	// This is the step that `recover` repeats.
	require.NoError(t, w.runCommand(func(done func(error)) { w.hosts[0].process.machine.ReserveImport(shardName, done) }))
	require.NotNil(t, w.lock.value)
	require.NoError(t, source.runCutover(w.hosts[0]))
}
