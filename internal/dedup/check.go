package dedup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
	"navarretrust.example/tilelog/internal/writeset"
)

// checkKey discards the store if its record of key is not in the log. A caller's
// report alone discards nothing.
func (r *replica) checkKey(ctx context.Context, key ct.DedupKey) error {
	store := r.store.Load()
	if store == nil || !r.checkMutex.TryLock() {
		return nil
	}
	defer r.checkMutex.Unlock()
	matches, _, err := store.Lookup([]ct.DedupKey{key})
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
	checkpoint, err := r.writeSet.ReadCheckpoint(ctx, r.log.Name)
	if err != nil || ct.TreeSize(record.Index) >= checkpoint.Size {
		return false, err
	}
	entries, err := r.writeSet.ReadKeys(ctx, r.log.Name, record.Index, 1)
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
