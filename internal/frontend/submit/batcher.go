package submit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
)

const (
	// The intervals bound the rate of calls, each of which costs about as much CPU
	// as a signature. See journal/submit-path.md.
	lookupInterval = 4 * time.Millisecond
	submitInterval = 4 * time.Millisecond

	// maxBatchBytes is below the sequencer's limit of 4 MiB.
	maxBatchBytes = 2 << 20
	// lookupCost limits a lookup to 1,024 keys.
	lookupCost = maxBatchBytes / 1024
	// maxPendingBatches is reached only by calls that outlast their deadline, as on
	// a stalled local disk.
	maxPendingBatches = 2048
)

var errTooManyBatches = fmt.Errorf("%d calls are pending", maxPendingBatches)

// batcher merges concurrent requests into at most one call per interval, plus one
// per maxBatchBytes. After an idle interval, a request is sent at once. Calls
// overlap, so one that hangs delays no later batch.
type batcher[Item, Result any] struct {
	shard    ct.ShardName
	interval time.Duration
	send     func(context.Context, ct.ShardName, []Item) ([]Result, error)

	mutex sync.Mutex
	// open is the batch that still accepts items, or nil.
	open                     *batch[Item, Result]
	lastSentAt               time.Time
	lastLength, pendingCount int
}

type batch[Item, Result any] struct {
	items []Item
	size  int
	// Closing done publishes results and err.
	done    chan struct{}
	results []Result
	err     error
}

// sendItem returns the result for item, which occupies size bytes. The end of ctx
// does not cancel the call, which may then still be reading item.
func (b *batcher[Item, Result]) sendItem(ctx context.Context, item Item, size int) (Result, error) {
	joined, position := b.joinBatch(item, size)
	return joined.waitForResult(ctx, position)
}

// waitForResult accepts the nil result of joinBatch.
func (b *batch[Item, Result]) waitForResult(ctx context.Context, position int) (zero Result, _ error) {
	if b == nil {
		return zero, errTooManyBatches
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return zero, ctx.Err()
	}
	if b.err != nil {
		return zero, b.err
	}
	return b.results[position], nil
}

// joinBatch returns nil at maxPendingBatches.
func (b *batcher[Item, Result]) joinBatch(item Item, size int) (joined *batch[Item, Result], position int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil || b.open.size+size > maxBatchBytes {
		if b.pendingCount == maxPendingBatches {
			return nil, 0
		}
		opened := &batch[Item, Result]{items: make([]Item, 0, b.lastLength), done: make(chan struct{})}
		b.open = opened
		b.pendingCount++
		go b.sendBatch(opened, b.lastSentAt.Add(b.interval))
	}
	b.open.items, b.open.size = append(b.open.items, item), b.open.size+size
	return b.open, len(b.open.items) - 1
}

func (b *batcher[Item, Result]) sendBatch(pending *batch[Item, Result], sendAt time.Time) {
	time.Sleep(time.Until(sendAt))
	b.mutex.Lock()
	if b.open == pending {
		b.open = nil
	}
	b.lastSentAt, b.lastLength = time.Now(), len(pending.items)
	b.mutex.Unlock()

	ctx, cancel := context.WithTimeout(context.Background(), admission.HoldTimeout)
	defer cancel()
	pending.results, pending.err = b.send(ctx, b.shard, pending.items)
	if pending.err == nil && len(pending.results) != len(pending.items) {
		pending.err = fmt.Errorf("received %d results for %d items", len(pending.results), len(pending.items))
	}
	close(pending.done)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingCount--
}
