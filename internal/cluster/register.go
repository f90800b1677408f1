package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
)

// keepRegistered rewrites this node's record whenever it differs from the
// actual state. That one rule covers joining, moving, refuting a suspicion, and
// returning to a lock that has lost the record.
func (r *Registry) keepRegistered(ctx context.Context) error {
	var retry <-chan time.Time
	// The record has needed a write after writeDelay since pendingTime.
	var writeDelay time.Duration
	var pendingTime time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-r.ownChange:
		case <-retry:
		}
		stored, actual := r.getOwnRecords()
		if delay := r.getWriteDelay(stored, actual); delay != writeDelay {
			writeDelay, pendingTime = delay, time.Now()
		}
		switch {
		case isSameBoot(stored, actual) && !stored.Suspected && equalNodes(stored.Node, actual.Node):
			retry = nil
		case stored.revision == 0 && !r.isFollowing.Load(), time.Since(pendingTime) < writeDelay:
			retry = time.After(retryInterval)
		default:
			delay, err := r.writeOwnRecord(ctx, stored, actual)
			if err != nil {
				return err
			}
			retry = time.After(delay)
		}
	}
}

func isSameBoot(stored, actual record) bool {
	return stored.revision != 0 && stored.BootID == actual.BootID
}

// getWriteDelay returns for how long a difference between the records must last before it is written.
func (r *Registry) getWriteDelay(stored, actual record) time.Duration {
	switch isOwnBoot := isSameBoot(stored, actual); {
	case !isOwnBoot && r.Synced() && stored.Address != actual.Address:
		// Another boot has replaced this one's registration. The table may come from a second
		// lock cluster, founded with a clone during a partition, which is about to shut down.
		return r.options.DownAfter / 2
	case stored.State == topology.StateServing && actual.State == topology.StateReady:
		return 0
	case isOwnBoot && !stored.Suspected && stored.State.IsServing() && !equalNodes(stored.Node, actual.Node):
		// The end of serving is published late, so that a short wait, such as a takeover, causes no event.
		return 2 * r.getProbeInterval()
	default:
		return 0
	}
}

// writeOwnRecord returns the delay before the next attempt. It fails only with ErrClone.
func (r *Registry) writeOwnRecord(ctx context.Context, stored, actual record) (time.Duration, error) {
	// A clone may advertise the address of its original, which then answers there.
	if !isSameBoot(stored, actual) {
		if err := r.checkNoOtherBoot(ctx, actual.Name, stored.Address, r.bootID); err != nil {
			return 0, err
		}
	}
	if _, err := r.swapRecord(ctx, actual); err != nil {
		r.options.Logger.Debug("cannot write the membership record", "error", err)
		return retryInterval + rand.N(4*r.getSpread()), nil
	}
	// After a success or a conflict, followTable delivers the new record.
	return r.getProbeInterval() + r.getSpread(), nil
}

// getOwnRecords returns this node's record as stored and as it should be.
func (r *Registry) getOwnRecords() (stored, actual record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored = r.table[r.self.Name].record
	actual = record{Node: r.self, BootID: r.bootID, RemovalCount: r.removals[r.self.Name].count, revision: stored.revision}
	actual.Draining, actual.DrainCount = stored.Draining, stored.DrainCount
	return stored, actual
}
