package writeset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
)

// maxCheckAge is far below the outage after which a member is replaced.
const maxCheckAge = 3 * time.Second

// membershipStatus is this node's relation to one write set, as the lock and the members last confirmed it.
type membershipStatus int

const (
	unconfirmed membershipStatus = iota
	confirmedMember
	// confirmedOutside means that the node's disk names the write set, which excludes the node.
	confirmedOutside
	// confirmedNotCreated means that neither the lock nor a node that answered knows the shard.
	// That suffices to serve, but not to be ready.
	confirmedNotCreated
	// confirmedForked means that the lock and the node's disk forbid every further commit.
	confirmedForked
)

// RecoveryWatcher tells whether a storage node's disk may be stale for any shard, as after a
// restart, a pause or a partition. It recovers the shards of which the node is no member.
type RecoveryWatcher struct {
	// RequestProof, if set before Run, has another node call ProveAbsence, or returns errors.ErrUnsupported.
	RequestProof func(context.Context, *ct.Log) error

	client           *Client
	listStorageNodes func(context.Context) ([]topology.Node, error)
	lastCheck        atomic.Pointer[recoveryCheck]
	shards           table.Table[ct.ShardName, *watchedShard]
}

type watchedShard struct {
	*shard
	proof shardProof
	// awaitsCheck is set until lastCheck covers a shard that was added while the node was not serving.
	awaitsCheck atomic.Bool
	// status belongs to Run.
	status membershipStatus
}

// shardProof records whether this boot has shown that its disk lacks nothing of a shard.
type shardProof struct {
	// isProven is set once the write set has confirmed the node, or ProveAbsence has succeeded.
	isProven atomic.Bool
	// lacksRecord is the result of the last successful read of the lock.
	lacksRecord atomic.Bool
	// firstAbsence receives a value when lacksRecord is set.
	firstAbsence chan struct{}
	absenceErr   atomic.Pointer[error]
}

type recoveryCheck struct {
	startTime time.Time
	reasons   []string
}

// NewRecoveryWatcher needs a client with Options.Lock and local replicas.
// listStorageNodes supplies the argument of ProveAbsence.
func NewRecoveryWatcher(client *Client, listStorageNodes func(context.Context) ([]topology.Node, error)) *RecoveryWatcher {
	watcher := &RecoveryWatcher{client: client, listStorageNodes: listStorageNodes}
	watcher.lastCheck.Store(&recoveryCheck{})
	for _, s := range client.shards.List() {
		watcher.AddShard(s.log.Name, true) // Waiting covers the first check.
	}
	return watcher
}

// AddShard watches a shard that the client has. If the node is serving, the shard only keeps it from being ready until its first check.
func (w *RecoveryWatcher) AddShard(name ct.ShardName, isServing bool) {
	s := &watchedShard{shard: w.client.shards.Get(name), proof: shardProof{firstAbsence: make(chan struct{}, 1)}}
	s.awaitsCheck.Store(!isServing)
	w.shards.Add(name, s)
}

// RemoveShard takes effect with the next check.
func (w *RecoveryWatcher) RemoveShard(name ct.ShardName) { w.shards.Remove(name) }

// Waiting lists the shards that have yet to recover this node.
func (w *RecoveryWatcher) Waiting() []string {
	awaitsCheck := slices.ContainsFunc(w.shards.List(), func(s *watchedShard) bool { return s.awaitsCheck.Load() })
	if check := w.lastCheck.Load(); time.Since(check.startTime) < maxCheckAge && !awaitsCheck {
		return check.reasons
	}
	return []string{"the lock, to learn the write sets"}
}

// Unverified lists the shards for which this boot has neither been confirmed by the write set,
// nor proved that the shard is not created.
func (w *RecoveryWatcher) Unverified() (subjects []string) {
	for _, s := range w.shards.List() {
		switch log, proof := s.log, &s.proof; {
		case proof.isProven.Load():
		case proof.lacksRecord.Load() && proof.absenceErr.Load() != nil:
			subjects = append(subjects, fmt.Sprintf("the absence of shard %s (%v)", log.Name, *proof.absenceErr.Load()))
		default:
			subjects = append(subjects, fmt.Sprintf("the state of shard %s", log.Name))
		}
	}
	return subjects
}

// runAbsenceProof repeats ProveAbsence while the lock lacks the shard, until proof.isProven or ctx ends.
func (w *RecoveryWatcher) runAbsenceProof(ctx context.Context, s *watchedShard) {
	log, proof := s.log, &s.proof
	const minInterval, maxInterval, intervalPerNode = 50 * time.Millisecond, time.Second, 20 * time.Millisecond
	if !wait.Receive(ctx, proof.firstAbsence) {
		return
	}
	for interval := minInterval; !proof.isProven.Load() && wait.Sleep(ctx, interval); {
		if !proof.lacksRecord.Load() {
			continue
		}
		err := w.proveAbsence(ctx, log)
		if err == nil {
			proof.isProven.Store(true)
			return
		}
		proof.absenceErr.Store(&err)
		interval = min(2*interval, maxInterval+intervalPerNode*time.Duration(len(w.client.options.Nodes())))
	}
}

// proveAbsence delegates a proof that needs more than one group of connections.
func (w *RecoveryWatcher) proveAbsence(ctx context.Context, log *ct.Log) error {
	if w.RequestProof != nil && len(w.client.options.Nodes()) > absenceGroupSize {
		err := w.RequestProof(ctx, log)
		if err == nil {
			w.client.shards.Get(log.Name).wasProvenAbsent.Store(true)
		}
		if !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	storageNodes, err := w.listStorageNodes(ctx)
	if err != nil {
		return err
	}
	return w.client.ProveAbsence(ctx, log, storageNodes)
}

// Run keeps Waiting and Unverified current until ctx ends. It reads the lock only for shards whose
// membershipStatus is unconfirmed.
func (w *RecoveryWatcher) Run(ctx context.Context) error {
	// intervalPerNode bounds the load of a whole cluster that waits for one shard.
	const unconfirmedInterval, confirmedInterval, intervalPerNode = 50 * time.Millisecond, 250 * time.Millisecond, 2 * time.Millisecond
	var absenceProofs sync.WaitGroup
	defer absenceProofs.Wait()
	absenceProofs.Go(func() { w.shards.Run(ctx, w.runAbsenceProof) })
	for interval := confirmedInterval; ; {
		check := &recoveryCheck{startTime: time.Now()}
		wasPaused := check.startTime.Sub(w.lastCheck.Load().startTime) >= maxCheckAge+max(0, interval-confirmedInterval)
		interval = confirmedInterval
		var due []*watchedShard
		for _, s := range w.shards.List() {
			if wasPaused || !w.isStatusCurrent(s.log.Name, s.status) {
				due = append(due, s)
			}
		}
		reasons := parallel.Map(len(due), due, func(_ int, s *watchedShard) (reason string) {
			s.status, reason = w.confirmMembership(ctx, s.shard, s.status, &s.proof)
			if s.status != unconfirmed && s.status != confirmedNotCreated {
				s.proof.isProven.Store(true)
			}
			if s.proof.lacksRecord.Load() {
				wait.Signal(s.proof.firstAbsence)
			}
			return reason
		})
		for i, reason := range reasons {
			if reason != "" {
				check.reasons = append(check.reasons, fmt.Sprintf("shard %s: %s", due[i].log.Name, reason))
				interval = min(max(unconfirmedInterval, intervalPerNode*time.Duration(len(w.client.options.Nodes()))), maxCheckAge)
			}
		}
		w.lastCheck.Store(check)
		for _, s := range due {
			s.awaitsCheck.Store(false)
		}
		if !wait.Sleep(ctx, interval) {
			return nil
		}
	}
}

func (w *RecoveryWatcher) isStatusCurrent(name ct.ShardName, status membershipStatus) bool {
	if status == confirmedNotCreated {
		return w.client.LatestCheckpoint(name).Note == nil
	}
	return status == confirmedForked || status != unconfirmed && w.client.shards.Get(name).local.IsFollowing() == (status == confirmedMember)
}

func (w *RecoveryWatcher) confirmMembership(ctx context.Context, s *shard, previous membershipStatus, proof *shardProof) (_ membershipStatus, reason string) {
	name, record, err := s.Transport.Replicas.Name(), s.getRelayedRecord(), error(nil)
	// A relayed record can lead only to a wait, or to storeCommittedHead, which reads the lock.
	if previous != unconfirmed || !record.Head.IsCreated() || slices.Contains(record.Head.Membership.Members(), name) {
		record, err = readLockRecordOnce(ctx, s)
	}
	if err == nil {
		proof.lacksRecord.Store(!record.Head.IsCreated())
	}
	membership := record.Head.Membership
	switch members := membership.Members(); {
	case err != nil:
		return unconfirmed, "the lock, to learn the write set"
	case !record.Head.IsCreated():
		if record.MayBeCreated(s.awaitQuery(ctx).reports) {
			return unconfirmed, "a record in the lock, or the storage nodes to confirm that the shard is not created; " +
				"if the lock was wiped, run `tilelog recover`"
		}
		return confirmedNotCreated, ""
	case record.ForkReason != "" && s.storeForkRestriction(ctx):
		return confirmedForked, ""
	case membership.Next == nil && slices.Contains(members, name) && s.local.IsFollowing():
		return confirmedMember, ""
	case slices.Contains(members, name):
		return unconfirmed, "the sequencer, to install the tail in a new epoch"
	case len(members) < cmp.Or(record.Head.Settings.WriteSetSize, s.WriteSetSize) && w.isEligible(s, members):
		return unconfirmed, fmt.Sprintf("the sequencer, to add a member to the write set %v", members)
	case previous != confirmedOutside && !storeCommittedHead(ctx, s, record):
		return unconfirmed, fmt.Sprintf("a majority of %v, to confirm that it is the write set", members)
	default:
		return confirmedOutside, ""
	}
}

// storeCommittedHead reports whether the node is outside the write set, and its disk names that set.
// It fails if the lock no longer has the write set of expected.
func storeCommittedHead(ctx context.Context, s *shard, expected protocol.LockRecord) bool {
	result := s.awaitQuery(ctx)
	if result.err != nil {
		return false
	}
	record, err := readLockRecordOnce(ctx, s)
	isUnchanged := slices.Equal(record.Head.Membership.Members(), expected.Head.Membership.Members()) &&
		record.Head.Settings.WriteSetSize == expected.Head.Settings.WriteSetSize && record.ForkReason == expected.ForkReason
	return err == nil && isUnchanged && record.ProvesOutside(s.Transport.Replicas.Name(), result.head, result.checkpoint.TreeHead) &&
		s.local.StoreCommittedHead(record.Head) == nil
}

func readLockRecordOnce(ctx context.Context, s *shard) (protocol.LockRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return s.readLockRecord(ctx)
}

// isEligible reports whether this node could join members.
func (w *RecoveryWatcher) isEligible(s *shard, members protocol.WriteSet) bool {
	nodes := s.Nodes()
	index := slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Name == s.Transport.Replicas.Name() })
	return index < 0 || !nodes[index].Draining && !slices.ContainsFunc(nodes, func(node topology.Node) bool {
		return node.Host == nodes[index].Host && slices.Contains(members, node.Name)
	})
}
