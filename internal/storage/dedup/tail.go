package dedup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// A read from the write set costs more than a thousand keys, so a replica that has
	// caught up reads about preferredTailKeys at a time, which is far below minLagLimit.
	preferredTailKeys = 1024
	minTailInterval   = 40 * time.Millisecond
	maxTailInterval   = 5 * time.Second
	// After lookups of lookupsPerTailRead keys, a replica reads before its interval ends, so that
	// it follows a sudden rise in load. That holds if it gets at least 1% of the lookups.
	lookupsPerTailRead = minLagLimit / 128
	// absentShardInterval is the polling period of a shard that is not created, imported or looked up.
	absentShardInterval = 5 * time.Second
	maxTailKeys         = 16384
	writeSetTimeout     = 5 * time.Second
)

// followLog indexes unsealed entries as they are published, until ctx ends.
func (r *replica) followLog(ctx context.Context, store *keystore.Store) {
	for delay := time.Duration(0); wait.SleepOrWake(ctx, delay, r.readRequested); {
		if err := r.readBounds(ctx); err != nil {
			maxDelay := retryInterval
			if errors.Is(err, writeset.ErrNotCreated) {
				// The importer's target is not stored. After a restart, the watermarks imply it.
				importedSize := r.getKnownSize() / ct.SegmentSize * ct.SegmentSize
				state := r.updateState(func(state *replicaState) {
					state.hasCheckpoint, state.sealedSize = true, cmp.Or(state.sealedSize, importedSize)
				})
				if isImporting := state.sealedSize > 0; !isImporting {
					delay, maxDelay = 2*delay+retryInterval, absentShardInterval
				}
			}
			delay = min(delay+minTailInterval, maxDelay)
			continue
		}
		var err error
		for lastReadTime := time.Now(); err == nil && ctx.Err() == nil; {
			err = r.indexNextKeys(ctx, store, &lastReadTime)
		}
		delay = minTailInterval
	}
}

// readBounds learns the published size and the size below which the write set has trimmed its entries.
func (r *replica) readBounds(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeSetTimeout)
	defer cancel()
	sealedSize, publishedSize, err := r.writeSet.ReadBounds(ctx, r.log.Name)
	if err != nil {
		return err
	}
	r.updateState(func(state *replicaState) {
		// Members trim at different times. An import's target, however, is replaced.
		if state.isCreated {
			sealedSize = max(sealedSize, state.sealedSize)
		}
		state.hasCheckpoint, state.isCreated, state.checkpointSize, state.sealedSize = true, true, publishedSize, sealedSize
	})
	return nil
}

// indexNextKeys extends the partitions that need no segment, lowest watermark first.
func (r *replica) indexNextKeys(ctx context.Context, store *keystore.Store, lastReadTime *time.Time) error {
	state, changed := r.getState()
	watermarks := store.Watermarks()
	partitions := state.held &^ state.released & state.listTrusted(ct.MaxTreeSize) & watermarks.AtLeast(state.sealedSize)
	if partitions == 0 {
		wait.Receive(ctx, changed.Done())
		return nil
	}
	// A change of state may add a partition, so it interrupts a read that waits for entries.
	readContext, cancel := context.WithTimeout(ctx, writeSetTimeout)
	defer cancel()
	defer context.AfterFunc(changed, cancel)()
	start := ct.LeafIndex(watermarks.Min(partitions))
	entries, err := r.writeSet.ReadFilteredKeys(readContext, r.log.Name, start, maxTailKeys, protocol.KeyFilter(^partitions))
	if err != nil && changed.Err() != nil {
		return nil //nolint:nilerr // The interrupted read is repeated with the new state.
	} else if err != nil {
		return err
	}
	if len(entries) > 0 {
		if err := store.Append(partitions, start, entries); err != nil {
			return err
		}
	}
	interval := time.Since(*lastReadTime) / time.Duration(len(entries)+1) * preferredTailKeys
	*lastReadTime = time.Now()
	if len(entries) < maxTailKeys {
		wait.Sleep(readContext, minTailInterval)
		wait.SleepOrWake(readContext, wait.AlignPeriod(min(interval, maxTailInterval)-minTailInterval), r.readRequested)
	}
	return nil
}

func (r *replica) recordLookups(keyCount int) {
	if r.lookupCount.Add(int64(keyCount)) >= lookupsPerTailRead {
		r.lookupCount.Store(0)
		wait.Signal(r.readRequested)
	}
}
