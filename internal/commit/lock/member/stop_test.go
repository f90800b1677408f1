package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A removed member stops by itself, and closes its database.
func TestSerializableReadOfStoppedMemberIsRefused(t *testing.T) {
	c := startCluster(t)
	_, followers := c.findLeader()
	current := followers[0].member.current.Load()
	current.stop()
	read := &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true}}
	_, err := current.runTransaction(t.Context(), newTransaction(&etcdserverpb.RequestOp{Request: read}))
	require.ErrorIs(t, err, errNotServing)
}
