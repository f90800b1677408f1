package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

const (
	// proposalTimeout bounds a membership change, which Raft may drop silently.
	proposalTimeout = time.Second
	// maxJoinDelay exceeds the time for which a learner excludes the others, so that a
	// node whose etcd cannot start does not block them.
	maxJoinDelay = 3 * proposalTimeout
	// rewriteInterval is far shorter than the time for which etcd retains its WAL.
	rewriteInterval = 5 * time.Second
)

// joinCluster discards the current member, joins leader's cluster as an empty
// learner, and returns once it votes.
func (m *Member) joinCluster(ctx context.Context, leader topology.NodeName) error {
	startTime := time.Now()
	m.stopInstance()
	response, err := m.peers.newClient(leader).Join(ctx, &lockpb.JoinRequest{BootId: m.bootID, PeerUrl: m.getPeerURL().String()})
	if err == nil {
		err = m.startInstance(ctx, embed.ClusterStateFlagExisting, response.InitialCluster, func(learner *instance) error {
			learner.foundingTime = time.Now().Add(-time.Duration(response.ClusterAgeNanoseconds))
			if err := learner.awaitPromotion(ctx); err != nil {
				return err
			}
			// The cluster may have been founded without this disk.
			records := recordSet{}
			m.readRecords(records, learner.Config().Dir)
			return learner.installRecords(ctx, records)
		})
		if err != nil {
			m.joinDelay = min(max(2*m.joinDelay, 4*stepInterval), maxJoinDelay)
			m.nextJoinTime = startTime.Add(m.joinDelay)
		}
	}
	if err != nil {
		return fmt.Errorf("joining through %s: %w", leader, err)
	}
	m.options.Logger.Info("joined the lock", "leader", leader, "duration", time.Since(startTime))
	return nil
}

// awaitPromotion asks for promotion until the leader finds the learner caught up.
func (i *instance) awaitPromotion(ctx context.Context) (err error) {
	id := i.Server.MemberID()
	for lastLeaderTime := time.Now(); ctx.Err() == nil && time.Since(lastLeaderTime) < 2*leaderlessTimeout; time.Sleep(stepInterval) {
		if i.hasLeader() {
			lastLeaderTime = time.Now()
			attemptCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
			_, err = i.Server.PromoteMember(attemptCtx, uint64(id))
			cancel()
			if err == nil || errors.Is(err, membership.ErrMemberNotLearner) {
				return nil
			}
		}
	}
	return errors.Join(errors.New("the learner was not promoted"), err)
}

// admitLearner runs on the leader, and returns the learner's initial cluster. It
// also removes silent and stalled members, which would keep the learner from starting.
func (m *Member) admitLearner(ctx context.Context, name topology.NodeName, peerURL string) (*lockpb.JoinResponse, error) {
	m.membershipMutex.Lock()
	defer m.membershipMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	urls, err := types.NewURLs([]string{peerURL})
	current := m.current.Load()
	if err != nil || current == nil || !current.isLeader() {
		return nil, errors.Join(fmt.Errorf("%s cannot admit a learner", m.options.Name), err)
	}
	// A learner fails to start if the member list changes after its admission.
	if time.Since(m.admissionTime) < proposalTimeout && slices.ContainsFunc(current.Server.Cluster().Members(), func(member *membership.Member) bool {
		return member.IsLearner && member.Name != string(name)
	}) {
		return nil, status.Error(codes.Unavailable, "another learner is starting")
	}
	appliedIndex := current.Server.AppliedIndex()
	if err := current.removeMembers(ctx, 0, func(member *membership.Member) bool {
		return member.Name == string(name) || member.PeerURLs[0] == peerURL
	}); err != nil {
		return nil, err
	}
	if err := current.removeMembers(ctx, len(lock.ListNodes(m.options.Nodes()))/2+1, func(member *membership.Member) bool {
		return !m.peers.isWorking(topology.NodeName(member.Name), appliedIndex)
	}); err != nil {
		return nil, err
	}
	members, err := current.Server.AddMember(ctx, *membership.NewMemberAsLearner(string(name), urls, rand.Text(), nil))
	m.admissionTime = time.Now()
	var entries []string
	for _, member := range members {
		entries = append(entries, member.Name+"="+member.PeerURLs[0])
	}
	return &lockpb.JoinResponse{InitialCluster: strings.Join(entries, ","), ClusterAgeNanoseconds: int64(time.Since(current.foundingTime))}, err
}

// removeMembers removes the other members that match, but leaves minVoterCount voters.
func (i *instance) removeMembers(ctx context.Context, minVoterCount int, matches func(*membership.Member) bool) error {
	for _, member := range i.Server.Cluster().Members() {
		if member.ID != i.Server.MemberID() && matches(member) && (member.IsLearner || len(i.listVoters()) > minVoterCount) {
			if _, err := i.Server.RemoveMember(ctx, uint64(member.ID)); err != nil {
				return fmt.Errorf("remove lock member %s: %w", member.Name, err)
			}
		}
	}
	return nil
}

// maintainCluster is the leader's periodic work. Removing a member that has left or
// is down for long lets the rest survive a further failure.
func (m *Member) maintainCluster(ctx context.Context, current *instance, views []peerView, majority int) {
	m.membershipMutex.Lock()
	defer m.membershipMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	err := current.removeMembers(ctx, majority, func(member *membership.Member) bool {
		return !slices.ContainsFunc(views, func(view peerView) bool { return string(view.name) == member.Name && !view.hasFailedFor(outageTimeout) })
	})
	if time.Since(current.rewriteTime) > rewriteInterval {
		err = errors.Join(err, current.rewriteRecords(ctx))
	}
	if err != nil {
		m.options.Logger.Warn("lock maintenance failed", "error", err)
	}
}
