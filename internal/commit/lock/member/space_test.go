package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func writeValue(ctx context.Context, member *Member, value []byte) error {
	_, err := member.RunTransaction(ctx, newTransaction(&etcdserverpb.RequestOp{
		Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte("key"), Value: value}},
	}))
	return err
}

func TestSpaceAlarmEndsOnceTheDatabaseIsSmall(t *testing.T) {
	t.Parallel()
	member := startMembers(t, 1).nodes[0].member
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, writeValue(ctx, member, nil))
	func() {
		member.lifecycleMutex.Lock() // The alarm lasts at least until the next step.
		defer member.lifecycleMutex.Unlock()
		server := member.current.Load().Server
		_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
		})
		require.NoError(t, err)
		require.ErrorIs(t, writeValue(ctx, member, nil), rpctypes.ErrGRPCNoSpace)
	}()
	testutil.WaitUntil(t, time.Minute, "a write succeeds", func() bool { return writeValue(ctx, member, nil) == nil })
}

func TestCompactedDatabaseIsDefragmented(t *testing.T) {
	t.Parallel()
	const quotaBytes = 4 << 20
	member := startMembers(t, 1).nodes[0].member
	current := member.current.Load()
	for range 5 {
		require.NoError(t, writeValue(t.Context(), member, make([]byte, quotaBytes/4)))
	}
	current.Server.Backend().ForceCommit()
	require.Greater(t, current.Server.Backend().Size(), int64(quotaBytes))
	require.NoError(t, writeValue(t.Context(), member, nil))
	_, err := current.Server.Compact(t.Context(), &etcdserverpb.CompactionRequest{Revision: current.Server.KV().Rev(), Physical: true})
	require.NoError(t, err)
	testutil.WaitUntil(t, time.Minute, "the file shrinks", func() bool {
		require.NoError(t, writeValue(t.Context(), member, nil)) // Only a later commit releases the pages.
		require.NoError(t, current.reclaimSpace(t.Context(), quotaBytes))
		return current.Server.Backend().Size() < quotaBytes/2
	})
}
