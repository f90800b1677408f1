package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-any-node-writes-membership.md.
func TestReadNodeCannotWriteRecordsOfOtherNodes(t *testing.T) {
	t.Parallel()
	c := startMembers(t, 1)
	client := lock.NewEmbeddedClient(c.peers.Add("reader", topology.RoleRead).Pool, c.peers.Nodes, nil, lock.FastRetries)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, key := range []string{"/nodes/n1", "/roots/v1/records/nodes/n1"} {
		var code codes.Code
		testutil.WaitUntil(t, time.Minute, "the lock accepts or denies the write of "+key, func() bool {
			_, err := client.Etcd().Put(ctx, key, "{}")
			code = status.Code(err)
			return code == codes.OK || code == codes.PermissionDenied
		})
		testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, codes.PermissionDenied, code, key) })
	}
}

// The database is nearly empty, so the alarm's cause is gone. See journal/bug-lock-space-alarm-persists.md.
func TestSpaceAlarmEndsOnceTheDatabaseIsSmall(t *testing.T) {
	t.Parallel()
	member := startMembers(t, 1).nodes[0].member
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	writeKey := func() error {
		_, err := member.RunTransaction(ctx, newTransaction(&etcdserverpb.RequestOp{
			Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte("key")}},
		}))
		return err
	}
	require.NoError(t, writeKey())
	server := member.current.Load().Server
	_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	require.NoError(t, err)
	require.ErrorIs(t, writeKey(), rpctypes.ErrGRPCNoSpace)
	testutil.ExpectFailure(t, func(t require.TestingT) {
		require.Eventually(t, func() bool { return writeKey() == nil }, 5*time.Second, 100*time.Millisecond)
	})
}
