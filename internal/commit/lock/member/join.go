package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

const (
	// proposalTimeout bounds a membership change, which Raft may drop silently.
	proposalTimeout = time.Second
	// maxJoinDelay limits the rate of membership changes for a node whose etcd cannot start.
	maxJoinDelay = 3 * proposalTimeout
	// rewriteInterval is far shorter than the time for which etcd retains its WAL.
	rewriteInterval = 5 * time.Second
)

// joinCluster discards the current member, joins leader's cluster as an empty
// learner, and returns once it votes.
func (m *Member) joinCluster(ctx context.Context, leader topology.NodeName) error {
	startTime := time.Now()
	m.stopInstance()
	var admission *lockpb.JoinResponse
	err := m.startInstance(ctx, func(configuration *config.ServerConfig) (err error) {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if admission, err = m.peers.newClient(leader).Join(ctx, &lockpb.JoinRequest{BootId: m.bootID, PeerUrl: m.getPeerURL().String()}); err != nil {
			return err
		}
		return createLearnerWAL(configuration, admission)
	}, func(learner *instance) error {
		learner.foundingTime = time.Now().Add(-time.Duration(admission.ClusterAgeNanoseconds))
		if err := m.awaitPromotion(ctx, learner); err != nil {
			return err
		}
		// The cluster may have been founded without this disk.
		records := recordSet{}
		m.readRecords(records, learner.Server.Cfg.DataDir)
		return runWithStepTimeout(ctx, func(ctx context.Context) error { return learner.installRecords(ctx, records) })
	})
	if err != nil {
		if admission != nil {
			m.joinDelay = min(max(2*m.joinDelay, 4*stepInterval), maxJoinDelay)
			m.nextJoinTime = startTime.Add(m.joinDelay)
		}
		return fmt.Errorf("joining through %s: %w", leader, err)
	}
	m.options.Logger.Info("joined the lock", "leader", leader, "member_id", types.ID(admission.MemberId).String(), "duration", time.Since(startTime))
	return nil
}

// awaitPromotion asks for promotion until the leader finds learner caught up.
func (m *Member) awaitPromotion(ctx context.Context, learner *instance) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for lastLeaderTime := time.Now(); ctx.Err() == nil && time.Since(lastLeaderTime) < 2*leaderlessTimeout; time.Sleep(statusInterval) {
		if !learner.hasLeader() {
			continue
		}
		lastLeaderTime = time.Now()
		// The learner lists itself once it has applied the log up to its admission.
		members, id := learner.Server.Cluster(), learner.Server.MemberID()
		if leader := members.Member(learner.Server.Leader()); leader != nil && members.Member(id) != nil {
			attemptCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
			_, err = m.peers.newClient(topology.NodeName(leader.Name)).Promote(attemptCtx, &lockpb.PromoteRequest{MemberId: uint64(id)})
			cancel()
			if err == nil {
				return nil
			}
		}
	}
	return errors.Join(errors.New("the learner was not promoted"), err)
}

// changeMembership runs change if this member is the leader.
func (m *Member) changeMembership(ctx context.Context, change func(context.Context, *instance) error) error {
	m.membershipMutex.Lock()
	defer m.membershipMutex.Unlock()
	current := m.current.Load()
	if current == nil || !current.isLeader() {
		return status.Errorf(codes.Unavailable, "%s is not the lock's leader", m.options.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return change(ctx, current)
}

// admitLearner replaces the node's member by a learner. It also removes silent and
// stalled members, so that a further failure during the join leaves a quorum.
func (m *Member) admitLearner(ctx context.Context, name topology.NodeName, peerURL string) (admission *lockpb.JoinResponse, err error) {
	urls, err := types.NewURLs([]string{peerURL})
	if err != nil {
		return nil, err
	}
	learner := membership.NewMemberAsLearner(string(name), urls, rand.Text(), nil)
	err = m.changeMembership(ctx, func(ctx context.Context, current *instance) error {
		appliedIndex := current.Server.AppliedIndex()
		if err := m.removeMembers(ctx, current, 0, func(member *membership.Member) bool {
			return member.Name == string(name) || member.PeerURLs[0] == peerURL
		}); err != nil {
			return err
		}
		if err := m.removeMembers(ctx, current, m.computeMajority(), func(member *membership.Member) bool {
			return !m.peers.isWorking(topology.NodeName(member.Name), appliedIndex)
		}); err != nil {
			return err
		}
		_, err := current.Server.AddMember(ctx, *learner)
		admission = &lockpb.JoinResponse{
			ClusterId: uint64(current.Server.Cluster().ID()), MemberId: uint64(learner.ID), ClusterAgeNanoseconds: int64(time.Since(current.foundingTime)),
		}
		return err
	})
	return admission, err
}

func (m *Member) promoteLearner(ctx context.Context, memberID uint64) error {
	return m.changeMembership(ctx, func(ctx context.Context, current *instance) error {
		if member := current.Server.Cluster().Member(types.ID(memberID)); member != nil && !member.IsLearner {
			return nil
		}
		_, err := current.Server.PromoteMember(ctx, memberID)
		return err
	})
}

// removeMembers removes the other members that match, but leaves minVoterCount voters.
func (m *Member) removeMembers(ctx context.Context, current *instance, minVoterCount int, matches func(*membership.Member) bool) error {
	for _, member := range current.Server.Cluster().Members() {
		if member.ID != current.Server.MemberID() && matches(member) && (member.IsLearner || len(current.listVoters()) > minVoterCount) {
			if _, err := current.Server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return fmt.Errorf("remove lock member %s: %w", member.Name, err)
			}
			m.options.Logger.Info("removed a lock member", "peer", member.Name, "member_id", member.ID.String())
		}
	}
	return nil
}

// maintainCluster is the leader's periodic work. Removing a member that has left or
// is down for long lets the rest survive a further failure.
func (m *Member) maintainCluster(ctx context.Context, views []peerView, majority int) {
	if err := m.changeMembership(ctx, func(ctx context.Context, current *instance) error {
		err := m.removeMembers(ctx, current, majority, func(member *membership.Member) bool {
			return !slices.ContainsFunc(views, func(view peerView) bool { return string(view.name) == member.Name && !view.hasFailedFor(outageTimeout) })
		})
		if time.Since(current.rewriteTime) > rewriteInterval {
			err = errors.Join(err, current.rewriteRecords(ctx))
		}
		return err
	}); err != nil {
		m.options.Logger.Warn("lock maintenance failed", "error", err)
	}
}
