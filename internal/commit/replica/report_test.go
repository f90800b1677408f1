package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

func TestQueryOfUnconfiguredShardIsEmptyOnlyIfTheDiskLacksIt(t *testing.T) {
	m := newFilledMember(t, 2)
	queryShard := func(name string) error {
		_, err := m.Handle(&protocolpb.Request{Shard: name, Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}})
		return err
	}
	for range 2 {
		m.openShards(m.logs[0])
		require.ErrorContains(t, queryShard("shard1"), "not configured")
		require.NoError(t, queryShard("shard2"))
	}
}

// While the member was unreachable, a clone may have acknowledged entries of a later epoch in its name.
func TestHeartbeatOfLaterEpochDoesNotResumeFollowing(t *testing.T) {
	m, now := newMember(t, 1), time.Now()
	m.openShards(m.logs...)
	m.options.MonotonicClock = func() time.Time { return now }
	log, r := m.logs[0], m.Get("shard0")
	m.sendRound(log.buildFence(0), log.buildAppend(0, 1, true))
	m.runTasks()
	m.sendRound(log.buildPublication(log.head.TreeHead))
	now = now.Add(time.Minute)
	r.recordHeartbeat(log.head.Epoch)
	require.True(t, r.IsFollowing())

	now = now.Add(time.Minute)
	r.recordHeartbeat(protocol.Epoch{Counter: log.head.Epoch.Counter + 1})
	require.False(t, r.IsFollowing())
}
