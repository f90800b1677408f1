package cluster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const testRelayedPrefix = "/relayed/"

func TestRelayedValuesFollowTheLockAndEndWithIt(t *testing.T) {
	const key = testRelayedPrefix + "key"
	c := startCluster(t, 4)
	etcd, follower := c.etcd.Load(), c.nodes[3]
	testutil.Must(etcd.Put(t.Context(), "/other/key", "value"))
	for _, expected := range []string{"first", "second"} {
		testutil.Must(etcd.Put(t.Context(), key, expected))
		c.waitUntil("the value "+expected, func() bool { return string(follower.GetRelayedValue(key)) == expected })
	}
	require.Nil(t, follower.GetRelayedValue("/other/key"))
	c.etcd.Store(nil)
	c.waitUntil("the end of the relayed value", func() bool { return follower.GetRelayedValue(key) == nil })
}

// slowLock answers each transaction after latency.
type slowLock struct {
	etcdserverpb.KVClient
	latency time.Duration
}

func (l slowLock) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	wait.Sleep(ctx, l.latency)
	return &etcdserverpb.TxnResponse{}, ctx.Err()
}

// A relay follows the table while reads take under 1 s. Its callers would keep outdated roots for as long as the values do not change.
func TestRelayReadsTheValuesOfASlowLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &clientv3.Client{KV: clientv3.NewKVFromKVClient(slowLock{latency: 900 * time.Millisecond}, nil)}
		r := &Registry{options: Options{DownAfter: 10 * time.Second, RelayedPrefixes: []string{testRelayedPrefix}, GetEtcd: func() *clientv3.Client { return etcd }}}
		r.valueCache.values = map[string][]byte{testRelayedPrefix + "deleted": nil}
		require.Empty(t, r.readValues(t.Context()))
	})
}
