package member

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

// Raft's own election starts after a random 1 to 2 s, so that an overloaded leader stays. A failed
// one is replaced sooner, once a transaction waits for it. An election is safe at any time, so these
// timeouts affect liveness only. See journal/overlapping-failures.md and journal/lock-cost.md.
const (
	heartbeatInterval = 100 * time.Millisecond
	// stallTimeout is how often a pending transaction makes the voters probe the leader.
	stallTimeout = 100 * time.Millisecond
	// probeTimeout applies to a silent leader. A crashed one refuses the probe at once.
	probeTimeout = 300 * time.Millisecond
	// silenceTimeout ends a probe early: it is the shortest silence after which a leader is replaced.
	silenceTimeout = stallTimeout + probeTimeout
	// campaignStagger separates the pre-votes of consecutive voters, and voteTimeout is how long
	// they leave to a candidate that has won one. Both grow by the round trip, and double with each further vote.
	campaignStagger = 30 * time.Millisecond
	voteTimeout     = 100 * time.Millisecond
	statusInterval  = 5 * time.Millisecond
)

// raftLog is the part of etcd's server that an election uses.
type raftLog interface {
	// Term is that of the last applied entry, so it grows only when a new leader commits.
	Term() uint64
	CommittedIndex() uint64
}

// raftNode is the part of raft.Node that an election uses. Its errors mean that
// the context has ended or etcd has stopped.
type raftNode interface {
	Status() raft.Status
	Step(context.Context, *raftpb.Message) error
	Campaign(context.Context) error
}

// election is one voter's part in replacing failedLeader, which led in failedTerm.
type election struct {
	log          raftLog
	node         raftNode
	failedLeader types.ID
	failedTerm   uint64
}

// watchLeader replaces each leader that fails until ctx ends.
func (m *Member) watchLeader(ctx context.Context, current *instance) {
	for ctx.Err() == nil {
		m.replaceFailedLeader(ctx, current)
		wait.Sleep(ctx, stallTimeout)
	}
}

// replaceFailedLeader starts an election on all other voters, if a majority cannot reach the leader.
func (m *Member) replaceFailedLeader(ctx context.Context, current *instance) {
	term, leader := current.Server.Term(), current.Server.Cluster().Member(cmp.Or(current.Server.Leader(), types.ID(current.lastLeaderID.Load())))
	if leader == nil || current.isLeader() || !m.probeMutex.TryLock() {
		return
	}
	// The delay bounds the rate of probes, however many transactions are pending.
	defer func(unlockTime time.Time) { time.AfterFunc(time.Until(unlockTime), m.probeMutex.Unlock) }(time.Now().Add(stallTimeout / 2))
	// The calls outlive the transaction, whose caller may try another member.
	ctx = context.WithoutCancel(ctx)
	voters := current.listVoters()
	probe := func(ctx context.Context, voter topology.NodeName) (*lockpb.ProbeResponse, error) {
		return m.peers.newClient(voter).Probe(ctx, &lockpb.ProbeRequest{Node: leader.Name})
	}
	if !(election{current.Server, current.raftNode, leader.ID, term}).confirmFailure(ctx, voters, probe) {
		return
	}
	for _, voter := range voters {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			// After an error, the next probes repeat the request.
			_, _ = m.peers.newClient(topology.NodeName(voter.Name)).StartElection(ctx, &lockpb.ElectionRequest{FailedTerm: term, FailedLeaderId: uint64(leader.ID)})
		}()
	}
}

// confirmFailure reports whether a majority of voters fails to reach the leader, and it has
// stopped committing. It returns once the outcome is certain, so a silent voter does not delay it.
func (e election) confirmFailure(
	ctx context.Context, voters []*membership.Member, probe func(context.Context, topology.NodeName) (*lockpb.ProbeResponse, error),
) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+stallTimeout)
	defer cancel()
	// The last messages of a failed leader arrive within stallTimeout. One that commits later is only slow.
	committedIndexes := make(chan uint64, 1)
	timer := time.AfterFunc(stallTimeout, func() { committedIndexes <- e.log.CommittedIndex() })
	defer timer.Stop()
	candidates := e.listCandidates(voters)
	responses := make(chan *lockpb.ProbeResponse, len(candidates))
	for _, candidate := range candidates {
		go func() {
			response, _ := probe(ctx, topology.NodeName(candidate.Name)) // It is nil for an unreachable voter.
			responses <- response
		}()
	}
	for failureCount, pendingCount := 0, len(candidates); failureCount <= len(voters)/2; pendingCount-- {
		if failureCount+pendingCount <= len(voters)/2 {
			return false
		}
		if (<-responses).GetHasFailed() {
			failureCount++
		}
	}
	return timer.Stop() || <-committedIndexes == e.log.CommittedIndex()
}

func (e election) listCandidates(voters []*membership.Member) []*membership.Member {
	return slices.DeleteFunc(slices.Clone(voters), func(voter *membership.Member) bool { return voter.ID == e.failedLeader })
}

// sortByPreference lets the sequencer's successor campaign first. On the leader's node, each of its transactions saves a round trip.
func sortByPreference(voters []*membership.Member, preferred []topology.NodeName) []*membership.Member {
	reversed := slices.Clone(preferred)
	slices.Reverse(reversed) // The index of any other node is -1.
	return slices.SortedStableFunc(slices.Values(voters), func(x, y *membership.Member) int {
		return slices.Index(reversed, topology.NodeName(y.Name)) - slices.Index(reversed, topology.NodeName(x.Name))
	})
}

// runCampaigns campaigns once per round, in the order of voters, until a new leader commits
// or ctx ends. All voters start it at about the same time.
func (e election) runCampaigns(ctx context.Context, voters []*membership.Member, roundTrip time.Duration) {
	status, candidates := e.node.Status(), e.listCandidates(voters)
	rank := slices.IndexFunc(candidates, func(voter *membership.Member) bool { return uint64(voter.ID) == status.ID })
	if rank < 0 || e.log.Term() > e.failedTerm || status.Lead != raft.None && status.Lead != uint64(e.failedLeader) {
		return // The caller does not know of the new leader yet.
	}
	// A voter that has a leader ignores candidates. The new term keeps it from following
	// that leader again, which may receive nothing but still send heartbeats.
	term, vote := e.failedTerm+1, raft.None
	_ = e.node.Step(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	// The start of a turn lets the other voters forget the leader too.
	turnDuration := campaignStagger + roundTrip
	offset, roundDuration := campaignStagger/2+time.Duration(rank)*turnDuration, time.Duration(len(candidates))*turnDuration
	campaignTime, voteCount := time.Now().Add(offset), 0
	for wait.Sleep(ctx, statusInterval) && e.log.Term() <= e.failedTerm {
		switch status = e.node.Status(); {
		case status.GetTerm() != term || status.GetVote() != vote:
			term, vote, voteCount = status.GetTerm(), status.GetVote(), voteCount+1
			campaignTime = time.Now().Add(((voteTimeout+roundTrip)/2 + offset) << voteCount)
		case status.Lead == raft.None && !time.Now().Before(campaignTime):
			// A campaign starts with a pre-vote, so a voter whose log is behind interrupts no other.
			_ = e.node.Campaign(ctx)
			campaignTime = time.Now().Add(roundDuration << voteCount)
		}
	}
}
