package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/topology"
)

const (
	// TransferTimeout allows the largest segments to pass a busy rate limiter.
	TransferTimeout = 10 * time.Minute
	// stallTimeout ends a download that has stopped making progress.
	stallTimeout = 5 * time.Second
	// maxFailedTargets ends a replication whose sources are at fault before it
	// has called every node.
	maxFailedTargets = 8
)

// Replication asks for copies of a segment on the nodes that placement chooses.
type Replication struct {
	ID segment.ID
	// Holders are assumed to have a copy. The live ones are the sources.
	Holders []topology.NodeName
	// Candidates are the nodes that may keep or, if live, receive a copy.
	Candidates placement.Table
	Priority   storagepb.Priority
	// Timeout applies to each target, which is then replaced by the next.
	Timeout time.Duration
}

// Replicate creates the missing copies. It returns the chosen nodes, which are
// on distinct hosts and are holders or have confirmed a durable copy, and the
// replies of the targets that failed.
func (c *Client) Replicate(ctx context.Context, replication Replication) (keepers []topology.NodeName, failures []Copy) {
	holders := slices.Clone(replication.Holders)
	for {
		sources := c.GetTable().Select(holders).Filter(placement.IsLive).Names()
		keepers = replication.Candidates.Filter(func(node topology.Node) bool {
			canReceive := placement.IsLive(node) && !HasReply(failures, node.Name) && len(sources) > 0 && len(failures) < maxFailedTargets
			return canReceive || slices.Contains(holders, node.Name)
		}).Choose(replication.ID, holders)
		targets := slices.DeleteFunc(slices.Clone(keepers), func(name topology.NodeName) bool { return slices.Contains(holders, name) })
		if len(targets) == 0 {
			return keepers, failures
		}
		request := &storagepb.TransferRequest{
			Segment: storagepb.EncodeID(replication.ID), Priority: replication.Priority, Sources: storagepb.EncodeNames(sources),
		}
		fetch := func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
			return node.Fetch(ctx, request)
		}
		for _, reply := range callAll(ctx, c, targets, replication.Timeout, fetch) {
			if reply.Err == nil {
				holders = append(holders, reply.Node)
			} else {
				failures = append(failures, reply)
			}
		}
	}
}

// NewShortageError reports that segment id has too few copies because of failures.
func NewShortageError(id segment.ID, hostCount, requiredCopies int, failures []Copy) error {
	return errors.Join(fmt.Errorf("%s is on %d hosts, %d are required", id, hostCount, requiredCopies), JoinErrors(failures))
}

// HasReply reports whether one of replies is from node name.
func HasReply[T any](replies []Reply[T], name topology.NodeName) bool {
	return slices.ContainsFunc(replies, func(reply Reply[T]) bool { return reply.Node == name })
}

// JoinErrors combines the errors of replies.
func JoinErrors[T any](replies []Reply[T]) error {
	errs := make([]error, len(replies))
	for i := range replies {
		errs[i] = replies[i].Err
	}
	return errors.Join(errs...)
}

// VerifyCopies has each node read its whole copy of segment id and verify the
// checksums and the root, and with verifyEntries every hash and key.
func (c *Client) VerifyCopies(ctx context.Context, id segment.ID, names []topology.NodeName, verifyEntries bool) []Copy {
	return callAll(ctx, c, names, TransferTimeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.CopyStatus, error) {
		return node.Verify(ctx, &storagepb.VerifyRequest{Segment: storagepb.EncodeID(id), VerifyEntries: verifyEntries})
	})
}

// RemoveCopies asks the nodes in names to delete their copies of segment id.
// Each of them first has keepers verify theirs.
func (c *Client) RemoveCopies(ctx context.Context, id segment.ID, names, keepers []topology.NodeName) error {
	return JoinErrors(callAll(ctx, c, names, TransferTimeout, func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.Empty, error) {
		return node.Remove(ctx, &storagepb.RemoveRequest{Segment: storagepb.EncodeID(id), Keepers: storagepb.EncodeNames(keepers)})
	}))
}

// Download writes the file of segment id from source to output.
func (c *Client) Download(ctx context.Context, output io.Writer, source topology.NodeName, id segment.ID, priority storagepb.Priority) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(stallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := c.connect(source, peer.Repair).ReadFile(ctx, &storagepb.TransferRequest{Segment: storagepb.EncodeID(id), Priority: priority})
	if err != nil {
		return err
	}
	return receiveChunks(stream, func(chunk []byte) error {
		stallTimer.Stop()
		defer stallTimer.Reset(stallTimeout)
		_, err := output.Write(chunk)
		return err
	})
}
