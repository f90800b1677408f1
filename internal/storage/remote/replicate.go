package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// TransferTimeout allows the largest segments to pass a busy scheduler.
	TransferTimeout = 10 * time.Minute
	// maxFailedTargets ends a replication whose sources are at fault before it
	// has called every node.
	maxFailedTargets = 8
)

// Replication asks for copies of a segment on the nodes that placement chooses.
type Replication struct {
	ID segment.ID
	// Holders are assumed to have a copy. The live ones are the sources.
	Holders []topology.NodeName
	// FormerHolders have lost their copies. They are the first choice, unless they outnumber the missing copies.
	FormerHolders []topology.NodeName
	// Candidates are the nodes that may keep or, if live, receive a copy.
	Candidates placement.Table
	Priority   storagepb.Priority
	// Timeout applies to each target, which is then replaced by the next.
	Timeout time.Duration
	// Verifier, if not nil, saves all targets but one the verification of the entries.
	Verifier *VerifierPolicy
}

// VerifierPolicy has one target, the verifier, fetch the copy and verify its entries. The other targets then
// fetch the verifier's copy, and verify only its checksums and its root. See journal/sealing-throughput.md.
type VerifierPolicy struct {
	// BusyNodes are the last choices for the verifier, in order.
	BusyNodes []topology.NodeName
	// HedgeDelay is the longest wait for the verifier. The other targets then verify the entries themselves.
	HedgeDelay time.Duration
}

// Replicate creates the missing copies. It returns the chosen nodes, which are
// on distinct hosts and are holders or have confirmed a durable copy, and the
// replies of the targets that failed.
func (c *Client) Replicate(ctx context.Context, replication Replication) (retainedHolders []topology.NodeName, failures []Copy) {
	holders := slices.Clone(replication.Holders)
	for {
		sources := c.GetTable().Select(holders).Filter(placement.IsLive).Names()
		candidates := replication.Candidates.Filter(func(node topology.Node) bool {
			canReceive := placement.IsLive(node) && !HasReply(failures, node.Name) && len(sources) > 0 && len(failures) < maxFailedTargets
			return canReceive || slices.Contains(holders, node.Name)
		})
		preferred := slices.Concat(holders, replication.FormerHolders)
		if len(candidates.Select(preferred)) > placement.CopyCount {
			preferred = holders
		}
		retainedHolders = candidates.Choose(replication.ID, preferred)
		targets := slices.DeleteFunc(slices.Clone(retainedHolders), func(name topology.NodeName) bool { return slices.Contains(holders, name) })
		if len(targets) == 0 {
			return retainedHolders, failures
		}
		for _, reply := range c.createCopies(ctx, replication, sources, targets) {
			if reply.Err == nil {
				holders = append(holders, reply.Node)
			} else {
				failures = append(failures, reply)
			}
		}
	}
}

// createCopies returns the reply of each target.
func (c *Client) createCopies(ctx context.Context, replication Replication, sources, targets []topology.NodeName) []Copy {
	policy := replication.Verifier
	if policy == nil || len(targets) == 1 {
		return c.callFetch(ctx, replication, sources, targets, c.findSharedHeaderHash(ctx, replication.ID, sources))
	}
	slices.SortStableFunc(targets, func(a, b topology.NodeName) int {
		return cmp.Compare(slices.Index(policy.BusyNodes, a), slices.Index(policy.BusyNodes, b))
	})
	verifier, others, verified := targets[:1], targets[1:], make(chan []Copy, 1)
	go func() { verified <- c.callFetch(ctx, replication, sources, verifier, nil) }()
	select {
	case replies := <-verified:
		if headerHash := replies[0].Value.GetVerifiedHeaderHash(); len(headerHash) > 0 {
			return append(replies, c.callFetch(ctx, replication, verifier, others, headerHash)...)
		}
		return append(replies, c.callFetch(ctx, replication, sources, others, nil)...)
	case <-time.After(policy.HedgeDelay):
		replies := c.callFetch(ctx, replication, sources, others, nil)
		return append(replies, <-verified...)
	}
}

// findSharedHeaderHash returns the header hash that the copies of two hosts have, or nil. Such a file needs no
// further verification of its entries: a host has verified them on receipt, or both have built the same bytes.
func (c *Client) findSharedHeaderHash(ctx context.Context, id segment.ID, sources []topology.NodeName) []byte {
	if len(sources) < 2 {
		return nil
	}
	holdersByHash := map[string][]topology.NodeName{}
	for _, reply := range c.statCopies(ctx, id, sources, StatTimeout) {
		if headerHash := string(reply.Value.GetHeaderHash()); headerHash != "" {
			holdersByHash[headerHash] = append(holdersByHash[headerHash], reply.Node)
			if c.GetTable().Select(holdersByHash[headerHash]).CountHosts() > 1 {
				return []byte(headerHash)
			}
		}
	}
	return nil
}

func (c *Client) callFetch(ctx context.Context, replication Replication, sources, targets []topology.NodeName, verifiedHeaderHash []byte) []Copy {
	request := &storagepb.TransferRequest{
		Segment: storagepb.EncodeID(replication.ID), Priority: replication.Priority, Sources: storagepb.EncodeNames(sources),
		VerifiedHeaderHash: verifiedHeaderHash,
	}
	return callAll(ctx, c, targets, replication.Timeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
		return node.Fetch(ctx, request)
	})
}

// NewShortageError reports that segment id has too few copies because of failures.
func NewShortageError(id segment.ID, hostCount, requiredCopies int, failures []Copy) error {
	return errors.Join(fmt.Errorf("%s is on %d hosts, %d are required", id, hostCount, requiredCopies), JoinErrors(failures))
}
