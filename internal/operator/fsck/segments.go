package fsck

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// checkSegment has every holder verify its copy. It marks the segment as finished if their summaries replace reading
// its tiles, or if it has no readable copy.
func (c *shardChecker) checkSegment(ctx context.Context, index ct.SegmentIndex) error {
	root, err := c.tree.ReadHash(ctx, ct.SegmentLevel, uint64(index))
	if err != nil {
		return err
	}
	// Until the write set trims a segment, it needs no other copies.
	_, err = retryMemberRead(ctx, func(ctx context.Context) ([]byte, error) {
		return c.cluster.WriteSets.ReadTile(ctx, c.Log.Name, ct.GetTile(c.tree.Size, 1, uint64(index)))
	})
	isSealed := err != nil // A write set that stays unreadable does not replace the copies either.
	id := segment.ID{Log: c.Log.ID, Index: index}
	reports := c.cluster.Segments.VerifyCopies(ctx, id, root)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var holders []topology.NodeName
	for _, report := range reports {
		if report.Err != nil {
			c.addProblem(fmt.Errorf("segment %d on node %s: %w", index, report.Node, report.Err))
		} else {
			holders = append(holders, report.Node)
		}
	}
	table := placement.NewTable(c.cluster.Table.Nodes())
	if expected := table.CountHosts(); isSealed && table.Select(holders).CountHosts() < expected {
		c.addProblem(fmt.Errorf("segment %d: intact copies are on %v, expected %d hosts", index, holders, expected))
	}
	if isSealed && len(holders) == 0 {
		c.finishSegment(index)
		return nil
	}
	summary, err := selectSummary(reports, table)
	if err != nil {
		c.addProblem(fmt.Errorf("segment %d: %w", index, err))
	}
	if summary == nil {
		return nil
	}
	// One tile tests the path that readers use, and that the copies are the tree's without any holder's word.
	if _, _, err := c.tree.ReadEntries(ctx, id.GetDataTile(rand.IntN(ct.TileWidth)).Index); err != nil {
		return err
	}
	return c.addSummary(ctx, index, summary)
}

// selectSummary returns the summary of the intact copies, or nil unless two hosts have computed the same one. Its
// content hash depends on a new challenge, so a node that has not read the entries cannot agree with another.
func selectSummary(reports []storage.CopyReport, table placement.Table) (*storagepb.EntrySummary, error) {
	var summary *storagepb.EntrySummary
	var nodes []topology.NodeName
	isComplete := true
	for _, report := range reports {
		switch {
		case report.Err != nil:
		case len(report.Summary.GetKeyDigests()) != keystore.PartitionCount || len(report.Summary.Fingerprints)%sha256.Size != 0:
			isComplete = false
		case summary != nil && !proto.Equal(summary, report.Summary):
			return nil, fmt.Errorf("the entries on node %s differ from those on %v", report.Node, nodes)
		default:
			summary, nodes = report.Summary, append(nodes, report.Node)
		}
	}
	if !isComplete || table.Select(nodes).CountHosts() < 2 {
		return nil, nil
	}
	return summary, nil
}

func (c *shardChecker) addSummary(ctx context.Context, index ct.SegmentIndex, summary *storagepb.EntrySummary) error {
	for fingerprint := range slices.Chunk(summary.Fingerprints, sha256.Size) {
		if err := c.checkIssuerOnce(ctx, ct.Fingerprint(fingerprint)); err != nil {
			return err
		}
	}
	var digests keystore.Digests
	for partition, digest := range summary.KeyDigests {
		digests[partition] = keystore.Digest{Count: digest.Count, Sum: digest.Sum}
	}
	c.addEntries(ct.SegmentSize, summary.EntryBytes, &digests)
	c.finishSegment(index)
	return nil
}

func (c *shardChecker) finishSegment(index ct.SegmentIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreadSegments.Remove(uint32(index))
}
