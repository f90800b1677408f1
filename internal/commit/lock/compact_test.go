package lock_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/lock/locktest"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestSwapsCompactAnExternalLock(t *testing.T) {
	client, value := locktest.Start(t), []byte("record")
	var group errgroup.Group
	for shardIndex := range byte(100) {
		group.Go(func() (err error) {
			var current []byte
			for swapCount := 0; swapCount < 111 && err == nil; swapCount++ {
				var records [][]byte
				records, err = client.SwapRecords(t.Context(), []lock.Swap{{ID: ct.LogID{shardIndex}, Expected: [][]byte{current}, Next: value}})
				current = records[0]
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	readRevision := func(revision int64) error {
		_, err := client.Etcd().Get(t.Context(), lock.RecordPrefix, clientv3.WithRev(revision))
		return err
	}
	require.Eventually(t, func() bool { return errors.Is(readRevision(2), rpctypes.ErrCompacted) }, 20*time.Second, 10*time.Millisecond)
	require.NoError(t, readRevision(5000))
}
