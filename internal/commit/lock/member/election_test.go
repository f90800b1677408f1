package member

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func isLeader(node *testNode) bool { return node.member.IsLeader() }

func (c *testCluster) findLeader() (leader *testNode, followers []*testNode) {
	var index int
	require.Eventually(c, func() bool {
		index = slices.IndexFunc(c.nodes, isLeader)
		return index >= 0
	}, time.Minute, 10*time.Millisecond)
	return c.nodes[index], slices.Delete(slices.Clone(c.nodes), index, index+1)
}
