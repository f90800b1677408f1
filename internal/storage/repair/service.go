// Package repair keeps every segment on three hosts: it replaces the copies of
// failed and draining nodes, removes surplus copies, and rebalances.
//
// Each log has one coordinator, chosen by hashing. It alone reads the log's
// whole catalog, and it only issues commands: the bytes flow between the other
// nodes, so repair gets faster as the cluster grows. Safety does not depend on
// the coordinator being unique or its catalog being right.
package repair

import (
	"context"
	"log/slog"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// Options configures a Service.
type Options struct {
	Name topology.NodeName
	Logs []*ct.Log
	// IsRegistered reports whether this process has joined the cluster as Name.
	IsRegistered func() bool
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int
	// ReadBounds returns a shard's sealed and published sizes, or zeros if it is not created.
	ReadBounds func(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error)
	// LockNeverRollsBack means that a catalog record is either current or absent.
	LockNeverRollsBack bool
	// ReportRemoval is called when a node has left the table, and with it perhaps the last copy of a segment. It must not block.
	ReportRemoval func(ct.LogID)
	// Delay is how long a node is down before the copies that topology.Node.KeepsCopy omits are replaced.
	Delay  time.Duration
	Etcd   clientv3.KV
	Client *remote.Client
	Logger *slog.Logger
}

// Service coordinates the logs that hash to this node, and implements the
// Coordinator service.
type Service struct {
	storagepb.UnimplementedCoordinatorServer
	options      Options
	coordinators table.Table[ct.LogID, *coordinator]
	surveyors    table.Table[ct.LogID, *surveyor]
}

// NewService returns a service, which the caller registers.
func NewService(options Options) *Service {
	service := &Service{options: options}
	for _, log := range options.Logs {
		service.AddShard(log)
	}
	return service
}

// AddShard adds to Options.Logs.
func (s *Service) AddShard(log *ct.Log) {
	s.surveyors.Add(log.ID, &surveyor{options: s.options, log: log})
	s.coordinators.Add(log.ID, newCoordinator(s.options, log))
}

// RemoveShard returns once the log's coordinator has stopped.
func (s *Service) RemoveShard(log *ct.Log) {
	s.coordinators.Remove(log.ID)
	s.surveyors.Remove(log.ID)
}

// Run coordinates until ctx ends.
func (s *Service) Run(ctx context.Context) {
	s.coordinators.Run(ctx, func(ctx context.Context, c *coordinator) { c.run(ctx) })
}

// GetRedundancy returns a log's latest figures, if this node coordinates it.
func (s *Service) GetRedundancy(logID ct.LogID) (topology.Redundancy, error) {
	latest, err := s.getSnapshot(logID)
	if err != nil {
		return topology.Redundancy{}, err
	}
	return latest.redundancy, nil
}

// newMissingLogError makes the caller ask another node.
func newMissingLogError(logID ct.LogID) error {
	return status.Errorf(codes.NotFound, "log %x is not in the node's configuration", logID[:])
}

func (s *Service) getSnapshot(logID ct.LogID) (*snapshot, error) {
	coordinator := s.coordinators.Find(logID)
	if coordinator == nil {
		return nil, newMissingLogError(logID)
	}
	if latest := coordinator.latest.Load(); latest != nil {
		return latest, nil
	}
	return nil, status.Errorf(codes.FailedPrecondition, "node has not read the catalog of log %x", logID[:])
}

// ReadRedundancy implements the Coordinator service.
func (s *Service) ReadRedundancy(_ context.Context, request *storagepb.LogRequest) (*storagepb.Redundancy, error) {
	logID, err := storagepb.ParseLogID(request.GetLogId())
	if err != nil {
		return nil, err
	}
	redundancy, err := s.GetRedundancy(logID)
	return &storagepb.Redundancy{SegmentsByCopyCount: redundancy[:]}, err
}

// Locate implements the Coordinator service. It answers from memory, also
// while the lock is down.
func (s *Service) Locate(_ context.Context, request *storagepb.SegmentID) (*storagepb.Locations, error) {
	id, err := request.Parse()
	if err != nil {
		return nil, err
	}
	latest, err := s.getSnapshot(id.Log)
	if err != nil {
		return nil, err
	}
	first, group := uint64(id.Index-id.Index%storagepb.LocationGroupSize), roaring.New()
	group.AddRange(first, first+storagepb.LocationGroupSize)
	inventories := make(map[string]*storagepb.Inventory)
	for name, inventory := range latest.view {
		if inventory.Held.Intersects(group) || inventory.Lost.Intersects(group) {
			inventories[string(name)] = catalog.Inventory{Held: roaring.And(inventory.Held, group), Lost: roaring.And(inventory.Lost, group)}.Encode()
		}
	}
	return &storagepb.Locations{Inventories: inventories}, nil
}
