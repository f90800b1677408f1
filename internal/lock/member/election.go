package member

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"

	"navarretrust.example/tilelog/internal/lock/lockpb"
	"navarretrust.example/tilelog/internal/topology"
)

// Raft's own election starts after a random 400 to 800 ms, and takes as long again
// after a split vote. These timeouts let a stalled transaction start one earlier.
// An election is safe at any time, so they affect liveness only.
const (
	// stallTimeout is the age of a transaction at which the voters probe the leader.
	stallTimeout = 100 * time.Millisecond
	// probeTimeout applies to a silent leader. A crashed one refuses the probe at once.
	// With stallTimeout it equals the shortest silence after which Raft replaces a leader.
	probeTimeout = 300 * time.Millisecond
	// campaignTimeout is how long the first candidate has before the next one is asked.
	campaignTimeout = 150 * time.Millisecond
)

// replaceFailedLeader makes one voter at a time campaign, if a majority cannot reach
// the leader. All callers use the same order, so their candidates do not compete.
func (m *Member) replaceFailedLeader(ctx context.Context, current *instance) {
	if !m.electionMutex.TryLock() {
		return
	}
	defer m.electionMutex.Unlock()
	// The election outlives the transaction that started it, whose caller may try another member.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	term, leader := current.Server.Term(), current.Server.Cluster().Member(cmp.Or(current.Server.Leader(), types.ID(current.lastLeaderID.Load())))
	if leader == nil || current.isLeader() {
		return
	}
	// The last messages of a failed leader arrive within stallTimeout. One that commits later is only slow.
	committedIndexes := make(chan uint64, 1)
	timer := time.AfterFunc(stallTimeout, func() { committedIndexes <- current.Server.CommittedIndex() })
	candidates := m.listCandidates(ctx, current.listVoters(), leader)
	if !timer.Stop() && <-committedIndexes < current.Server.CommittedIndex() && current.Server.Leader() == leader.ID {
		return
	}
	runCampaigns(2*len(candidates), func(i int) (isDone bool) {
		// Term is that of the last applied entry, so it grows only when a new leader commits.
		isDone = current.Server.Term() > term
		if !isDone && !current.hasLeaderOtherThan(uint64(leader.ID)) {
			// The first term is a new one, because Raft otherwise ignores the request during its own pre-vote.
			request := &lockpb.CampaignRequest{RaftTerm: term + 1 + uint64(i), FailedTerm: term, FailedLeaderId: uint64(leader.ID)}
			go m.peers.newClient(candidates[i%len(candidates)]).Campaign(ctx, request) //nolint:errcheck // The next candidate follows any failure.
		}
		return isDone
	})
}

// runCampaigns calls campaign up to count times, until it reports isDone. A candidate whose
// log is behind loses, and every campaign aborts the previous one, so each gets more time.
func runCampaigns(count int, campaign func(index int) (isDone bool)) {
	for i := 0; i < count && !campaign(i); i++ {
		time.Sleep(time.Duration(i+1) * campaignTimeout)
	}
}

// listCandidates returns the sorted voters that fail to reach leader, or nil unless they are a majority.
func (m *Member) listCandidates(ctx context.Context, voters []*membership.Member, leader *membership.Member) []topology.NodeName {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+stallTimeout)
	defer cancel()
	candidates := make([]topology.NodeName, len(voters))
	var probes sync.WaitGroup
	for i, voter := range voters {
		if name := topology.NodeName(voter.Name); voter.ID != leader.ID {
			probes.Go(func() {
				if response, _ := m.peers.newClient(name).Probe(ctx, &lockpb.ProbeRequest{Node: leader.Name}); response.GetHasFailed() {
					candidates[i] = name
				}
			})
		}
	}
	probes.Wait()
	if candidates = slices.DeleteFunc(candidates, func(name topology.NodeName) bool { return name == "" }); len(candidates) <= len(voters)/2 {
		return nil
	}
	slices.Sort(candidates)
	return candidates
}

func (i *instance) hasLeaderOtherThan(id uint64) bool {
	leader := i.Server.Lead()
	return leader != 0 && leader != id
}

// startCampaign starts an election as a leadership transfer does, unless Raft has passed term.
func (i *instance) startCampaign(ctx context.Context, term uint64) error {
	return i.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(i.Server.MemberID())), Term: &term})
}
