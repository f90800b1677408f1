// Package storage keeps sealed segments on the storage nodes and reads them
// from any node. It assembles the subpackages, in the order of the data flow:
//
//	sealing    builds segments from the WAL, and trims the WAL
//	disk       stores this node's copies
//	holder     serves, receives, verifies and removes them for peers
//	catalog    records them in etcd
//	placement  chooses nodes
//	remote     finds, reads and replicates the copies of all nodes
//	recovery   restores what this node lost, and scrubs
//	repair     replaces the copies of other nodes, and rebalances
//	archive    uploads to and reads from the mirror's bucket, the last source of every segment
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/cluster/monitor"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/archive"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/holder"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/recovery"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/repair"
	"navarretrust.example/tilelog/internal/storage/sealing"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	defaultRepairDelay          = 10 * time.Second
	defaultSilentPeerTimeout    = 10 * time.Second
	defaultFirstTransferTimeout = 15 * time.Second
)

// ErrUnavailable reports that no intact copy of a segment could be reached. It
// is transient, and is no proof that the segment does not exist.
var ErrUnavailable = remote.ErrUnavailable

// Replica is the local WAL of one shard.
type Replica = sealing.Replica

// Registry is the membership table.
type Registry interface {
	remote.Registry
	// Synced reports whether the node has joined the cluster in this boot.
	Synced() bool
}

// WriteSet is the part of *writeset.Client that a Store uses. Its calls time out by themselves.
type WriteSet interface {
	ReadTile(context.Context, ct.ShardName, ct.Tile) ([]byte, error)
	ReadBounds(context.Context, ct.ShardName) (sealed, published ct.TreeSize, err error)
	ReadIssuer(context.Context, ct.ShardName, ct.Fingerprint) ([]byte, error)
	IsExistenceKnown(ct.ShardName) bool
}

// Options configures a Store. A node without the storage role, or an operator's
// tool, leaves Directory and all fields after it unset.
type Options struct {
	Logs     []*ct.Log
	Registry Registry
	Pool     remote.Pool
	// Monitor ranks the holders of a segment. It is nil for an operator's tool.
	Monitor *monitor.Monitor
	// WriteSetSize is 2f+1.
	WriteSetSize int
	// Etcd is needed by storage nodes, InspectNode, DeleteNodeRecords and DeleteLog.
	Etcd clientv3.KV

	// Directory holds the node's segment files.
	Directory string
	// IsReadOnly makes the Store only read the files in Directory, and only for its own node.
	IsReadOnly bool
	Name       topology.NodeName
	Server     *peer.Server
	GetReplica func(ct.ShardName) Replica
	WriteSet   WriteSet
	// LockNeverRollsBack is set for the embedded lock, which may lose a catalog
	// record but never returns an old one. A starting node then causes no call to
	// every other node. See journal/segment-catalog.md.
	LockNeverRollsBack bool
	// ReadWriteSet returns the members of a shard's write set, and its sequencer.
	ReadWriteSet func(context.Context, ct.ShardName) (members []topology.NodeName, sequencer topology.NodeName, err error)
	// Fail is called after an unrecoverable disk error.
	Fail       func(error)
	Registerer prometheus.Registerer
	Logger     *slog.Logger

	Archive   archive.Settings
	Scheduler *scheduler.Scheduler
	// RepairDelay is repair.Options.Delay; default 10 s.
	RepairDelay time.Duration
	// SilentPeerTimeout is that of recovery.Options; default 10 s.
	SilentPeerTimeout time.Duration
	// FirstTransferTimeout is that of sealing.Options; default 15 s.
	FirstTransferTimeout time.Duration
	// ReserveBytes is the free space below which the node accepts no segment; see disk.Options.
	ReserveBytes uint64
}

// Store is a node's access to sealed segments. It is safe for concurrent use.
type Store struct {
	options Options
	client  *remote.Client
	logs    table.Table[ct.LogID, *ct.Log]

	// The rest is nil without Options.Directory. With Options.IsReadOnly, only disk is set.
	disk      *disk.Disk
	publisher *catalog.Publisher
	sealer    *sealing.Sealer
	recovery  *recovery.Recovery
	repair    *repair.Service
	archive   *archive.Archive

	importRoots importRoots
	builders    importBuilders
}

// Open lists the local segment files and registers the gRPC services. It does
// not use the network.
func Open(options Options) (*Store, error) {
	s := &Store{options: options}
	for _, log := range options.Logs {
		s.logs.Add(log.ID, log)
	}
	s.importRoots.confirmed, _ = lru.New[segmentRoot, struct{}](maxConfirmedRoots) // The size is positive.
	clientOptions := remote.Options{Registry: options.Registry, Pool: options.Pool, Monitor: options.Monitor}
	if options.Directory == "" {
		s.client = remote.NewClient(clientOptions)
		return s, nil
	}

	logger := cmp.Or(options.Logger, slog.Default())
	logIDs := make([]ct.LogID, len(options.Logs))
	for i, log := range options.Logs {
		logIDs[i] = log.ID
	}
	var err error
	s.disk, err = disk.Open(disk.Options{
		Directory: options.Directory, LogIDs: logIDs, IsReadOnly: options.IsReadOnly, ReserveBytes: options.ReserveBytes, Fail: options.Fail, Logger: logger,
		ReadRoot: s.readRoot, IsRootInWAL: s.isRootInWAL, CheckImportedRoot: s.checkImportedRoot,
	})
	if err != nil {
		return nil, fmt.Errorf("open segment directory: %w", err)
	}
	clientOptions.Name, clientOptions.Disk = options.Name, s.disk
	if !options.IsReadOnly {
		s.archive = archive.New(archive.Options{
			Settings: options.Archive, Logs: options.Logs, Disk: s.disk, GetClient: func() *remote.Client { return s.client },
			ReadRoot: s.readRoot, ReadBounds: options.WriteSet.ReadBounds, Scheduler: options.Scheduler, Registerer: options.Registerer, Logger: logger,
			Name: options.Name, ReportRead: func(id segment.ID) { s.recovery.ReportBucketRead(id) },
		})
		clientOptions.ReadArchivedTile = s.archive.ReadTile
		if options.Archive.Bucket != nil {
			clientOptions.Bucket = s.archive
		}
	}
	if s.client = remote.NewClient(clientOptions); options.IsReadOnly {
		return s, nil
	}
	s.publisher = catalog.NewPublisher(options.Etcd, options.Name, logIDs, s.disk)
	s.sealer = sealing.New(sealing.Options{
		Name: options.Name, Logs: options.Logs, GetReplica: options.GetReplica, ReadWriteSet: options.ReadWriteSet,
		GetRequiredCopies: s.GetRequiredCopies, Disk: s.disk, Client: s.client, Scheduler: options.Scheduler, Logger: logger,
		FirstTransferTimeout: cmp.Or(options.FirstTransferTimeout, defaultFirstTransferTimeout),
		ReportSkip:           func(logID ct.LogID, first ct.SegmentIndex) { s.recovery.RequestAssessment(logID, first) },
	})
	server := holder.NewServer(holder.Options{
		Disk: s.disk, Publisher: s.publisher, Client: s.client, ReadRoot: s.readRoot, IsSealing: s.sealer.IsSealing, ReadWALRoot: s.sealer.ReadWALRoot,
		ReadIssuer: s.readIssuer, ReadArchivedTile: s.archive.ReadTile, Bucket: clientOptions.Bucket,
		IsRebuilding: func(id segment.ID) bool { return s.recovery.IsRebuilding(id) }, Scheduler: options.Scheduler,
	})
	s.recovery = recovery.New(recovery.Options{
		Name: options.Name, Logs: options.Logs, IsRegistered: options.Registry.Synced, GetRequiredCopies: s.GetRequiredCopies,
		ReadRoot: s.readRoot, Disk: s.disk, Publisher: s.publisher, Holder: server, Client: s.client, Logger: logger,
		ReadBounds: s.readBounds, Archive: s.archive, Scheduler: options.Scheduler,
		IsExistenceKnown:  options.WriteSet.IsExistenceKnown,
		ReadWriteSet:      options.ReadWriteSet,
		SilentPeerTimeout: cmp.Or(options.SilentPeerTimeout, defaultSilentPeerTimeout),
	})
	s.repair = repair.NewService(repair.Options{
		Name: options.Name, Logs: options.Logs, IsRegistered: options.Registry.Synced, GetRequiredCopies: s.GetRequiredCopies,
		ReadBounds: s.readBounds, LockNeverRollsBack: options.LockNeverRollsBack,
		Delay: cmp.Or(options.RepairDelay, defaultRepairDelay), Etcd: options.Etcd, Client: s.client, Logger: logger,
		ReportRemoval: func(logID ct.LogID) {
			if options.Archive.Bucket != nil {
				s.recovery.RequestAssessment(logID, 0)
			}
		},
	})
	storagepb.RegisterSegmentsServer(options.Server, server)
	options.Server.RegisterLink(remote.TileLink, server.HandleTileLink)
	storagepb.RegisterCoordinatorServer(options.Server, s.repair)
	s.registerMetrics()
	return s, nil
}

// AddShard adds to Options.Logs. isServing is that of recovery.Recovery.AddShard. An error is a disk fault.
func (s *Store) AddShard(log *ct.Log, isServing bool) error {
	s.logs.Add(log.ID, log)
	if s.disk == nil {
		return nil
	}
	if err := s.disk.AddLogs(log.ID); err != nil || s.options.IsReadOnly {
		return err
	}
	s.publisher.AddLog(log.ID)
	s.archive.AddShard(log)
	s.recovery.AddShard(log, isServing)
	s.repair.AddShard(log)
	s.sealer.AddShard(log)
	return nil
}

// RemoveShard returns once the shard's tasks have ended. It keeps the files and the catalog records.
func (s *Store) RemoveShard(log *ct.Log) {
	if s.recovery != nil {
		s.sealer.RemoveShard(log)
		s.repair.RemoveShard(log)
		s.recovery.RemoveShard(log)
		s.archive.RemoveShard(log)
		s.publisher.RemoveLog(log.ID)
	}
	if s.disk != nil {
		s.disk.RemoveLog(log.ID)
	}
	s.logs.Remove(log.ID)
}

// Run seals, recovers, scrubs and repairs until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	var group sync.WaitGroup
	if s.recovery != nil {
		group.Go(func() { s.sealer.Run(ctx) })
		group.Go(func() { s.recovery.Run(ctx) })
		group.Go(func() { s.repair.Run(ctx) })
		group.Go(func() { s.archive.Run(ctx) })
	}
	<-ctx.Done()
	group.Wait()
	return nil
}

// Waiting is empty while f+1 hosts or the bucket have the entries of every segment that the node lost.
func (s *Store) Waiting() []string {
	if s.recovery == nil {
		return nil
	}
	return s.recovery.Waiting()
}

// OpenTile reads the full tile of which tile is a prefix: the stored gzip
// bytes of a data tile, or the hashes of a level 0 or level 1 tile.
func (s *Store) OpenTile(shard ct.ShardName, tile ct.Tile) paged.Reader {
	logID, err := s.findLogID(shard)
	if err != nil {
		return func(context.Context) ([]byte, bool, error) { return nil, false, err }
	}
	return s.client.OpenTile(logID, tile)
}

// ReadTile returns all pages of OpenTile.
func (s *Store) ReadTile(ctx context.Context, shard ct.ShardName, tile ct.Tile) ([]byte, error) {
	return s.OpenTile(shard, tile).ReadAll(ctx)
}

// ReadCachedTile is like ReadTile, but never blocks.
// It returns zero unless a local copy has the tile in the page cache.
func (s *Store) ReadCachedTile(shard ct.ShardName, tile ct.Tile) segment.Extent {
	logID, err := s.findLogID(shard)
	if err != nil || s.disk == nil {
		return segment.Extent{}
	}
	return s.disk.ReadCachedTile(segment.ID{Log: logID, Index: tile.Start().Segment()}, tile)
}

// ReadKeys returns the segment's keys within keyRange, sorted by key and index.
func (s *Store) ReadKeys(ctx context.Context, shard ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	logID, err := s.findLogID(shard)
	if err != nil {
		return nil, err
	}
	return s.client.ReadKeys(ctx, segment.ID{Log: logID, Index: index}, keyRange)
}

// GetRequiredCopies returns f+1, the number of hosts on which a segment is durable.
func (s *Store) GetRequiredCopies() int {
	return min(s.options.WriteSetSize/2+1, placement.CopyCount)
}

func (s *Store) findLogID(shard ct.ShardName) (ct.LogID, error) {
	for _, log := range s.logs.List() {
		if log.Name == shard {
			return log.ID, nil
		}
	}
	return ct.LogID{}, fmt.Errorf("shard %q is not configured", shard)
}

func (s *Store) readRoot(ctx context.Context, id segment.ID) (ct.Hash, error) {
	if log := s.logs.Find(id.Log); log != nil {
		return id.ReadRoot(func(tile ct.Tile) ([]byte, error) { return s.options.WriteSet.ReadTile(ctx, log.Name, tile) })
	}
	return ct.Hash{}, fmt.Errorf("log %x is not configured", id.Log[:])
}

func (s *Store) readIssuer(ctx context.Context, logID ct.LogID, fingerprint ct.Fingerprint) ([]byte, error) {
	if log := s.logs.Find(logID); log != nil {
		return s.options.WriteSet.ReadIssuer(ctx, log.Name, fingerprint)
	}
	return nil, fmt.Errorf("log %x is not configured", logID[:])
}

func (s *Store) isRootInWAL(id segment.ID, root ct.Hash) bool {
	if s.options.IsReadOnly {
		return false
	}
	sealed, isKnown := s.sealer.GetSealedRoot(id)
	return isKnown && sealed == root
}

func (s *Store) readBounds(ctx context.Context, shard ct.ShardName) (sealed, published ct.TreeSize, err error) {
	if sealed, published, err = s.options.WriteSet.ReadBounds(ctx, shard); errors.Is(err, writeset.ErrNotCreated) {
		return 0, 0, nil
	}
	return sealed, published, err
}
