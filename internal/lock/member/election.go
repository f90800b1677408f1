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

	"navarretrust.example/tilelog/internal/lock/lockpb"
	"navarretrust.example/tilelog/internal/topology"
	"navarretrust.example/tilelog/internal/wait"
)

// Raft's own election starts after a random 400 to 800 ms, and takes as long again
// after a split vote. These timeouts let a stalled transaction start one earlier.
// An election is safe at any time, so they affect liveness only.
// See journal/overlapping-failures.md.
const (
	// stallTimeout is how often a pending transaction makes the voters probe the leader.
	stallTimeout = 100 * time.Millisecond
	// probeTimeout applies to a silent leader. A crashed one refuses the probe at once.
	// With stallTimeout it equals the shortest silence after which Raft replaces a leader.
	probeTimeout = 300 * time.Millisecond
	// campaignStagger separates the campaigns of consecutive voters in the first round.
	campaignStagger = 30 * time.Millisecond
)

// raftServer is the part of etcd that an election uses.
type raftServer interface {
	MemberID() types.ID
	Leader() types.ID
	// Term is that of the last applied entry, so it grows only when a new leader commits.
	Term() uint64
	CommittedIndex() uint64
	Process(context.Context, *raftpb.Message) error
}

// election is one voter's part in replacing failedLeader, which led in failedTerm.
type election struct {
	server       raftServer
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
	if !(election{current.Server, leader.ID, term}).confirmFailure(ctx, voters, probe) {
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
	timer := time.AfterFunc(stallTimeout, func() { committedIndexes <- e.server.CommittedIndex() })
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
	return timer.Stop() || <-committedIndexes == e.server.CommittedIndex()
}

func (e election) listCandidates(voters []*membership.Member) []*membership.Member {
	return slices.DeleteFunc(slices.Clone(voters), func(voter *membership.Member) bool { return voter.ID == e.failedLeader })
}

// runCampaigns campaigns once per round, in the order of voters, until a new leader commits
// or ctx ends. All voters start it at about the same time. The stagger doubles with each round,
// so that a slow election is not interrupted forever.
func (e election) runCampaigns(ctx context.Context, voters []*membership.Member) {
	candidates := e.listCandidates(voters)
	rank := slices.IndexFunc(candidates, func(voter *membership.Member) bool { return voter.ID == e.server.MemberID() })
	if leader := e.server.Leader(); rank < 0 || e.server.Term() > e.failedTerm || leader != 0 && leader != e.failedLeader {
		return // The caller does not know of the new leader yet.
	}
	// A voter that has a leader ignores candidates. The new term keeps it from following
	// that leader again, which may receive nothing but still send heartbeats.
	e.sendLocalMessage(ctx, raftpb.MsgForgetLeader, e.failedTerm+1)
	for turn := 0; ctx.Err() == nil && e.server.Term() <= e.failedTerm; turn++ {
		// The first half of a turn lets the other voters forget the leader too.
		halfTurn := campaignStagger << (turn / len(candidates)) / 2
		if wait.Sleep(ctx, halfTurn) && turn%len(candidates) == rank && e.server.Leader() == 0 {
			// This campaign starts with a pre-vote, so a voter whose log is behind interrupts no other.
			e.sendLocalMessage(ctx, raftpb.MsgHup, 0)
		}
		wait.Sleep(ctx, halfTurn)
	}
}

// sendLocalMessage names a local thread as the sender, because Raft drops MsgHup from any other.
// A term of zero means the current one.
func (e election) sendLocalMessage(ctx context.Context, messageType raftpb.MessageType, term uint64) {
	// An error means that ctx has ended or etcd has stopped.
	_ = e.server.Process(ctx, &raftpb.Message{Type: messageType.Enum(), From: new(raft.LocalAppendThread), To: new(uint64(e.server.MemberID())), Term: &term})
}
