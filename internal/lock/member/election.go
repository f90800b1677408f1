package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"navarretrust.example/tilelog/internal/lock/lockpb"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

// Raft's own election starts after a random 400 to 800 ms, and takes as long again
// after a split vote. These timeouts let a stalled transaction start one earlier.
// An election is safe at any time, so they affect liveness only.
const (
	// stallTimeout is the age of a transaction at which the voters probe the leader.
	stallTimeout = 100 * time.Millisecond
	// probeTimeout applies to a silent leader. A crashed one refuses the probe at once.
	probeTimeout = 400 * time.Millisecond
	// campaignTimeout is how long each candidate has before the next one is asked.
	campaignTimeout = 100 * time.Millisecond
)

// replaceFailedLeader makes one voter at a time campaign, if a majority cannot reach
// the leader. All callers use the same order, so their candidates do not compete.
func (m *Member) replaceFailedLeader(ctx context.Context, current *instance) {
	if !m.electionMutex.TryLock() {
		return
	}
	defer m.electionMutex.Unlock()
	term, leader, voters := current.Server.Term(), current.Server.Cluster().Member(current.Server.Leader()), current.listVoters()
	if leader == nil || current.isLeader() {
		return
	}
	candidates := make([]topology.NodeName, len(voters))
	var probes sync.WaitGroup
	for i, voter := range voters {
		if name := topology.NodeName(voter.Name); voter.ID != leader.ID {
			probes.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, probeTimeout+campaignTimeout)
				defer cancel()
				if response, _ := m.peers.newClient(name).Probe(ctx, &lockpb.ProbeRequest{Node: leader.Name}); response.GetHasFailed() {
					candidates[i] = name
				}
			})
		}
	}
	probes.Wait()
	if candidates = slices.DeleteFunc(candidates, func(name topology.NodeName) bool { return name == "" }); len(candidates) <= len(voters)/2 {
		return
	}
	slices.Sort(candidates)
	// A candidate whose log is behind loses, and raises the term by one. The first term is
	// a new one, because Raft otherwise ignores the request during its own pre-vote.
	for i, name := range candidates {
		if elected := current.Server.Leader(); elected != 0 && elected != leader.ID {
			return
		}
		go m.peers.newClient(name).Campaign(ctx, &lockpb.CampaignRequest{RaftTerm: term + 1 + uint64(i)}) //nolint:errcheck // The next candidate follows any failure.
		wait.Sleep(ctx, campaignTimeout)
	}
}

// startCampaign starts an election as a leadership transfer does, unless Raft has passed term.
func (i *instance) startCampaign(ctx context.Context, term uint64) error {
	return i.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(i.Server.MemberID())), Term: &term})
}
