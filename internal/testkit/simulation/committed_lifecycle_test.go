package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

func TestHeadsReportAFreezeOnlyAfterItsCommit(t *testing.T) {
	t.Parallel()
	w, a, b, _ := startSchedule(t, 3)
	a.process.machine.Freeze(shardName, func(error) {})
	w.expect(w.runUntil(time.Minute, func() bool { return b.getReplica().Head().Lifecycle == protocol.Frozen }), "a frozen head")
	w.expect(b.getReplica().Head().CommittedLifecycle == protocol.Active, "no committed freeze in the first frozen head")
	w.runFor(2 * time.Second)
	w.expect(b.getReplica().Head().CommittedLifecycle == protocol.Frozen, "a committed freeze in a later head")
}
