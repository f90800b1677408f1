package dedup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// checkKey discards the store if its record of key is not in the log. A caller's
// report alone discards nothing.
func (r *replica) checkKey(ctx context.Context, key ct.DedupKey) error {
	store := r.store.Load()
	if store == nil || !r.checkMutex.TryLock() {
		return nil
	}
	defer r.checkMutex.Unlock()
	matches, _, err := store.Lookup(keystore.AllPartitions, []ct.DedupKey{key})
	if err != nil || !matches[0].Found {
		return err
	}
	record := segment.IndexedKey{Key: key, Index: matches[0].Index, Timestamp: matches[0].Timestamp}
	isLogged, err := r.isLogged(ctx, record)
	if err == nil && !isLogged {
		store.ReportCorruption(fmt.Errorf("entry %d does not have key %x and timestamp %d", record.Index, key, record.Timestamp))
	}
	return err
}

func (r *replica) isLogged(ctx context.Context, record segment.IndexedKey) (bool, error) {
	_, publishedSize, err := r.writeSet.ReadBounds(ctx, r.log.Name)
	if err != nil {
		return false, err
	}
	if latest := r.writeSet.LatestCheckpoint(r.log.Name); ct.TreeSize(record.Index) >= max(publishedSize, latest.Size) {
		// The member that this replica follows can be ahead of a majority.
		if record.Timestamp > latest.Timestamp {
			return false, fmt.Errorf("entry %d is newer than the checkpoint", record.Index)
		}
		return false, nil
	}
	entries, err := r.writeSet.ReadFilteredKeys(ctx, r.log.Name, record.Index, 1, protocol.AllKeys)
	switch {
	case errors.Is(err, writeset.ErrSealed):
		prefix := binary.BigEndian.Uint16(record.Key[:])
		keys, err := r.index.options.Segments.ReadKeys(ctx, r.log.Name, record.Index.Segment(), segment.KeyRange{First: prefix, Last: prefix})
		return slices.Contains(keys, record), err
	case err != nil:
		return false, err
	case len(entries) == 0:
		return false, fmt.Errorf("the write set did not return entry %d", record.Index)
	}
	return entries[0] == ct.KeyRecord{Key: record.Key, Timestamp: record.Timestamp}, nil
}

// checkHistory discards a store that was derived from another tree with the same
// log ID, such as an abandoned import. Its watermarks would turn every early
// entry of this tree into a false miss.
func (r *replica) checkHistory(ctx context.Context, store *keystore.Store) {
	for ctx.Err() == nil {
		if state, changed := r.getState(); !state.isCreated {
			wait.Receive(ctx, changed.Done())
		} else if r.checkFirstEntry(ctx, store) == nil {
			r.checkLaterEntries(ctx, store)
			return
		} else {
			wait.Sleep(ctx, retryInterval)
		}
	}
}

func (r *replica) checkFirstEntry(ctx context.Context, store *keystore.Store) error {
	watermarks := store.Watermarks()
	highest := slices.Max(watermarks[:])
	sample, err := r.findEarlyEntry(ctx, keystore.Partition(slices.Index(watermarks[:], highest)), highest)
	if sample == nil {
		return err
	}
	return checkSamples(store, []segment.IndexedKey{*sample})
}

// findEarlyEntry waits for an entry of partition. It returns nil if there is none below size.
func (r *replica) findEarlyEntry(ctx context.Context, partition keystore.Partition, size ct.TreeSize) (*segment.IndexedKey, error) {
	for index := ct.LeafIndex(0); ct.TreeSize(index) < size; {
		entries, err := r.writeSet.ReadFilteredKeys(ctx, r.log.Name, index, ct.TileWidth, protocol.AllKeys)
		if errors.Is(err, writeset.ErrSealed) {
			keys, err := r.index.options.Segments.ReadKeys(ctx, r.log.Name, 0, partition.KeyRange())
			if len(keys) == 0 {
				return nil, err
			}
			return new(slices.MinFunc(keys, func(a, b segment.IndexedKey) int { return cmp.Compare(a.Index, b.Index) })), nil
		} else if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if keystore.PartitionOf(entry.Key) == partition {
				return &segment.IndexedKey{Key: entry.Key, Index: index, Timestamp: entry.Timestamp}, nil
			}
			index++
		}
	}
	return nil, nil
}
