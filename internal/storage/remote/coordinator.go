package remote

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// callCoordinator returns the answer of the first of candidates that has the log in its
// configuration. The others answer codes.NotFound.
func callCoordinator[T any](c *Client, candidates []topology.NodeName, call func(storagepb.CoordinatorClient) (T, error)) (value T, err error) {
	for _, name := range candidates {
		if value, err = call(storagepb.NewCoordinatorClient(c.options.Pool.Conn(name, peer.Read))); status.Code(err) != codes.NotFound {
			return value, err
		}
	}
	return value, status.Errorf(codes.NotFound, "none of the possible coordinators %v has the shard", candidates)
}

// IsCoordinator reports whether this node is a candidate for the coordination of a log,
// and each candidate before it answers that it lacks the log.
func (c *Client) IsCoordinator(ctx context.Context, logID ct.LogID) bool {
	candidates := c.GetTable().ListCoordinatorCandidates(logID)
	rank := slices.Index(candidates, c.options.Name)
	if rank < 0 {
		return false
	}
	_, err := c.readRedundancyFrom(ctx, candidates[:rank], logID)
	return status.Code(err) == codes.NotFound
}

// ReadRedundancy asks a log's coordinator for its latest figures.
func (c *Client) ReadRedundancy(ctx context.Context, logID ct.LogID) (*storagepb.Redundancy, error) {
	return c.readRedundancyFrom(ctx, c.GetTable().ListCoordinatorCandidates(logID), logID)
}

func (c *Client) readRedundancyFrom(ctx context.Context, candidates []topology.NodeName, logID ct.LogID) (*storagepb.Redundancy, error) {
	ctx, cancel := context.WithTimeout(ctx, redundancyTimeout)
	defer cancel()
	return callCoordinator(c, candidates, func(coordinator storagepb.CoordinatorClient) (*storagepb.Redundancy, error) {
		return coordinator.ReadRedundancy(ctx, &storagepb.LogRequest{LogId: logID[:]})
	})
}
