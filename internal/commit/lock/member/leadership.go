package member

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	// A member's share of the transactions is computed over at least this many writes and this time.
	minShareWriteCount = 8
	minShareDuration   = time.Second
	// resignationDuration is how long a member does not ask for the leadership after Resign.
	resignationDuration = time.Minute
)

// attractLeadership asks the leader for its role if over three quarters of the recent writes were this node's.
// Each of those pays a round trip to the leader, and a commit notification. It needs lifecycleMutex.
func (m *Member) attractLeadership(ctx context.Context, current *instance) {
	writeCount := current.Server.KV().Rev() - current.shareStartRevision
	if writeCount < minShareWriteCount || time.Since(current.shareStartTime) < minShareDuration {
		return
	}
	current.shareStartRevision, current.shareStartTime = current.shareStartRevision+writeCount, time.Now()
	if 4*m.swapCount.Swap(0) > 3*writeCount && !current.isLeader() && time.Since(*m.resignationTime.Load()) > resignationDuration {
		current.raftNode.TransferLeadership(ctx, current.Server.Lead(), uint64(current.Server.MemberID()))
	}
}

// Resign transfers etcd's leadership, if this member has it.
func (m *Member) Resign(ctx context.Context) error {
	m.resignationTime.Store(new(time.Now()))
	current := m.current.Load()
	if current == nil || !current.isLeader() {
		return nil
	}
	for _, voter := range current.listVoters() {
		if m.peers.isWorking(topology.NodeName(voter.Name), current.Server.AppliedIndex()) {
			return current.Server.MoveLeader(ctx, uint64(current.Server.MemberID()), uint64(voter.ID))
		}
	}
	return nil
}
