package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

type recordingTransport struct {
	rafthttp.Transporter
	recipients []uint64
}

func (r *recordingTransport) Send(messages []*raftpb.Message) {
	r.recipients = nil
	for _, message := range messages {
		r.recipients = append(r.recipients, message.GetTo())
	}
}

func TestOnlyRequesterIsNotifiedOfCommit(t *testing.T) {
	const requester, follower = uint64(2), uint64(3)
	transport := &recordingTransport{}
	filter := &commitFilter{Transporter: transport, hasRecentRequest: func(memberID uint64) bool { return memberID == requester }}
	broadcastMessage := func(kind raftpb.MessageType, commitIndex uint64, entries ...*raftpb.Entry) []uint64 {
		filter.Send([]*raftpb.Message{
			{Type: &kind, To: new(requester), Commit: &commitIndex, Entries: entries}, {Type: &kind, To: new(follower), Commit: &commitIndex, Entries: entries},
		})
		return transport.recipients
	}
	require.Len(t, broadcastMessage(raftpb.MsgApp, 1, &raftpb.Entry{}), 2)
	require.Equal(t, []uint64{requester}, broadcastMessage(raftpb.MsgApp, 2))
	require.Len(t, broadcastMessage(raftpb.MsgApp, 2), 2, "a probe must pass")
	require.Len(t, broadcastMessage(raftpb.MsgHeartbeat, 3), 2)
}

type inertNode struct{ raft.Node }

func (inertNode) Tick()                                       {}
func (inertNode) Step(context.Context, *raftpb.Message) error { return nil }

func TestOwnPauseDoesNotCountAsSilenceOfLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		observer := newRaftObserver(inertNode{}, time.NewTicker(heartbeatInterval))
		require.NoError(t, observer.Step(t.Context(), &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum()}))
		time.Sleep(time.Minute)
		observer.Tick()
		require.Equal(t, heartbeatInterval, observer.getLeaderSilence())
	})
}

func TestMemberThatAnswersOnlyHeartbeatsIsSilent(t *testing.T) {
	const follower = uint64(2)
	observer := newRaftObserver(inertNode{}, time.NewTicker(heartbeatInterval))
	transport := haltFilter{&recordingTransport{}, observer}
	exchangeMessages := func(tickCount int, sent, received raftpb.MessageType) {
		for range tickCount {
			transport.Send([]*raftpb.Message{{Type: &sent, To: new(follower)}})
			require.NoError(t, observer.Step(t.Context(), &raftpb.Message{Type: &received, From: new(follower)}))
			observer.Tick()
		}
	}
	for _, answer := range []raftpb.MessageType{raftpb.MsgAppResp, raftpb.MsgVoteResp} {
		exchangeMessages(2*isolationTickCount, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp)
		exchangeMessages(isolationTickCount, raftpb.MsgApp, raftpb.MsgHeartbeatResp)
		require.False(t, observer.isSilent(follower))
		exchangeMessages(1, raftpb.MsgApp, raftpb.MsgHeartbeatResp)
		require.True(t, observer.isSilent(follower))
		exchangeMessages(1, raftpb.MsgHeartbeat, answer)
		require.False(t, observer.isSilent(follower), "after %v", answer)
	}
}
