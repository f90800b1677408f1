package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// returnMemberUnderLoad restarts a member after 3 s, and reports whether it follows the log 5 s later. The sizes have the
// proportions of production at 100,000 entries/s: the log grows by about 24 chunks a second, a pull has 6, and the sequencer retains 32.
func returnMemberUnderLoad(t *testing.T, readDuration time.Duration) (isFollowing bool) {
	const chunkBytes, entryInterval = 1000, 4 * time.Millisecond
	w := newWorld(1, 3, 3)
	closeAfterTest(t, w)
	w.limits.RetainedBytes = 32 * chunkBytes
	for _, h := range w.hosts {
		h.maxChunkBytes, h.maxPullBytes = chunkBytes, 6*chunkBytes
		h.restart()
	}
	w.createShard()
	w.network.intercept = func(m message) bool {
		read := m.request.GetReadTail()
		if read != nil {
			read.AcceptsBlocks = false // The simulation's entries compress better than certificates.
			w.schedule(readDuration, m.deliver)
		}
		return read != nil
	}
	sequencer, member := w.hosts[0], w.hosts[2]
	submitEntries := func(duration time.Duration) {
		for deadline := w.elapsed + duration; w.violation == nil && w.elapsed < deadline; w.runFor(entryInterval) {
			sequencer.submitNew()
		}
	}
	member.crash()
	submitEntries(3 * time.Second)
	member.start()
	submitEntries(5 * time.Second)
	isFollowing = member.getReplica().IsFollowing()
	w.expect(w.runUntil(time.Minute, member.getReplica().IsFollowing), "the member to catch up after the load")
	return isFollowing
}

func TestMemberCatchesUpAtPeakRateWithFastReads(t *testing.T) {
	t.Parallel()
	require.True(t, returnMemberUnderLoad(t, 50*time.Millisecond))
}

// A read took 200 ms on busy machines. See journal/bug-catch-up-at-peak-rate.md.
func TestMemberCatchesUpAtPeakRateWithSlowReads(t *testing.T) {
	t.Parallel()
	isFollowing := returnMemberUnderLoad(t, 200*time.Millisecond)
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, isFollowing) })
}
