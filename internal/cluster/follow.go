package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"navarretrust.example/tilelog/internal/wait"
)

// delayPerNode scales the delay of publication and of reloads with the table,
// so that a burst of changes costs a bounded share of CPU: 0.3 s at 3,000 nodes.
const delayPerNode = 100 * time.Microsecond

var errWatchIncomplete = errors.New("the watch missed a change of the membership table")

// sequence is the state of sequenceKey. It is zero while the key is absent.
type sequence struct {
	changeCount int64
	value       string
}

func decodeSequence(pair *mvccpb.KeyValue) sequence {
	return sequence{changeCount: pair.Version, value: string(pair.Value)}
}

// followTable mirrors the lock's records, reading all of them again whenever
// the watch cannot be trusted.
func (r *Registry) followTable(ctx context.Context) error {
	for {
		seen, revision, err := r.loadTable(ctx)
		if err == nil {
			err = r.watchTable(ctx, seen, revision)
		}
		if errors.Is(err, errNewerFormat) {
			return err
		}
		r.isFollowing.Store(false)
		r.options.Logger.Debug("reading the membership table again", "error", err)
		if !wait.Sleep(ctx, retryInterval/2+rand.N(10*r.getPublishDelay())) {
			return nil
		}
	}
}

func (r *Registry) getPublishDelay() time.Duration {
	return time.Duration(len(r.Nodes())) * delayPerNode
}

func (r *Registry) loadTable(ctx context.Context) (seen sequence, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	response, err := r.options.GetEtcd().Get(ctx, tablePrefix, clientv3.WithPrefix())
	if err != nil {
		return seen, 0, err
	}
	var records []record
	for _, pair := range response.Kvs {
		if string(pair.Key) == sequenceKey {
			seen = decodeSequence(pair)
			continue
		}
		decoded, err := decodeRecord(pair)
		if err != nil {
			return seen, 0, err
		}
		records = append(records, decoded)
	}
	r.mutex.Lock()
	r.table.replaceRecords(records, time.Now().Add(r.options.DownAfter))
	r.mutex.Unlock()
	r.publishSnapshot()
	time.AfterFunc(r.options.DownAfter, r.publishSnapshot)
	r.isFollowing.Store(true)
	r.signalOwnChange()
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
		expected         sequence
		publish, overdue <-chan time.Time
	)
	check := time.Tick(r.options.DownAfter / 3)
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
			if publish == nil {
				publish = time.After(r.getPublishDelay())
			}
		case <-publish:
			publish = nil
			r.publishSnapshot()
		case <-check:
			current, err := r.readSequence(ctx)
			r.isFollowing.Store(err == nil)
			if err == nil && current != seen && overdue == nil {
				expected, overdue = current, time.After(r.getProbeInterval()/2+20*r.getPublishDelay())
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
		return errWatchIncomplete // No node deletes keys, so the table was edited by hand.
	}
	if string(event.Kv.Key) == sequenceKey {
		if event.Kv.Version != seen.changeCount+1 {
			return errWatchIncomplete
		}
		*seen = decodeSequence(event.Kv)
		return nil
	}
	next, err := decodeRecord(event.Kv)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	r.table.applyRecord(next)
	r.mutex.Unlock()
	if next.Name == r.options.Self.Name {
		r.signalOwnChange()
	}
	return nil
}
