package simulation

import (
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// One spare cannot replace both members, so the new write set keeps a failed one.
func TestSpareReplacesOneOfTwoFailedMembers(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 6, 5)
	for _, h := range w.hosts[3:5] {
		h.crash()
		h.setState(topology.StateDown)
	}
	w.expectWriteSetWithin(15*time.Second, "A", "B", "C", "D", "F")
	w.hosts[2].restart()
	w.expect(w.repeatUntil(5*time.Second, func() bool { return w.hosts[2].getReplica().IsFollowing() }, func() {}), "the restarted member to recover")
	w.expectReceipts(2)
}

func TestWriteSetGrowsBesideFailedMember(t *testing.T) {
	t.Parallel()
	w := startWorld(t, 5, 3)
	w.hosts[2].crash()
	w.hosts[2].setState(topology.StateDown)
	configureHosts(protocol.Settings{Revision: 2, WriteSetSize: 5}, w.hosts...)
	w.expectWriteSetWithin(15*time.Second, "A", "B", "C", "D", "E")
}
