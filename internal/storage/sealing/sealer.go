// Package sealing turns the published entries of a write set member's WAL into
// segments, and trims the WAL once f+1 hosts confirm durable copies.
//
// Every member runs the same loop and decides alone when to trim. Which member
// builds a segment affects only cost: all of them would build equivalent files.
package sealing

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	pollInterval = 200 * time.Millisecond
	// windowSize is the number of a log's segments that are in progress at once.
	windowSize = 4
	// maxBuilds bounds the memory and the cores that building takes.
	maxBuilds = 2
	// rankDelay is the time that each member leaves the previous one to start.
	rankDelay = 2 * time.Second
	// peerSealingTimeout is the longest wait for a member that reports progress.
	peerSealingTimeout = 30 * time.Second
	maxBackoffExponent = 4
	// Within each failureCycleLength failures, a job builds the segment again after
	// rebuildFailureCount, and logs a warning after warningFailureCount.
	failureCycleLength  = 16
	rebuildFailureCount = 2
	warningFailureCount = 4
	// Before reserveFailureCount failures, a job leaves the segment to the members with free space.
	reserveFailureCount = 4
)

// Replica is the local WAL of one log.
type Replica interface {
	// Bounds returns the readable entries; base is a segment boundary.
	Bounds() (base, published ct.TreeSize)
	// ReadTile returns an uncompressed, published tile.
	ReadTile(ct.Tile) ([]byte, error)
	// ReadTilePage returns about pageBytes of a data tile: the entries at positions [startOffset, endOffset).
	ReadTilePage(tile ct.Tile, startOffset, pageBytes int, committed []ct.TreeHead) (content []byte, endOffset int, err error)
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
	// ReadWriteSet returns the members of a shard's write set.
	ReadWriteSet func(context.Context, ct.ShardName) ([]topology.NodeName, error)
	// GetRequiredCopies returns f+1.
	GetRequiredCopies func() int
	// FirstTransferTimeout replaces a slow target. It doubles with each failure.
	FirstTransferTimeout time.Duration
	Disk                 *disk.Disk
	Client               *remote.Client
	Logger               *slog.Logger
}

// Sealer seals the logs of one node.
type Sealer struct {
	options    Options
	buildSlots *semaphore.Weighted
	// sealing has a key for each segment.ID that this node is building or distributing.
	sealing sync.Map
}

// New returns a sealer.
func New(options Options) *Sealer {
	return &Sealer{options: options, buildSlots: semaphore.NewWeighted(maxBuilds)}
}

// IsSealing reports whether this node is building or distributing segment id.
func (s *Sealer) IsSealing(id segment.ID) bool {
	_, found := s.sealing.Load(id)
	return found
}

// ReadWALRoot returns the root of segment id, or nil unless the local WAL has all of its entries.
func (s *Sealer) ReadWALRoot(id segment.ID) []byte {
	logIndex := slices.IndexFunc(s.options.Logs, func(log *ct.Log) bool { return log.ID == id.Log })
	if logIndex < 0 {
		return nil
	}
	replica := s.options.GetReplica(s.options.Logs[logIndex].Name)
	if first, limit := getPendingRange(replica); id.Index < first || id.Index >= limit {
		return nil
	}
	root, err := id.ReadRoot(replica.ReadTile)
	if err != nil {
		return nil
	}
	return root[:]
}

// CountPending returns the number of complete segments in the local WALs.
func (s *Sealer) CountPending() int {
	count := 0
	for _, log := range s.options.Logs {
		first, limit := getPendingRange(s.options.GetReplica(log.Name))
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
func (s *Sealer) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	var running sync.Map
	for wait.SleepPeriod(ctx, pollInterval) {
		for _, log := range s.options.Logs {
			replica := s.options.GetReplica(log.Name)
			first, limit := getPendingRange(replica)
			for index := first; index < min(limit, first+windowSize); index++ {
				id := segment.ID{Log: log.ID, Index: index}
				if _, isRunning := running.LoadOrStore(id, struct{}{}); !isRunning {
					jobs.Go(func() {
						defer running.Delete(id)
						(&job{Sealer: s, shard: log.Name, id: id, replica: replica, startedAt: time.Now()}).run(ctx)
					})
				}
			}
		}
	}
}

// job takes one segment out of the local WAL.
type job struct {
	*Sealer
	shard        ct.ShardName
	id           segment.ID
	replica      Replica
	startedAt    time.Time
	failureCount int
}

// run returns once the segment has left the WAL, by trimming or otherwise.
func (j *job) run(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		if first, limit := getPendingRange(j.replica); j.id.Index < first || j.id.Index >= limit {
			return
		}
		delay = pollInterval
		if err := j.advance(ctx); err != nil && ctx.Err() == nil {
			j.failureCount++
			delay <<= min(j.failureCount, maxBackoffExponent)
			// Single failures are routine while nodes restart.
			if j.failureCount%failureCycleLength == warningFailureCount {
				j.options.Logger.Warn("cannot seal segment; its entries stay in the WAL", "shard", j.shard, "segment", j.id.Index, "error", err)
			}
		}
	}
}

// advance asks the nodes about the segment, and then trims, waits or seals.
func (j *job) advance(ctx context.Context) error {
	root, err := j.id.ReadRoot(j.replica.ReadTile)
	if err != nil {
		return err
	}
	members := j.rankMembers(ctx)
	copies := j.options.Client.FindCopies(ctx, j.id, remote.StatTimeout, members...)
	var holders []topology.NodeName
	isSealedElsewhere := false
	for _, reply := range copies {
		isSealedElsewhere = isSealedElsewhere || reply.Value.GetIsSealing()
		if remote.HasRoot(reply, root) {
			holders = append(holders, reply.Node)
		}
	}

	table, requiredCopies, elapsed := j.options.Client.GetTable(), j.options.GetRequiredCopies(), time.Since(j.startedAt)
	switch {
	case j.options.Client.CountDurableHosts(copies, root) >= requiredCopies:
		// Trim is cumulative, so each segment waits for its predecessor.
		if first, _ := getPendingRange(j.replica); first != j.id.Index {
			return nil
		}
		return j.replica.Trim(j.id.Index.End())
	case table.Select(holders).CountHosts() >= requiredCopies, // The catalog update is pending.
		isSealedElsewhere && elapsed < peerSealingTimeout,
		elapsed < rankDelay*time.Duration(slices.Index(members, j.options.Name)):
		return nil
	default:
		return j.seal(ctx, root, holders)
	}
}

// rankMembers returns the live write set members in the order in which they
// attempt to seal. The first is the likeliest to be chosen as a holder. The
// result includes this node, last if it is draining or not a member.
func (j *job) rankMembers(ctx context.Context) []topology.NodeName {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// Without the write set this node ranks first, which at worst repeats work.
	members, _ := j.options.ReadWriteSet(ctx, j.shard)
	return append(j.options.Client.GetTable().Select(members).Filter(placement.IsWritable).Rank(j.id), j.options.Name)
}

// seal copies the segment from holders to the nodes that placement chooses. It
// builds the segment first if there is no holder, or if copying has failed
// before, since the holders' files may be damaged.
func (j *job) seal(ctx context.Context, root ct.Hash, holders []topology.NodeName) error {
	j.sealing.Store(j.id, struct{}{})
	defer j.sealing.Delete(j.id)
	policy := j.chooseReservePolicy(holders)
	if len(holders) == 0 || j.failureCount%failureCycleLength == rebuildFailureCount {
		if err := j.build(ctx, root, policy); err != nil {
			return err
		}
		holders = append(holders, j.options.Name)
	}

	// The builder keeps its copy only if placement chooses it too; otherwise
	// write set members would fill up first. Repair removes the surplus copy.
	writable := j.options.Client.GetTable().Filter(placement.IsWritable)
	if policy == disk.UseReserve {
		writable = writable.Filter(func(node topology.Node) bool { return node.Name != j.options.Name })
	}
	replication := remote.Replication{
		ID: j.id, Holders: holders, Candidates: writable.Select(writable.Choose(j.id, nil)),
		Priority: storagepb.Priority_PRIORITY_SEALING, Timeout: j.options.FirstTransferTimeout << min(j.failureCount, maxBackoffExponent),
	}
	retainedHolders, failures := j.options.Client.Replicate(ctx, replication)
	if len(failures) > 0 {
		replication.Holders = slices.Concat(holders, retainedHolders)
		replication.Candidates = writable.Filter(func(node topology.Node) bool { return !remote.HasReply(failures, node.Name) })
		retainedHolders, _ = j.options.Client.Replicate(ctx, replication)
	}
	hostCount := j.options.Client.GetTable().Select(append(retainedHolders, holders...)).CountHosts()
	if requiredCopies := j.options.GetRequiredCopies(); hostCount < requiredCopies {
		return remote.NewShortageError(j.id, hostCount, requiredCopies, failures)
	}
	return nil
}

// chooseReservePolicy admits only the first copy of a shard's oldest pending segment to the
// reserve, so that the reserve is not used up while no other host accepts copies.
func (j *job) chooseReservePolicy(holders []topology.NodeName) disk.ReservePolicy {
	if first, _ := getPendingRange(j.replica); first == j.id.Index && len(holders) == 0 && j.failureCount >= reserveFailureCount {
		return disk.UseReserve
	}
	return disk.KeepReserve
}

// build writes the local copy from the WAL.
func (j *job) build(ctx context.Context, root ct.Hash, policy disk.ReservePolicy) error {
	if err := j.buildSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer j.buildSlots.Release(1)
	var pacer segment.Pacer
	entries := walReader{replica: j.replica}
	return j.options.Disk.Build(j.id, root, policy, entries.verifyLastPage, func(tile ct.Tile) ([]byte, error) {
		content, err := entries.readEntries(tile)
		if err != nil {
			return nil, err
		}
		return content, pacer.WaitForTile(ctx, content)
	})
}
