package sealing

import (
	"context"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// The interval between two polls of the nodes grows by a third of the job's age, since a slow log is sealed slowly.
	minPollInterval = 300 * time.Millisecond
	maxPollInterval = 1500 * time.Millisecond
	// rankDelay is the time that each member leaves the previous one to start.
	rankDelay = 2 * time.Second
	// peerSealingTimeout, plus the time of two slow transfers, is the longest wait for a member that reports progress.
	peerSealingTimeout = 30 * time.Second
	firstRetryDelay    = 200 * time.Millisecond
	maxBackoffExponent = 4
	// Within each failureCycleLength failures, a job builds the segment again after
	// rebuildFailureCount, and logs a warning after warningFailureCount.
	failureCycleLength  = 16
	rebuildFailureCount = 2
	warningFailureCount = 4
	// Only the oldest maxPersistentJobs segments of a log are attempted after rebuildFailureCount failures,
	// so that a lasting fault does not keep the node building.
	maxPersistentJobs = 4
	// Before reserveFailureCount failures, a job leaves the segment to the members with free space.
	reserveFailureCount = 4
)

// job takes one segment out of the local WAL.
type job struct {
	*Sealer
	shard        ct.ShardName
	id           segment.ID
	replica      Replica
	trimmer      *trimmer
	startedAt    time.Time
	failureCount int
	// members and sequencer are the last results of rankMembers, from rankedAt.
	members   []topology.NodeName
	sequencer topology.NodeName
	rankedAt  time.Time
	// attemptResult is nil unless an attempt is running. The polls continue meanwhile, so that one slow target delays no trim.
	attemptResult  chan error
	attemptEndedAt time.Time
}

// run returns once the segment has left the WAL, by trimming or otherwise, and the last attempt has ended.
func (j *job) run(ctx context.Context) {
	for ctx.Err() == nil && j.isPending() {
		err := j.advance(ctx)
		if err == nil {
			select {
			case err = <-j.attemptResult:
				j.attemptResult, j.attemptEndedAt = nil, time.Now()
			case <-time.After(min(minPollInterval+time.Since(j.startedAt)/3, maxPollInterval)):
			case <-ctx.Done():
			}
		}
		if err != nil && ctx.Err() == nil && j.isPending() {
			j.failureCount++
			// Single failures are routine while nodes restart.
			if j.failureCount%failureCycleLength == warningFailureCount {
				j.options.Logger.Warn("cannot seal segment; its entries stay in the WAL", "shard", j.shard, "segment", j.id.Index, "error", err)
			}
			wait.Sleep(ctx, firstRetryDelay<<min(j.failureCount, maxBackoffExponent))
		}
	}
	if j.attemptResult != nil {
		<-j.attemptResult //nolint:errcheck // The segment is durable, and repair adds any missing copy.
	}
}

func (j *job) isPending() bool {
	first, limit := getPendingRange(j.replica)
	return first <= j.id.Index && j.id.Index < limit
}

// advance asks the nodes about the segment, and then trims, starts an attempt, or does nothing.
func (j *job) advance(ctx context.Context) error {
	root, err := j.id.ReadRoot(j.replica.ReadTile)
	if err != nil {
		return err
	}
	if time.Since(j.rankedAt) >= rankDelay {
		j.members, j.sequencer = j.rankMembers(ctx)
		j.rankedAt = time.Now()
	}
	copies := j.options.Client.FindCopies(ctx, j.id, remote.StatTimeout, j.members...)
	requiredCopies := j.options.GetRequiredCopies()
	isDurable := j.options.Client.CountDurableHosts(copies, root) >= requiredCopies
	if err := j.trimmer.recordDurability(j.replica, j.id.Index, isDurable); err != nil || isDurable || j.attemptResult != nil {
		return err
	}

	next := &attempt{
		Sealer: j.Sealer, id: j.id, replica: j.replica, root: root, busyNodes: append(slices.Clone(j.members), j.sequencer), isRetry: j.failureCount > 0,
		baseTimeout: j.options.FirstTransferTimeout << min(j.failureCount, maxBackoffExponent),
	}
	isSealedElsewhere := false
	for _, reply := range copies {
		isSealedElsewhere = isSealedElsewhere || reply.Value.GetIsSealing()
		if remote.HasRoot(reply, root) {
			next.holders, next.fileSize = append(next.holders, reply.Node), reply.Value.GetSize()
		}
	}
	first, _ := getPendingRange(j.replica)
	switch elapsed := time.Since(j.startedAt); {
	case j.options.Client.GetTable().Select(next.holders).CountHosts() >= requiredCopies, // The catalog update is pending.
		time.Since(j.attemptEndedAt) < minPollInterval,
		j.failureCount >= rebuildFailureCount && j.id.Index >= first+maxPersistentJobs,
		isSealedElsewhere && elapsed < peerSealingTimeout+2*estimateSlowTransfer(next.fileSize),
		elapsed < rankDelay*time.Duration(slices.Index(j.members, j.options.Name)):
		return nil
	}
	// After a failure to copy, the holders' files may be damaged.
	next.needsBuild = len(next.holders) == 0 || j.failureCount%failureCycleLength == rebuildFailureCount
	next.reservePolicy = j.chooseReservePolicy(next.holders)
	result := make(chan error, 1)
	j.attemptResult = result
	go func() { result <- next.run(ctx) }()
	return nil
}

// rankMembers returns the live write set members in the order in which they attempt to seal. The first
// is the likeliest to be chosen as a holder, but the sequencer, which is the busiest, follows the others.
// The result includes this node, last if it is draining or not a member.
func (j *job) rankMembers(ctx context.Context) (ranked []topology.NodeName, sequencer topology.NodeName) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// Without the write set this node ranks first, which at worst repeats work.
	members, sequencer, _ := j.options.ReadWriteSet(ctx, j.shard)
	ranked = j.options.Client.GetTable().Select(members).Filter(placement.IsWritable).Rank(j.id)
	if i := slices.Index(ranked, sequencer); i >= 0 {
		ranked = append(slices.Delete(ranked, i, i+1), sequencer)
	}
	return append(ranked, j.options.Name), sequencer
}

// chooseReservePolicy admits only the first copy of a shard's oldest pending segment to the
// reserve, so that the reserve is not used up while no other host accepts copies.
func (j *job) chooseReservePolicy(holders []topology.NodeName) disk.ReservePolicy {
	if first, _ := getPendingRange(j.replica); first == j.id.Index && len(holders) == 0 && j.failureCount >= reserveFailureCount {
		return disk.UseReserve
	}
	return disk.KeepReserve
}
