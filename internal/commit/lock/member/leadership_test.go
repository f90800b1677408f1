package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/lock"
)

func TestLeadershipFollowsSwapsUnlessMemberHasResigned(t *testing.T) {
	c := startCluster(t)
	_, followers := c.findLeader()
	member := followers[0].member
	isLeaderAfterSwap := func() bool {
		_, err := member.RunTransaction(t.Context(), lock.NewSwap(fmt.Append([]byte(lock.RecordPrefix), time.Now()), nil, []byte("record")))
		return err == nil && member.IsLeader()
	}
	require.Eventually(t, isLeaderAfterSwap, time.Minute, 20*time.Millisecond)
	require.Eventually(t, func() bool { return member.Resign(t.Context()) == nil && !member.IsLeader() }, time.Minute, 20*time.Millisecond)
	require.Never(t, isLeaderAfterSwap, 3*minShareDuration, 20*time.Millisecond)
}
