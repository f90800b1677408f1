package lock_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// fakeEndpoint is an etcd member. An isolated one accepts calls, and never answers.
type fakeEndpoint struct {
	etcdserverpb.UnimplementedKVServer
	isIsolated atomic.Bool
	callCount  atomic.Int64
}

func (e *fakeEndpoint) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if e.callCount.Add(1); e.isIsolated.Load() {
		<-ctx.Done()
	}
	return &etcdserverpb.TxnResponse{}, ctx.Err()
}

func (e *fakeEndpoint) Range(ctx context.Context, _ *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	_, err := e.Txn(ctx, nil)
	return &etcdserverpb.RangeResponse{}, err
}

func TestExternalClientAvoidsIsolatedMember(t *testing.T) {
	members := []*fakeEndpoint{{}, {}, {}}
	var endpoints []string
	for _, member := range members {
		server, listener := grpc.NewServer(), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
		etcdserverpb.RegisterKVServer(server, member)
		go func() { _ = server.Serve(listener) }() // Serve fails only after Stop.
		t.Cleanup(server.Stop)
		endpoints = append(endpoints, "http://"+listener.Addr().String())
	}
	client := testutil.Must(lock.NewExternalClient(endpoints, nil))
	defer client.Etcd().Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, member := range members {
		member.isIsolated.Store(true)
		member.callCount.Store(0)
		for range 15 {
			testutil.Must(client.Get(ctx, ct.LogID{}))
			testutil.Must(client.Etcd().Get(ctx, "key"))
			require.LessOrEqual(t, member.callCount.Load(), int64(3), "calls to the isolated member %d", index)
		}
		member.isIsolated.Store(false)
	}
}

func TestExternalClientReadsLargeRange(t *testing.T) {
	const keyCount = 8
	etcd := locktest.Start(t).Etcd()
	for index := range keyCount {
		testutil.Must(etcd.Put(t.Context(), fmt.Sprint("key", index), string(make([]byte, 1<<20))))
	}
	response, err := etcd.Get(t.Context(), "key", clientv3.WithPrefix())
	require.NoError(t, err)
	require.Len(t, response.Kvs, keyCount)
}
