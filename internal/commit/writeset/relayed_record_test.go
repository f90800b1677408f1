package writeset_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// countingLock returns record, or fails while it is nil.
type countingLock struct {
	record    atomic.Pointer[protocol.LockRecord]
	readCount atomic.Int64
}

func (l *countingLock) Get(context.Context, ct.LogID) ([]byte, error) {
	defer l.readCount.Add(1)
	if record := l.record.Load(); record != nil {
		return record.Encoded, nil
	}
	return nil, errors.New("the lock has no leader")
}

func TestRelayedRecordFindsTheWriteSetButProvesNothing(t *testing.T) {
	members, lock := startScriptedMembers(t), &countingLock{}
	head := members.buildHead(1, 1, 0)
	members.setState(head, head)
	logs := []*ct.Log{members.signer.Log}
	replicas := testutil.Must(replica.Open(replica.Options{
		Name: "outside", Logs: logs, FS: pebblefs.Adapt(vfs.NewMem()), Directory: "/wal", WallClock: time.Now, Logger: slog.Default(),
	}))
	defer replicas.Close()
	client := writeset.NewClient(writeset.Options{
		Transport: writeset.Transport{Pool: members.Peers[0].Pool, Replicas: replicas}, Logs: logs, Lock: lock, Nodes: members.Nodes, WriteSetSize: 3,
		GetRelayedRecord: func(ct.LogID) []byte { return members.record.Load().Encoded },
	})
	require.Eventually(t, func() bool {
		_, err := client.ReadCheckpoint(t.Context(), shard)
		return err == nil
	}, time.Minute, time.Millisecond)
	require.Zero(t, lock.readCount.Load())

	watcher := writeset.NewRecoveryWatcher(client, nil)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = watcher.Run(ctx) })

	joined, replaced := head, head
	joined.Membership.Next = protocol.WriteSet{"n1", "n2", "outside"}
	replaced.Membership.Current = protocol.WriteSet{"n1", "n2"}
	encodeRecord := func(head protocol.Head) *protocol.LockRecord {
		return new(protocol.NewLockRecord(members.signer, head.Epoch, head.Authenticate(members.signer)))
	}
	for _, current := range []*protocol.LockRecord{nil, encodeRecord(joined), encodeRecord(replaced)} {
		lock.record.Store(current)
		expectedCount := lock.readCount.Load() + 3
		require.Eventually(t, func() bool { return lock.readCount.Load() >= expectedCount }, time.Minute, time.Millisecond)
		require.NotEmpty(t, watcher.Waiting())
		require.NotEmpty(t, watcher.Unverified())
	}
	lock.record.Store(members.record.Load())
	require.Eventually(t, func() bool { return len(watcher.Waiting())+len(watcher.Unverified()) == 0 }, time.Minute, time.Millisecond)
}
