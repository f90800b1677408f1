package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

func TestMovedNodeReplacesItsFrozenOriginal(t *testing.T) {
	cluster := startIdleCluster(t, harness.Options{})
	nodeA, nodeB, original := cluster.findRoles()
	moved, err := original.Clone()
	require.NoError(t, err)
	require.NoError(t, original.Process().Pause())
	startTime := time.Now()
	cluster.startNodes(moved)
	cluster.waitUntilReady(nodeA, nodeB, moved)
	t.Logf("the moved node is ready after %v", time.Since(startTime))

	require.NoError(t, original.Process().Resume())
	cluster.waitUntil(func() error {
		if original.Process().IsAlive() {
			return errors.New("the original still runs beside its successor")
		}
		return nil
	})
	cluster.waitUntilReady(nodeA, nodeB, moved)
	cluster.waitForWrites(nodeA, nodeB, moved)
}
