package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/clusterpb"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

var errWatchIncomplete = errors.New("the watch missed a change of the membership table")

// sequence is the state of sequenceKey. It is zero while the key is absent.
type sequence struct {
	changeCount int64
	value       string
}

func decodeSequence(pair *mvccpb.KeyValue) sequence {
	return sequence{changeCount: pair.Version, value: string(pair.Value)}
}

// followTable mirrors the lock's records, starting again whenever its source fails.
func (r *Registry) followTable(ctx context.Context) {
	var source topology.NodeName
	for {
		if !r.options.Self.HasRole(topology.RoleLock) {
			source = r.options.SelectRelay(source)
		}
		var err error
		if source != "" {
			err = r.followRelay(ctx, source)
		} else {
			err = r.followEtcd(ctx)
		}
		r.isFollowing.Store(false)
		r.options.Logger.Debug("reading the membership table again", "relay", source, "error", err)
		if !wait.Sleep(ctx, r.drawRetryDelay()) {
			return
		}
	}
}

// drawRetryDelay returns a delay before the table is read again. It is short on a lock
// node, for which the others wait.
func (r *Registry) drawRetryDelay() time.Duration {
	if r.options.Self.HasRole(topology.RoleLock) {
		return retryInterval / 2
	}
	return retryInterval/2 + rand.N(retryInterval/2+r.getSpread())
}

// followEtcd reads the table, and applies its changes until the watch cannot be trusted.
func (r *Registry) followEtcd(ctx context.Context) error {
	seen, revision, err := r.loadTable(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go r.restoreDecisions(ctx)
	go r.restoreRemovals(ctx)
	return r.watchTable(ctx, seen, revision)
}

// applyRecords adds records of the lock to the table. isWholeTable means that it has no others.
func (r *Registry) applyRecords(stored []*clusterpb.StoredRecord, isWholeTable bool) {
	records := make([]record, 0, len(stored))
	for _, pair := range stored {
		if next, isKnown := r.readRecord(pair); isKnown {
			records = append(records, next)
		}
	}
	hasOwnRecord := false
	r.mutex.Lock()
	if isWholeTable {
		// All nodes register at once after a cold start: 40 s are allowed for 3,000.
		timeout := r.options.DownAfter + 20*r.getSpread()
		r.table.invalidateRecords(time.Now().Add(timeout))
		time.AfterFunc(timeout, r.schedulePublish)
	}
	for _, next := range records {
		r.table.applyRecord(next, isWholeTable)
		r.removals.applyRecord(r.table[next.Name].record)
		hasOwnRecord = hasOwnRecord || next.Name == r.options.Self.Name
	}
	r.mutex.Unlock()
	if isWholeTable || hasOwnRecord {
		r.publishSnapshot()
		r.isFollowing.Store(true)
		r.firstTable.Do(func() { close(r.tableReceived) })
		r.signalOwnChange()
	} else if len(records) > 0 {
		r.schedulePublish()
	}
}

func (r *Registry) loadTable(ctx context.Context) (seen sequence, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	response, err := r.options.GetEtcd().Get(ctx, tablePrefix, clientv3.WithPrefix())
	if err != nil {
		return seen, 0, err
	}
	var records []*clusterpb.StoredRecord
	for _, pair := range response.Kvs {
		if string(pair.Key) == sequenceKey {
			seen = decodeSequence(pair)
		} else {
			records = append(records, convertPair(pair))
		}
	}
	r.applyRecords(records, true)
	r.relay.storeRecords(records, true)
	return seen, response.Header.Revision, nil
}

// watchTable applies the changes after revision. A watch on an etcd that was
// restored, wiped or partitioned goes silent without an error, so seen is also
// compared with the lock periodically.
func (r *Registry) watchTable(ctx context.Context, seen sequence, revision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Watch blocks until the server confirms it.
	creationTimer := time.AfterFunc(lockTimeout, cancel)
	responses := r.options.GetEtcd().Watch(ctx, tablePrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1))
	creationTimer.Stop()

	var (
		expected sequence
		overdue  <-chan time.Time
	)
	check := time.After(r.getCheckInterval())
	for {
		select {
		case response, isOpen := <-responses:
			if !isOpen || response.Err() != nil {
				return errors.Join(errWatchIncomplete, response.Err())
			}
			for _, event := range response.Events {
				if err := r.applyEvent(event, &seen); err != nil {
					return err
				}
				if seen == expected {
					overdue = nil
				}
			}
		case <-check:
			current, err := r.readSequence(ctx)
			r.isFollowing.Store(err == nil)
			if err != nil {
				check = time.After(r.drawRetryDelay())
				continue
			}
			check = time.After(r.getCheckInterval())
			if current != seen && overdue == nil {
				expected, overdue = current, time.After(r.getProbeInterval()/2+r.getSpread())
			}
		case <-overdue:
			return errWatchIncomplete
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *Registry) readSequence(ctx context.Context) (sequence, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := r.options.GetEtcd().Get(ctx, sequenceKey)
	if err != nil || len(response.Kvs) == 0 {
		return sequence{}, err
	}
	return decodeSequence(response.Kvs[0]), nil
}

func (r *Registry) applyEvent(event *clientv3.Event, seen *sequence) error {
	if event.Type == clientv3.EventTypeDelete {
		return errWatchIncomplete // No node deletes keys, so the table was edited manually.
	}
	if string(event.Kv.Key) == sequenceKey {
		if event.Kv.Version != seen.changeCount+1 {
			return errWatchIncomplete
		}
		*seen = decodeSequence(event.Kv)
		return nil
	}
	records := []*clusterpb.StoredRecord{convertPair(event.Kv)}
	r.relay.storeRecords(records, false)
	r.applyRecords(records, false)
	return nil
}

// getCheckInterval returns how often a node confirms that an unchanged table is current.
func (r *Registry) getCheckInterval() time.Duration { return r.options.DownAfter / 3 }
