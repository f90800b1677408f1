package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
)

// blockedWriteSet keeps a node from verifying a received segment until release is closed.
type blockedWriteSet struct {
	*testCluster
	release chan struct{}
}

func (w blockedWriteSet) ReadTile(ctx context.Context, shard ct.ShardName, tile ct.Tile) ([]byte, error) {
	select {
	case <-w.release:
		return w.testCluster.ReadTile(ctx, shard, tile)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestVerifyCopiesWaitsForSealing(t *testing.T) {
	t.Parallel()
	cluster, release := newTestCluster(t, 3), make(chan struct{})
	cluster.configure = func(options *storage.Options) {
		options.FirstTransferTimeout = time.Hour // After this timeout, two copies would be the correct result.
		if options.Name == "n3" {
			options.WriteSet = blockedWriteSet{cluster, release}
		}
	}
	for _, node := range cluster.nodes {
		node.start()
	}
	operator, root := cluster.openClient(pki.RoleOperator), getRoot(t, 0)
	cluster.nodes[0].replica.published.Store(ct.SegmentSize)
	cluster.waitForCopies(0, 2)
	time.AfterFunc(time.Second, func() { close(release) })
	require.Len(t, operator.VerifyCopies(t.Context(), getID(0), root), 3)
}
