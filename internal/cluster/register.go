package cluster

import (
	"context"
	"math/rand/v2"
	"time"

	"navarretrust.example/tilelog/internal/topology"
)

// keepRegistered rewrites this node's record whenever it differs from the
// actual state. That one rule covers joining, moving, refuting a suspicion, and
// returning to a lock that has lost the record.
func (r *Registry) keepRegistered(ctx context.Context) error {
	var retry <-chan time.Time
	// conflictTime is when another boot replaced this one's registration, or zero.
	var conflictTime time.Time
	for {
		isRetry := false
		select {
		case <-ctx.Done():
			return nil
		case <-r.ownChange:
		case <-retry:
			retry, isRetry = nil, true
		}
		stored, actual := r.getOwnRecords()
		isOwnBoot := stored.revision != 0 && stored.BootID == r.bootID
		if isOwnBoot {
			conflictTime = time.Time{}
		} else if conflictTime.IsZero() && r.Synced() && stored.Address != actual.Address {
			conflictTime = time.Now()
		}
		switch {
		// The table may come from a second lock cluster, founded with a clone during a
		// partition, which is about to dissolve.
		case stored.revision == 0 && !r.isFollowing.Load(), time.Since(conflictTime) < r.options.DownAfter/2:
			retry = time.After(retryInterval)
			continue
		case isOwnBoot && !stored.Suspected && equalNodes(stored.Node, actual.Node):
			retry = nil
			continue
		case isOwnBoot && !stored.Suspected && stored.State == topology.StateReady && !isRetry:
			// Leaving the ready state is published late, so that a short wait,
			// such as a takeover, causes no event.
			if retry == nil {
				retry = time.After(2 * r.getProbeInterval())
			}
			continue
		case !isOwnBoot && stored.Address != actual.Address:
			if err := r.checkNoOtherBoot(ctx, actual.Name, stored.Address, r.bootID); err != nil {
				return err
			}
		}
		// After a success or a conflict, followTable delivers the new record.
		delay := r.getProbeInterval() + r.getSpread()
		if _, err := r.swapRecord(ctx, actual); err != nil {
			r.options.Logger.Debug("cannot write the membership record", "error", err)
			delay = retryInterval + rand.N(4*r.getSpread())
		}
		retry = time.After(delay)
	}
}

// getOwnRecords returns this node's record as stored and as it should be.
func (r *Registry) getOwnRecords() (stored, actual record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored = r.table[r.self.Name].record
	actual = record{Node: r.self, BootID: r.bootID, revision: stored.revision}
	actual.Draining = stored.Draining
	return stored, actual
}
