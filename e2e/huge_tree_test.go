package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/client/staticlog/synthetic/synthetictest"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// importRoots creates the shard from segment roots alone. Its nodes then miss every segment, and do not become ready.
func (cluster *importFixture) importRoots(connection *operator.Connection, log synthetictest.RootLog) {
	const pageLength = 1 << 16
	ctx, shard := cluster.t.Context(), ct.ShardName(cluster.shard)
	log.Head.Timestamp = ct.NewTimestamp(time.Now())
	imported := sequencer.ImportedTree{Head: log.Head, SignedNote: testutil.Must(cluster.options.Signer.SignCheckpoint(log.Head)).Note}
	imported.WriteChunks = func(send func(*protocolpb.Chunk) error) (err error) {
		for first := 0; first < len(log.Roots) && err == nil; first += pageLength {
			end := min(first+pageLength, len(log.Roots))
			err = send(&protocolpb.Chunk{Base: &protocolpb.Base{FirstSegment: uint64(first), SegmentRoots: ct.EncodeHashes(log.Roots[first:end])}, Start: uint64(end) * segmentSize})
		}
		return err
	}
	cluster.waitUntil(func() error { return connection.Sequencer.ReserveImport(ctx, shard) })
	cluster.logStep("reserved")
	cluster.waitUntil(func() error {
		if record, err := connection.ReadLockRecord(ctx, cluster.options.Signer.Log); err != nil || record.Head.IsCreated() {
			return err
		}
		return connection.Sequencer.Import(ctx, shard, imported)
	})
	cluster.logStep("imported")
}

func TestTreeOf100BillionEntries(t *testing.T) {
	cluster := startImportCluster(t)
	log := synthetictest.NewRootLog(1e11)
	connection := testutil.Must(operator.Connect(t.Context(), cluster.GetBundles().OperatorDirectory()))
	defer connection.Close()
	cluster.importRoots(connection, log)

	tiles := []ct.Tile{ct.GetTile(log.Head.Size, 2, 4000), ct.GetTile(log.Head.Size, 3, 7), ct.GetTile(log.Head.Size, 4, 0)}
	waitForRoots := func(member *harness.Node) {
		for _, tile := range tiles {
			var content []byte
			cluster.waitUntil(func() (err error) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				content, err = connection.WriteSets.ReadMemberTile(ctx, topology.NodeName(member.Name), ct.ShardName(cluster.shard), tile)
				return err
			})
			require.Equal(t, testutil.Must(log.ReadObject(t.Context(), tile.Path())), content)
			require.Equal(t, content, cluster.readPath(member, tile.Path()))
		}
	}
	failed, second, _ := cluster.findRoles()
	waitForRoots(second)
	const earlierSegmentCount = 1_000_003
	var proof struct{ Consistency [][]byte }
	require.NoError(t, json.Unmarshal(cluster.readPath(second, fmt.Sprintf("ct/v1/get-sth-consistency?first=%d&second=%d", earlierSegmentCount*segmentSize, log.Head.Size)), &proof))
	var hashes tlog.TreeProof
	for _, hash := range proof.Consistency {
		hashes = append(hashes, ct.Hash(hash))
	}
	require.NoError(t, tlog.CheckTree(hashes, int64(log.Head.Size), log.Head.Root, earlierSegmentCount*segmentSize, tree.ComputeRoot(log.Roots[:earlierSegmentCount])))

	cluster.killNodes(failed)
	cluster.logStep("killed the sequencer")
	failureTime := ct.NewTimestamp(time.Now())
	cluster.waitUntil(func() error {
		checkpoint, err := connection.WriteSets.ReadCheckpoint(t.Context(), ct.ShardName(cluster.shard))
		if err == nil && (checkpoint.Timestamp <= failureTime || checkpoint.Root != log.Head.Root) {
			err = fmt.Errorf("the checkpoint is %+v, expected the imported tree after %d", checkpoint.TreeHead, failureTime)
		}
		return err
	})
	cluster.logStep("took over")
	require.NoError(t, disk.Wipe(failed.DataDirectory))
	cluster.startNodes(failed)
	waitForRoots(failed)
	cluster.logStep("copied to an empty member")
	cluster.restartNodes(failed)
	waitForRoots(failed)
	cluster.logStep("restarted that member")
	cluster.waitForStatus(cluster.Nodes, "the imported size", func(status harness.Status) bool { return status.Shards[0].TreeSize == int64(log.Head.Size) })
	cluster.requirePeakMemoryBelowGibibyte()
}
