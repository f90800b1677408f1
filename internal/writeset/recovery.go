package writeset

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/protocol"
	"navarretrust.example/tilelog/internal/topology"
)

// RecoveryWatcher tells when a storage node that has just started is no longer
// missing from any write set.
type RecoveryWatcher struct {
	client       *Client
	writeSetSize int
	reasons      atomic.Pointer[[]string]
}

// NewRecoveryWatcher needs a client with Options.Lock and local replicas.
func NewRecoveryWatcher(client *Client, writeSetSize int) *RecoveryWatcher {
	watcher := &RecoveryWatcher{client: client, writeSetSize: writeSetSize}
	watcher.reasons.Store(&[]string{"the lock, to learn the write sets"})
	return watcher
}

// Waiting lists the shards that have yet to recover this node.
func (w *RecoveryWatcher) Waiting() []string { return *w.reasons.Load() }

// Run keeps Waiting current until ctx ends. It reads the lock only for shards
// that have not settled since the start, or since this node last followed them.
func (w *RecoveryWatcher) Run(ctx context.Context) error {
	const unsettledInterval, settledInterval = 50 * time.Millisecond, 250 * time.Millisecond
	isOutside := map[*shard]bool{}
	for {
		var reasons []string
		interval := settledInterval
		readCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		for _, log := range w.client.options.Logs {
			s := w.client.shards[log.Name]
			if s.local.IsFollowing() {
				isOutside[s] = false
			}
			if isOutside[s] {
				continue
			}
			var reason string
			if reason, isOutside[s] = w.checkShard(readCtx, s); reason != "" {
				reasons, interval = append(reasons, fmt.Sprintf("shard %s: %s", log.Name, reason)), unsettledInterval
			}
		}
		cancel()
		w.reasons.Store(&reasons)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
}

func (w *RecoveryWatcher) checkShard(ctx context.Context, s *shard) (reason string, isOutside bool) {
	name, membership := s.Transport.Replicas.Name(), s.local.Head().Membership
	if s.local.IsFollowing() && membership.Next == nil && slices.Contains(membership.Current, name) {
		return "", false
	}
	record, err := s.readLockRecord(ctx)
	switch members := record.Head.Membership.Members(); {
	case err != nil:
		return "the lock, to learn the write set", false
	case slices.Contains(members, name):
		return "the sequencer, to install the tail in a new epoch", false
	case record.Exists() && len(members) < w.writeSetSize && w.isEligible(s, members):
		return fmt.Sprintf("the sequencer, to add a member to the write set %v", members), false
	default:
		return "", true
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
