package roots

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

type countingLock struct {
	clientv3.KV
	readCount int
}

func (l *countingLock) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	l.readCount++
	return l.KV.Get(ctx, key, options...)
}

func TestRelayedDigestReplacesPollsButNotTheFirstRead(t *testing.T) {
	lock := startLock(t)
	first, second := chaintest.Issue(nil, "first"), chaintest.Issue(nil, "second")
	counted := &countingLock{KV: lock}
	options := newOptions(t, counted, "n1", first)
	var follower *Manager
	options.GetRelayedValue = func(string) []byte {
		_, digest := follower.getRecords()
		return []byte(digest)
	}
	follower = testutil.Must(NewManager(options))
	checkConvergence(t, []*Manager{follower}, first)
	require.NotZero(t, counted.readCount)

	follower.options.GetRelayedValue = func(key string) []byte { return testutil.Must(lock.Get(t.Context(), key)).Kvs[0].Value }
	checkConvergence(t, []*Manager{newTestManager(t, lock, "n2", second), follower}, first, second)
	counted.readCount = 0
	checkConvergence(t, []*Manager{follower}, first, second)
	require.Zero(t, counted.readCount)
}
