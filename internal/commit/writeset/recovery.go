package writeset

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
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
	confirmedNotCreated
)

// RecoveryWatcher tells whether a storage node's disk may be stale for any shard, as after a
// restart, a pause or a partition. It recovers the shards of which the node is no member.
type RecoveryWatcher struct {
	client       *Client
	writeSetSize int
	lastCheck    atomic.Pointer[recoveryCheck]
}

type recoveryCheck struct {
	startTime time.Time
	reasons   []string
}

// NewRecoveryWatcher needs a client with Options.Lock and local replicas.
func NewRecoveryWatcher(client *Client, writeSetSize int) *RecoveryWatcher {
	watcher := &RecoveryWatcher{client: client, writeSetSize: writeSetSize}
	watcher.lastCheck.Store(&recoveryCheck{})
	return watcher
}

// Waiting lists the shards that have yet to recover this node.
func (w *RecoveryWatcher) Waiting() []string {
	if check := w.lastCheck.Load(); time.Since(check.startTime) < maxCheckAge {
		return check.reasons
	}
	return []string{"the lock, to learn the write sets"}
}

// Run keeps Waiting current until ctx ends. It reads the lock only for shards whose
// membershipStatus is unconfirmed.
func (w *RecoveryWatcher) Run(ctx context.Context) error {
	// intervalPerNode bounds the load of a whole cluster that waits for one shard.
	const unconfirmedInterval, confirmedInterval, intervalPerNode = 50 * time.Millisecond, 250 * time.Millisecond, 2 * time.Millisecond
	logs := w.client.options.Logs
	statuses := make([]membershipStatus, len(logs))
	for interval := confirmedInterval; ; {
		check := &recoveryCheck{startTime: time.Now()}
		wasPaused := check.startTime.Sub(w.lastCheck.Load().startTime) >= maxCheckAge+max(0, interval-confirmedInterval)
		interval = confirmedInterval
		var dueIndexes []int
		for index, log := range logs {
			if wasPaused || !w.isStatusCurrent(log.Name, statuses[index]) {
				dueIndexes = append(dueIndexes, index)
			}
		}
		reasons := parallel.Map(len(logs), dueIndexes, func(_, index int) (reason string) {
			statuses[index], reason = w.confirmMembership(ctx, w.client.shards[logs[index].Name], statuses[index])
			return reason
		})
		for i, reason := range reasons {
			if reason != "" {
				check.reasons = append(check.reasons, fmt.Sprintf("shard %s: %s", logs[dueIndexes[i]].Name, reason))
				interval = min(max(unconfirmedInterval, intervalPerNode*time.Duration(len(w.client.options.Nodes()))), maxCheckAge)
			}
		}
		w.lastCheck.Store(check)
		if !wait.Sleep(ctx, interval) {
			return nil
		}
	}
}

func (w *RecoveryWatcher) isStatusCurrent(name ct.ShardName, status membershipStatus) bool {
	if status == confirmedNotCreated {
		return w.client.LatestCheckpoint(name).Note == nil
	}
	return status != unconfirmed && w.client.shards[name].local.IsFollowing() == (status == confirmedMember)
}

func (w *RecoveryWatcher) confirmMembership(ctx context.Context, s *shard, previous membershipStatus) (_ membershipStatus, reason string) {
	record, err := readLockRecordOnce(ctx, s)
	name, membership := s.Transport.Replicas.Name(), record.Head.Membership
	switch members := membership.Members(); {
	case err != nil:
		return unconfirmed, "the lock, to learn the write set"
	case !record.Head.IsCreated():
		nodeCount := len(topology.SelectByRole(s.Nodes(), topology.RoleStorage))
		if nodeCount > searchWidth {
			nodeCount = w.writeSetSize // A sample suffices, because every storage node stores a created shard's head.
		}
		if !record.ProvesAbsence(s.awaitQuery(ctx).reports, nodeCount, w.writeSetSize) {
			return unconfirmed, "a record in the lock, or the storage nodes to confirm that the shard is not created; " +
				"if the lock was wiped, run `tilelog recover`"
		}
		return confirmedNotCreated, ""
	case membership.Next == nil && slices.Contains(members, name) && s.local.IsFollowing():
		return confirmedMember, ""
	case slices.Contains(members, name):
		return unconfirmed, "the sequencer, to install the tail in a new epoch"
	case len(members) < cmp.Or(record.Head.Settings.WriteSetSize, w.writeSetSize) && w.isEligible(s, members):
		return unconfirmed, fmt.Sprintf("the sequencer, to add a member to the write set %v", members)
	case previous != confirmedOutside && !storeCommittedHead(ctx, s):
		return unconfirmed, fmt.Sprintf("a majority of %v, to confirm that it is the write set", members)
	default:
		return confirmedOutside, ""
	}
}

// storeCommittedHead reports whether the node is outside the write set, and its disk names that set.
func storeCommittedHead(ctx context.Context, s *shard) bool {
	result := s.awaitQuery(ctx)
	if result.err != nil {
		return false
	}
	record, err := readLockRecordOnce(ctx, s)
	return err == nil && record.ProvesOutside(s.Transport.Replicas.Name(), result.head, result.checkpoint.TreeHead) &&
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
