// Package sealing turns the published entries of a write set member's WAL into
// segments, and trims the WAL once f+1 hosts confirm durable copies.
//
// Every member runs the same loop and decides alone when to trim. Which member
// builds a segment affects only cost: all of them would build equivalent files.
package sealing

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// scanInterval is the period at which the WALs are checked for complete segments.
	scanInterval = 200 * time.Millisecond
	// maxJobsPerLog is the number of a log's segments that are in progress at once. A segment stays so
	// for up to 10 s while a node is silent, and a log of 200,000 entries/s fills 3 each second.
	maxJobsPerLog = 32
)

// Replica is the local WAL of one log.
type Replica interface {
	// Bounds returns the readable entries; base is a segment boundary.
	Bounds() (base, published ct.TreeSize)
	// ReadTile returns an uncompressed, published tile.
	ReadTile(ct.Tile) ([]byte, error)
	// ReadDataPage returns about pageBytes of a data tile, in buffer if it has the capacity: the entries at positions [startOffset, endOffset).
	ReadDataPage(buffer []byte, tile ct.Tile, startOffset, pageBytes int) (content []byte, endOffset int, err error)
	// VerifyEntries compares entries with the checksum of the entries [start, end).
	VerifyEntries(start ct.LeafIndex, end ct.TreeSize, entries []byte) error
	// GetSealedRoot returns the root of a trimmed segment, unless the WAL was copied or damaged.
	GetSealedRoot(ct.SegmentIndex) (root ct.Hash, isKnown bool)
	// Trim discards the entries below size.
	Trim(size ct.TreeSize) error
}

// Options configures a Sealer.
type Options struct {
	Name       topology.NodeName
	Logs       []*ct.Log
	GetReplica func(ct.ShardName) Replica
	// ReadWriteSet returns the members of a shard's write set, and its sequencer.
	ReadWriteSet func(context.Context, ct.ShardName) (members []topology.NodeName, sequencer topology.NodeName, err error)
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int
	// ReportSkip is called when a WAL begins at segment first, and this node has not confirmed the copies of
	// the segments before it. A WAL that was copied from the bucket follows segments that were never sealed.
	ReportSkip func(logID ct.LogID, first ct.SegmentIndex)
	// FirstTransferTimeout replaces a slow target. It grows with the segment's size, and doubles with each failure.
	FirstTransferTimeout time.Duration
	Disk                 *disk.Disk
	Client               *remote.Client
	Scheduler            *scheduler.Scheduler
	Logger               *slog.Logger
}

// Sealer seals the logs of one node.
type Sealer struct {
	options    Options
	shards     table.Table[ct.LogID, *shard]
	buildSlots *semaphore.Weighted
	// sealing has a key for each segment.ID that this node is building or distributing.
	sealing sync.Map
}

type shard struct {
	log     *ct.Log
	replica Replica
}

// New returns a sealer.
func New(options Options) *Sealer {
	// A build takes a core and about 10 MB.
	const minBuilds, maxBuilds = 2, 8
	s := &Sealer{options: options, buildSlots: semaphore.NewWeighted(int64(min(max(minBuilds, runtime.GOMAXPROCS(0)/2), maxBuilds)))}
	for _, log := range options.Logs {
		s.AddShard(log)
	}
	return s
}

// AddShard adds to Options.Logs.
func (s *Sealer) AddShard(log *ct.Log) {
	s.shards.Add(log.ID, &shard{log, s.options.GetReplica(log.Name)})
}

// RemoveShard returns once the shard's jobs have ended.
func (s *Sealer) RemoveShard(log *ct.Log) { s.shards.Remove(log.ID) }

// IsSealing reports whether this node is building or distributing segment id.
func (s *Sealer) IsSealing(id segment.ID) bool {
	_, found := s.sealing.Load(id)
	return found
}

// ReadWALRoot returns the root of segment id, or nil unless the local WAL has all of its entries.
func (s *Sealer) ReadWALRoot(id segment.ID) []byte {
	state := s.shards.Find(id.Log)
	if state == nil {
		return nil
	}
	replica := state.replica
	if first, limit := getPendingRange(replica); id.Index < first || id.Index >= limit {
		return nil
	}
	root, err := id.ReadRoot(replica.ReadTile)
	if err != nil {
		return nil
	}
	return root[:]
}

// GetSealedRoot calls the method of the log's Replica, if the log is configured.
func (s *Sealer) GetSealedRoot(id segment.ID) (root ct.Hash, isKnown bool) {
	if state := s.shards.Find(id.Log); state != nil {
		return state.replica.GetSealedRoot(id.Index)
	}
	return root, false
}

// CountPending returns the number of complete segments in the local WALs.
func (s *Sealer) CountPending() int {
	count := 0
	for _, state := range s.shards.List() {
		first, limit := getPendingRange(state.replica)
		count += int(limit - first)
	}
	return count
}

// getPendingRange returns the complete segments of replica, from first to limit exclusive.
func getPendingRange(replica Replica) (first, limit ct.SegmentIndex) {
	base, published := replica.Bounds()
	return ct.LeafIndex(base).Segment(), ct.LeafIndex(max(base, published)).Segment()
}

// Run keeps a job running for each log's oldest pending segments until ctx ends.
func (s *Sealer) Run(ctx context.Context) { s.shards.Run(ctx, s.runShard) }

func (s *Sealer) runShard(ctx context.Context, state *shard) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	var running sync.Map
	var trimmer trimmer
	for wait.SleepPeriod(ctx, scanInterval) {
		if first := trimmer.takeSkip(state.replica); first > 0 {
			s.options.ReportSkip(state.log.ID, first)
		}
		first, limit := getPendingRange(state.replica)
		for index := first; index < min(limit, first+maxJobsPerLog); index++ {
			id := segment.ID{Log: state.log.ID, Index: index}
			if _, isRunning := running.LoadOrStore(id, struct{}{}); !isRunning {
				jobs.Go(func() {
					defer running.Delete(id)
					(&job{Sealer: s, shard: state.log.Name, id: id, replica: state.replica, trimmer: &trimmer, startedAt: time.Now()}).run(ctx)
				})
			}
		}
	}
}
