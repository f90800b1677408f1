package writeset

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/replica"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// partialLock fails the reads of failingID, and counts the others, which find no record.
type partialLock struct {
	failingID ct.LogID
	readCount atomic.Int64
}

func (l *partialLock) Get(_ context.Context, id ct.LogID) ([]byte, error) {
	if id == l.failingID {
		return nil, errors.New("the read timed out")
	}
	l.readCount.Add(1)
	return nil, nil
}

func TestConfirmedShardIsNotReadAgainWhileAnotherIsUnconfirmed(t *testing.T) {
	for _, nodeCount := range []int{3, 1000, 1500, 5000} {
		synctest.Test(t, func(t *testing.T) {
			logs := []*ct.Log{{Name: "confirmed", ID: ct.LogID{1}}, {Name: "unconfirmed", ID: ct.LogID{2}}}
			replicas := testutil.Must(replica.Open(replica.Options{
				Name: "n1", Logs: logs, FS: pebblefs.Adapt(vfs.NewMem()), Directory: "/wal", WallClock: time.Now, Logger: slog.Default(),
			}))
			defer replicas.Close()
			nodes, lock := make([]topology.Node, nodeCount), &partialLock{failingID: logs[1].ID}
			nodes[0] = topology.Node{Name: "n1", Roles: []topology.Role{topology.RoleStorage}}
			client := NewClient(Options{Transport: Transport{Replicas: replicas}, Logs: logs, Lock: lock, WriteSetSize: 1, Nodes: func() []topology.Node { return nodes }})
			watcher := NewRecoveryWatcher(client, func(context.Context) ([]topology.Node, error) { return nodes[:1], nil })
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			go func() { _ = watcher.Run(ctx) }()

			time.Sleep(time.Second)
			require.Len(t, watcher.Waiting(), 1)
			expectedCount := lock.readCount.Load()
			time.Sleep(time.Minute)
			require.Equal(t, expectedCount, lock.readCount.Load(), "%d nodes", nodeCount)
		})
	}
}
