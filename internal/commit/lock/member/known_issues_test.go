package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	writeKey := func(key string) (code codes.Code) {
		testutil.WaitUntil(t, time.Minute, "the lock accepts or denies the write of "+key, func() bool {
			_, err := client.Etcd().Put(ctx, key, "{}")
			code = status.Code(err)
			return code == codes.OK || code == codes.PermissionDenied
		})
		return code
	}
	require.Equal(t, codes.PermissionDenied, writeKey("/roots/v1/records/nodes/n1"))
	code := writeKey("/nodes/n1")
	testutil.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, codes.PermissionDenied, code) })
}
