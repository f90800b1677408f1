package remote

import (
	"bytes"
	"context"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// StatTimeout is the timeout of FindCopies for callers that retry.
const StatTimeout = time.Second

// Copy is one node's report on its copy of a segment.
type Copy = Reply[*storagepb.CopyStatus]

// ListHolders returns the nodes that reported an intact, durable copy.
func ListHolders(copies []Copy) []topology.NodeName {
	var holders []topology.NodeName
	for _, reply := range copies {
		if reply.Err == nil && len(reply.Value.GetRoot()) > 0 {
			holders = append(holders, reply.Node)
		}
	}
	return holders
}

// CountDurableHosts returns the number of hosts, at most placement.CopyCount,
// that confirmed a cataloged copy with the given root. This is the evidence on
// which the WAL is trimmed and surplus copies are removed.
func (c *Client) CountDurableHosts(copies []Copy, root ct.Hash) int {
	var names []topology.NodeName
	for _, reply := range copies {
		if HasRoot(reply, root) && reply.Value.GetIsCataloged() {
			names = append(names, reply.Node)
		}
	}
	return c.GetTable().Select(names).CountHosts()
}

// HasRoot reports whether reply confirms a copy with the given root.
func HasRoot(reply Copy, root ct.Hash) bool {
	return reply.Err == nil && bytes.Equal(reply.Value.GetRoot(), root[:])
}

// FindCopies asks the live nodes that are likely to hold segment id, and
// extraNodes, about their copies.
func (c *Client) FindCopies(ctx context.Context, id segment.ID, timeout time.Duration, extraNodes ...topology.NodeName) []Copy {
	c.invalidateLocation(id)
	cataloged, _ := c.locateHolders(ctx, id)
	live := c.GetTable().Filter(placement.IsLive)
	ranked := live.Rank(id)
	names := slices.Concat(extraNodes, cataloged, ranked[:min(len(ranked), searchWidth)], live.Choose(id, nil))
	return c.statCopies(ctx, id, live.Select(names).Names(), timeout)
}

func (c *Client) statCopies(ctx context.Context, id segment.ID, names []topology.NodeName, timeout time.Duration) []Copy {
	return callAll(ctx, c, names, timeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
		return node.Stat(ctx, storagepb.EncodeID(id))
	})
}

// VerifyCopies has each node read its whole copy of segment id and verify the
// checksums and the root, and unless challenge is zero every hash and key, which yields a summary.
func (c *Client) VerifyCopies(ctx context.Context, id segment.ID, names []topology.NodeName, challenge uint64) []Copy {
	return callAll(ctx, c, names, TransferTimeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
		return node.Verify(ctx, &storagepb.VerifyRequest{Segment: storagepb.EncodeID(id), VerifyEntries: challenge != 0, Challenge: challenge})
	})
}

// RemoveCopies asks the nodes in names to delete their copies of segment id.
// Each of them first has retainedHolders verify theirs.
func (c *Client) RemoveCopies(ctx context.Context, id segment.ID, names, retainedHolders []topology.NodeName) error {
	return JoinErrors(callAll(ctx, c, names, TransferTimeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.Empty, error) {
		return node.Remove(ctx, &storagepb.RemoveRequest{Segment: storagepb.EncodeID(id), RetainedHolders: storagepb.EncodeNames(retainedHolders)})
	}))
}
