package repair

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// surveyIntervalPerNode separates a log's surveys, each of which reads one record per
// node, so that a cluster's start costs the lock a bounded number of records a second.
const surveyIntervalPerNode = time.Millisecond

// maxPrecautionaryCalls bounds the nodes that a survey asks while no segment lacks copies.
const maxPrecautionaryCalls = 16

// surveyor finds the segments of one log that a starting node may have lost
// without knowing it, because the lock lost the record of its copies.
type surveyor struct {
	options Options
	log     *ct.Log

	// mutex is held during a survey. The fields after it describe the latest one.
	mutex     sync.Mutex
	startedAt time.Time
	result    *storagepb.SurveyResult
	err       error
}

// Survey implements the Coordinator service. Concurrent callers share a survey
// that starts after their calls, so the load does not grow with their number.
func (s *Service) Survey(ctx context.Context, request *storagepb.LogRequest) (*storagepb.SurveyResult, error) {
	if err := peer.RequireRole(ctx, topology.RoleStorage); err != nil {
		return nil, err
	}
	logID, err := storagepb.ParseLogID(request.GetLogId())
	if err != nil {
		return nil, err
	}
	target, calledAt := s.surveyors.Find(logID), time.Now()
	if target == nil {
		return nil, newMissingLogError(logID)
	}
	if !target.options.IsRegistered() {
		return nil, status.Errorf(codes.FailedPrecondition, "node has not joined a cluster with log %x", logID[:])
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if target.startedAt.Before(calledAt) {
		interval := surveyIntervalPerNode * time.Duration(len(target.options.Client.GetTable()))
		time.Sleep(time.Until(target.startedAt.Add(interval)))
		target.startedAt = time.Now()
		target.result, target.err = target.runSurvey(context.WithoutCancel(ctx)) // Each step has a timeout.
	}
	return target.result, target.err
}

func (s *surveyor) runSurvey(ctx context.Context) (*storagepb.SurveyResult, error) {
	// Only the write set knows of a segment whose holders are all stale or silent. A WAL
	// is trimmed after the catalog lists the copies, so the size is read first.
	sealedSize, _, err := s.options.ReadBounds(ctx, s.log.Name)
	if err != nil {
		return nil, err
	}
	view, err := catalog.ReadView(ctx, s.options.Etcd, s.log.ID)
	if err != nil {
		return nil, err
	}
	table, requiredCopies := s.options.Client.GetTable(), s.options.GetRequiredCopies()
	isSilent := func(node topology.Node) bool {
		_, found := view[node.Name]
		return !found
	}
	deficient := listDeficient(view, table, sealedSize, requiredCopies)
	asked := table.Filter(func(node topology.Node) bool {
		if placement.IsLive(node) {
			return isSilent(node) || !s.options.LockNeverRollsBack
		}
		// After a cold start, running nodes may be marked down.
		return isSilent(node) && !deficient.IsEmpty()
	})
	// While a large cluster starts, most nodes have no record yet. If every sealed segment has its
	// copies, they could report only a segment that a WAL still has.
	isUnnecessary := s.options.LockNeverRollsBack && deficient.IsEmpty() && len(asked) > maxPrecautionaryCalls
	if len(asked) > 0 && !isUnnecessary {
		maps.Copy(view, s.options.Client.ReadInventories(ctx, s.log.ID, asked.Names()))
		deficient = listDeficient(view, table, sealedSize, requiredCopies)
	}
	silent := table.Filter(isSilent)
	const maxSilentNames = 16
	return &storagepb.SurveyResult{
		Deficient:   catalog.Inventory{Held: roaring.New(), Lost: deficient}.Encode(),
		SilentNodes: storagepb.EncodeNames(silent[:min(len(silent), maxSilentNames)].Names()),
	}, nil
}

// listDeficient returns the sealed or stored segments that are on fewer than
// requiredCopies hosts.
func listDeficient(view catalog.View, table placement.Table, sealedSize ct.TreeSize, requiredCopies int) *roaring.Bitmap {
	expected := roaring.New()
	expected.AddRange(0, uint64(sealedSize/ct.SegmentSize))
	for _, inventory := range view {
		expected.Or(inventory.Held)
		expected.Or(inventory.Lost)
	}
	return table.MeasureHostCoverage(view).SelectBelow(expected, requiredCopies)
}
