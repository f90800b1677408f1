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
)

// attractLeadership asks the leader for its role if over three quarters of the recent writes came through this member.
// Each of those pays a round trip to the leader, and a commit notification. It needs lifecycleMutex.
func (m *Member) attractLeadership(ctx context.Context, current *instance) {
	writeCount := current.Server.KV().Rev() - current.shareStartRevision
	if writeCount < minShareWriteCount || time.Since(current.shareStartTime) < minShareDuration {
		return
	}
	current.shareStartRevision, current.shareStartTime = current.shareStartRevision+writeCount, time.Now()
	if 4*m.swapCount.Swap(0) > 3*writeCount && !current.isLeader() && !m.hasResigned.Load() && !m.options.Monitor.IsLate(m.options.Name) {
		current.raftNode.TransferLeadership(ctx, current.Server.Lead(), uint64(current.Server.MemberID()))
	}
}

// Resign transfers etcd's leadership, if this member has it. The member never asks for it again.
func (m *Member) Resign(ctx context.Context) error {
	m.hasResigned.Store(true)
	return m.YieldLeadership(ctx)
}

// YieldLeadership transfers etcd's leadership to a working voter. Only after Resign may that one be late.
func (m *Member) YieldLeadership(ctx context.Context) error {
	current := m.current.Load()
	if current == nil || !current.isLeader() {
		return nil
	}
	for _, acceptsLate := range []bool{false, m.hasResigned.Load()} {
		for _, voter := range sortByPreference(current.listVoters(), m.options.ListPreferredLeaders()) {
			if name := topology.NodeName(voter.Name); m.peers.isWorking(name, current.Server.AppliedIndex()) && (acceptsLate || !m.options.Monitor.IsLate(name)) {
				return current.Server.MoveLeader(ctx, uint64(current.Server.MemberID()), uint64(voter.ID))
			}
		}
	}
	return nil
}
