package remote

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	inventoryTimeout = 500 * time.Millisecond
	// redundancyTimeout allows for a connection that an operator command opens among thousands.
	redundancyTimeout = 3 * time.Second
	// maxBroadcastCalls bounds the concurrency of a call to every node.
	maxBroadcastCalls = 64
	surveyHedgeDelay  = time.Second
	surveyTimeout     = time.Minute
	// surveyHedgeDelayPerNode exceeds the interval between a node's surveys.
	surveyHedgeDelayPerNode = 3 * time.Millisecond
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
	for batch := range slices.Chunk(names, maxBroadcastCalls) {
		for _, reply := range callAll(ctx, c, batch, inventoryTimeout, read) {
			if reply.Err == nil {
				view[reply.Node] = reply.Value
			}
		}
	}
	return view
}

// Survey returns the segments of a log that are on fewer than f+1 hosts, and
// some of the nodes whose copies are unknown.
func (c *Client) Survey(ctx context.Context, logID ct.LogID) (deficient *roaring.Bitmap, silentNodes []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	surveyors := c.GetTable().ChooseSurveyors(c.options.Name)
	hedgeDelay := surveyHedgeDelay + surveyHedgeDelayPerNode*time.Duration(len(c.GetTable()))
	var isLogMissing atomic.Bool
	requestSurvey := func(ctx context.Context, name topology.NodeName) (*storagepb.SurveyResult, error) {
		result, err := storagepb.NewCoordinatorClient(c.options.Pool.Conn(name, peer.Repair)).Survey(ctx, &storagepb.LogRequest{LogId: logID[:]})
		if status.Code(err) == codes.NotFound {
			isLogMissing.Store(true)
		}
		return result, err
	}
	result, err := hedge.Read(ctx, surveyors, hedgeDelay, requestSurvey)
	// A surveyor may get a new shard only after this node serves. Other failures are
	// transient, and must not make every starting node read the whole catalog.
	if err != nil && isLogMissing.Load() {
		result, err = requestSurvey(ctx, c.options.Name)
	}
	if err != nil {
		return nil, nil, err
	}
	inventory, err := catalog.ParseInventory(result.GetDeficient())
	return inventory.Lost, result.GetSilentNodes(), err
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
