package member

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader's Raft port stays open, so Raft's own timeout cannot replace it.
func TestOnlyALeaderThatFailsProbesIsReplaced(t *testing.T) {
	c := startCluster(t)
	isLeader := func(node *testNode) bool { return node.member.IsLeader() }
	leaderIndex := slices.IndexFunc(c.nodes, isLeader)
	leader, followers := c.nodes[leaderIndex], slices.Delete(slices.Clone(c.nodes), leaderIndex, leaderIndex+1)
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
