package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/storagepb"
	"navarretrust.example/tilelog/internal/topology"
)

const (
	inventoryTimeout = 500 * time.Millisecond
	// maxBroadcastCalls bounds the concurrency of a call to every node.
	maxBroadcastCalls = 64
)

// ReadInventories returns a log's inventories from those nodes that answer.
func (c *Client) ReadInventories(ctx context.Context, logID ct.LogID, names []topology.NodeName) catalog.View {
	read := func(ctx context.Context, node storagepb.SegmentsClient) (catalog.Inventory, error) {
		response, err := node.ReadInventory(ctx, &storagepb.LogRequest{LogId: logID[:]})
		if err != nil {
			return catalog.Inventory{}, err
		}
		return catalog.ParseInventory(response)
	}
	view := make(catalog.View)
	for _, reply := range callAll(ctx, c, names, inventoryTimeout, read) {
		if reply.Err == nil {
			view[reply.Node] = reply.Value
		}
	}
	return view
}

// ReadRedundancy asks a log's coordinator for its latest figures.
func (c *Client) ReadRedundancy(ctx context.Context, logID ct.LogID) (*storagepb.Redundancy, error) {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	coordinator := storagepb.NewCoordinatorClient(c.options.Pool.Conn(c.GetTable().ChooseCoordinator(logID), peer.Read))
	return coordinator.ReadRedundancy(ctx, &storagepb.LogRequest{LogId: logID[:]})
}

// DeleteLog deletes a log's segments from every storage node.
func (c *Client) DeleteLog(ctx context.Context, logID ct.LogID) error {
	deleteLog := func(ctx context.Context, node storagepb.SegmentsClient) (*storagepb.Empty, error) {
		return node.DeleteLog(ctx, &storagepb.LogRequest{LogId: logID[:]})
	}
	var errs []error
	for names := range slices.Chunk(c.GetTable().Names(), maxBroadcastCalls) {
		errs = append(errs, JoinErrors(callAll(ctx, c, names, TransferTimeout, deleteLog)))
	}
	return errors.Join(errs...)
}
