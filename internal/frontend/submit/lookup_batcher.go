package submit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/storage/dedup"
)

const (
	// lookupInterval bounds the rate of calls, each of which costs about as much CPU
	// as a signature. See journal/submit-path.md.
	lookupInterval    = 2 * time.Millisecond
	maxLookupKeyCount = 1024
	// maxPendingLookups is reached only by calls that outlast their deadline, as on
	// a stalled local disk.
	maxPendingLookups = 2048
)

var errTooManyLookups = fmt.Errorf("%d lookups are pending", maxPendingLookups)

// lookupBatcher merges concurrent lookups into at most one call per lookupInterval, plus one
// per maxLookupKeyCount. After an idle interval, a key is sent at once. Calls
// overlap, so one that hangs delays no later batch.
type lookupBatcher struct {
	lookUp func(context.Context, []ct.DedupKey) ([]dedup.Result, error)

	mutex sync.Mutex
	// open is the batch that still accepts keys, or nil.
	open                     *lookupBatch
	lastSentAt               time.Time
	lastLength, pendingCount int
}

type lookupBatch struct {
	keys []ct.DedupKey
	// Closing done publishes results and err.
	done    chan struct{}
	results []dedup.Result
	err     error
}

// lookUpKey returns the result for key. The end of ctx does not cancel the call.
func (b *lookupBatcher) lookUpKey(ctx context.Context, key ct.DedupKey) (dedup.Result, error) {
	joined, index := b.joinBatch(key)
	if joined == nil {
		return dedup.Result{}, errTooManyLookups
	}
	select {
	case <-joined.done:
	case <-ctx.Done():
		return dedup.Result{}, ctx.Err()
	}
	if joined.err != nil {
		return dedup.Result{}, joined.err
	}
	return joined.results[index], nil
}

// joinBatch returns nil at maxPendingLookups.
func (b *lookupBatcher) joinBatch(key ct.DedupKey) (joined *lookupBatch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil || len(b.open.keys) == maxLookupKeyCount {
		if b.pendingCount == maxPendingLookups {
			return nil, 0
		}
		b.open = &lookupBatch{keys: make([]ct.DedupKey, 0, b.lastLength), done: make(chan struct{})}
		b.pendingCount++
		go b.sendBatch(b.open, b.lastSentAt.Add(lookupInterval))
	}
	b.open.keys = append(b.open.keys, key)
	return b.open, len(b.open.keys) - 1
}

func (b *lookupBatcher) sendBatch(pending *lookupBatch, sendAt time.Time) {
	time.Sleep(time.Until(sendAt))
	b.mutex.Lock()
	if b.open == pending {
		b.open = nil
	}
	b.lastSentAt = time.Now()
	b.lastLength = len(pending.keys)
	b.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), admission.HoldTimeout)
	defer cancel()
	pending.results, pending.err = b.lookUp(ctx, pending.keys)
	if pending.err == nil && len(pending.results) != len(pending.keys) {
		pending.err = fmt.Errorf("received %d results for %d keys", len(pending.results), len(pending.keys))
	}
	close(pending.done)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingCount--
}
