package member

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
)

// The leader's Raft port stays open, so Raft's own timeout cannot replace it.
func TestOnlyALeaderThatFailsProbesIsReplaced(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	member := followers[0].member

	member.replaceFailedLeader(t.Context(), member.current.Load())
	c.commit()
	require.True(t, isLeader(leader))

	leader.Stop()
	require.Eventually(t, func() bool {
		member.replaceFailedLeader(t.Context(), member.current.Load())
		return slices.ContainsFunc(followers, isLeader)
	}, 20*time.Second, 10*time.Millisecond)
	c.commit()
}

func TestElectionOutlivesItsTransaction(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	member := followers[0].member
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	leader.Stop()
	require.Eventually(t, func() bool {
		member.replaceFailedLeader(ctx, member.current.Load())
		return slices.ContainsFunc(followers, isLeader)
	}, 20*time.Second, 10*time.Millisecond)
}

// One follower usually learns of the last commit only from the new leader's first one.
func TestReadDuringElectionSeesLastCommit(t *testing.T) {
	c := startCluster(t)
	leader, followers := c.findLeader()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.commit()
	leader.stop()
	require.NoError(t, parallel.Visit(ctx, len(followers), followers, func(ctx context.Context, node *testNode) error {
		record, err := lock.NewEmbeddedClient(node.Pool, c.peers.Nodes, node.member, lock.FastRetries).Get(ctx, c.signer.ID)
		assert.Equal(t, c.record.Encoded, record)
		return err
	}))
}

func TestStandbysCampaignFirstInTheirOrder(t *testing.T) {
	var voters []*membership.Member
	for _, name := range []string{"n1", "n2", "n3"} {
		voters = append(voters, &membership.Member{Attributes: membership.Attributes{Name: name}})
	}
	sorted := sortByPreference([]*membership.Member{voters[0], voters[2], voters[1]}, []topology.NodeName{"n2", "n3"})
	require.Equal(t, []*membership.Member{voters[1], voters[2], voters[0]}, sorted)
}

func isLeader(node *testNode) bool { return node.member.IsLeader() }

func (c *testCluster) findLeader() (leader *testNode, followers []*testNode) {
	var index int
	require.Eventually(c, func() bool {
		index = slices.IndexFunc(c.nodes, isLeader)
		return index >= 0
	}, time.Minute, 10*time.Millisecond)
	return c.nodes[index], slices.Delete(slices.Clone(c.nodes), index, index+1)
}
