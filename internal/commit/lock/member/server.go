package member

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

type memberServer struct {
	lockpb.UnimplementedMemberServer
	member *Member
}

func (s *memberServer) GetStatus(ctx context.Context, _ *lockpb.StatusRequest) (*lockpb.Status, error) {
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	current := s.member.current.Load()
	if current != nil && current.raftNode.isHung() {
		return nil, errNotServing // Its state is out of date, and it can take no part in a cold start.
	}
	status := &lockpb.Status{}
	if current != nil && current.hasLeader() {
		status = current.describeCluster()
	}
	status.BootId, status.IsIdle, status.YieldCount = s.member.bootID, s.member.isIdle(), s.member.yieldCount.Load()
	return status, nil
}

func (s *memberServer) Join(ctx context.Context, request *lockpb.JoinRequest) (*lockpb.JoinResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	// A clone cannot evict its original, which answers at the registered address.
	name := peer.CallerName(ctx)
	if s.member.peers.pollPeer(ctx, name).GetBootId() != request.BootId {
		return nil, status.Errorf(codes.Unavailable, "the caller does not answer at the registered address of %s", name)
	}
	return s.member.admitLearner(ctx, name, request.PeerUrl)
}

func (s *memberServer) Promote(ctx context.Context, request *lockpb.PromoteRequest) (*lockpb.PromoteResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	return &lockpb.PromoteResponse{}, s.member.promoteLearner(ctx, request.MemberId)
}

func (s *memberServer) Collect(ctx context.Context, _ *lockpb.CollectRequest) (*lockpb.Records, error) {
	m := s.member
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	m.lifecycleMutex.Lock()
	defer m.lifecycleMutex.Unlock()
	if ctx.Err() != nil || !m.isIdle() {
		return nil, fmt.Errorf("%s has found a leader", m.options.Name)
	}
	m.stopInstance()
	records := recordSet{}
	m.readRecords(records, "")
	return &lockpb.Records{Values: records}, nil
}

func (s *memberServer) Probe(ctx context.Context, request *lockpb.ProbeRequest) (*lockpb.ProbeResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	current := s.member.getServingInstance()
	if current == nil {
		return nil, errNotServing // The caller may still list a restarted node as a voter.
	}
	if !current.hasLeader() {
		return &lockpb.ProbeResponse{HasFailed: true}, nil // Raft's own election has begun, and may end in a split vote.
	}
	ctx, cancel := context.WithTimeout(ctx, min(probeTimeout, silenceTimeout-current.raftNode.getLeaderSilence())+s.member.options.Monitor.GetAllowance())
	defer cancel()
	// A node that has restarted or resigned answers, but is no longer the leader.
	leader, _ := s.member.peers.newClient(topology.NodeName(request.Node)).GetStatus(ctx, &lockpb.StatusRequest{}) // It is nil after an error.
	return &lockpb.ProbeResponse{HasFailed: !leader.GetIsLeader() || leader.GetIsIsolated()}, nil
}

func (s *memberServer) StartElection(ctx context.Context, request *lockpb.ElectionRequest) (*lockpb.ElectionResponse, error) {
	if err := peer.RequireRole(ctx, topology.RoleLock); err != nil {
		return nil, err
	}
	current := s.member.getServingInstance()
	if current == nil {
		return nil, errNotServing
	}
	if s.member.electionMutex.TryLock() {
		defer s.member.electionMutex.Unlock()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaderlessTimeout)
		defer cancel()
		voters := sortByPreference(current.listVoters(), s.member.options.ListPreferredLeaders())
		election{current.Server, current.raftNode, types.ID(request.FailedLeaderId), request.FailedTerm}.runCampaigns(ctx, voters, s.member.peers.getLongestRoundTrip())
	}
	return &lockpb.ElectionResponse{}, nil
}
