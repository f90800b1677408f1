package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// readEdgeTiles returns the rightmost data tile and hash tile of each level, by path.
func (cluster fixture) readEdgeTiles(node *harness.Node, treeSize int64) map[string][]byte {
	edge := map[int]tlog.Tile{}
	for _, tile := range tlog.NewTiles(8, 0, treeSize) {
		edge[tile.L] = tile
	}
	tiles := map[string][]byte{}
	for _, tile := range edge {
		path := strings.Replace(tile.Path(), "tile/8/", "tile/", 1)
		for _, path := range []string{path, strings.Replace(path, "tile/0/", "tile/data/", 1)} {
			tiles[path] = cluster.readPath(node, path)
		}
	}
	return tiles
}

// waitForCommits shows that a sequencer is committing, without adding an entry:
// an idle shard signs a new checkpoint every second. The first change may come
// from a commit that was in flight.
func (cluster fixture) waitForCommits(node *harness.Node) {
	seen := map[string]bool{}
	cluster.waitUntil(func() error {
		if seen[cluster.readCheckpoint(node).Text] = true; len(seen) < 3 {
			return errors.New("the checkpoint is not being signed again")
		}
		return nil
	})
}

func TestRestartAndFailoverAtTreeSize(t *testing.T) {
	t.Parallel()
	for _, treeSizes := range [][]int64{{0, 1, tileWidth - 1, tileWidth, tileWidth + 1}, {segmentSize - 1, segmentSize, segmentSize + 1}} {
		t.Run(fmt.Sprint(treeSizes), func(t *testing.T) {
			cluster := startIdleCluster(t, harness.Options{})
			var previousSize int64
			for _, treeSize := range treeSizes {
				cluster.logStep("tree size %d", treeSize)
				cluster.appendEntries(int(treeSize - previousSize))
				previousSize = treeSize
				sequencer, second, third := cluster.findRoles()
				expected, expectedTiles := cluster.readCheckpoint(sequencer), cluster.readEdgeTiles(sequencer, treeSize)
				require.Equal(t, treeSize, expected.TreeSize)
				requireSameTree := func(node *harness.Node) {
					cluster.waitForCommits(node)
					require.Equal(t, expected.RootHash, cluster.readCheckpoint(node).RootHash)
					require.Equal(t, expectedTiles, cluster.readEdgeTiles(node, treeSize))
				}

				cluster.killNodes(sequencer)
				requireSameTree(second)
				cluster.startNodes(sequencer)
				cluster.waitUntilReady(cluster.Nodes...)

				cluster.restartNodes(cluster.Nodes...)
				cluster.waitUntilReady(cluster.Nodes...)
				requireSameTree(third)
			}
			cluster.requireRecovery()
		})
	}
}
