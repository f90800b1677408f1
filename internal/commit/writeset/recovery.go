package writeset

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
)

// maxCheckAge is far below the outage after which a member is replaced.
const maxCheckAge = 3 * time.Second

// membershipStatus is this node's relation to one write set, as the lock last confirmed it.
type membershipStatus int

const (
	unconfirmed membershipStatus = iota
	confirmedMember
	confirmedOutside
)

// RecoveryWatcher tells whether a storage node is missing from any write set, as
// after a restart, a pause or a partition.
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
	const unconfirmedInterval, confirmedInterval = 50 * time.Millisecond, 250 * time.Millisecond
	statuses := map[*shard]membershipStatus{}
	for {
		check, interval := &recoveryCheck{startTime: time.Now()}, confirmedInterval
		wasPaused := check.startTime.Sub(w.lastCheck.Load().startTime) >= maxCheckAge
		readCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		for _, log := range w.client.options.Logs {
			s := w.client.shards[log.Name]
			if !wasPaused && statuses[s] != unconfirmed && s.local.IsFollowing() == (statuses[s] == confirmedMember) {
				continue
			}
			var reason string
			if statuses[s], reason = w.confirmMembership(readCtx, s); reason != "" {
				check.reasons, interval = append(check.reasons, fmt.Sprintf("shard %s: %s", log.Name, reason)), unconfirmedInterval
			}
		}
		cancel()
		w.lastCheck.Store(check)
		if !wait.Sleep(ctx, interval) {
			return nil
		}
	}
}

func (w *RecoveryWatcher) confirmMembership(ctx context.Context, s *shard) (_ membershipStatus, reason string) {
	record, err := s.readLockRecord(ctx)
	name, membership := s.Transport.Replicas.Name(), record.Head.Membership
	switch members := membership.Members(); {
	case err != nil:
		return unconfirmed, "the lock, to learn the write set"
	case membership.Next == nil && slices.Contains(members, name) && s.local.IsFollowing():
		return confirmedMember, ""
	case !record.Head.IsCreated():
		return confirmedOutside, ""
	case slices.Contains(members, name):
		return unconfirmed, "the sequencer, to install the tail in a new epoch"
	case len(members) < w.writeSetSize && w.isEligible(s, members):
		return unconfirmed, fmt.Sprintf("the sequencer, to add a member to the write set %v", members)
	default:
		return confirmedOutside, ""
	}
}

// isEligible reports whether this node could join members.
func (w *RecoveryWatcher) isEligible(s *shard, members protocol.WriteSet) bool {
	nodes := s.Nodes()
	index := slices.IndexFunc(nodes, func(node topology.Node) bool { return node.Name == s.Transport.Replicas.Name() })
	return index < 0 || !nodes[index].Draining && !slices.ContainsFunc(nodes, func(node topology.Node) bool {
		return node.Host == nodes[index].Host && slices.Contains(members, node.Name)
	})
}
