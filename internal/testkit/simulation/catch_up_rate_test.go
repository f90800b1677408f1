package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// All disks are equally slow. See journal/bug-catch-up-slower-than-log.md.
func TestMemberCatchesUpAtTheHighestRateThatIsAdmitted(t *testing.T) {
	t.Parallel()
	w, a, _, c := startSchedule(t, 3)
	for _, h := range w.hosts {
		h.maxSyncDelay = 40 * time.Millisecond
	}
	// The copy is as long as that of entries that do not compress.
	w.network.intercept = func(m message) bool {
		if read := m.request.GetReadTail(); read != nil {
			read.AcceptsBlocks = false
		}
		return false
	}
	saturate := func(duration time.Duration) {
		for deadline := w.elapsed + duration; w.elapsed < deadline; w.runFor(time.Millisecond) {
			a.submitNew()
		}
	}
	c.crash()
	saturate(time.Second)
	c.start()
	saturate(5 * time.Second)
	wasFollowing := c.getReplica().IsFollowing()
	w.runUntil(time.Minute, c.getReplica().IsFollowing)
	require.True(t, c.getReplica().IsFollowing(), "the member catches up once the load stops")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.True(t, wasFollowing) })
}
