package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

var (
	// ErrSealed reports entries that were trimmed, and are now in a segment.
	ErrSealed = errors.New("entries are sealed")
	// ErrUnpublished reports entries beyond the member's published prefix.
	ErrUnpublished = errors.New("entries are not published on this member")
)

// Bounds returns the readable entries [base, published). base is a segment boundary.
func (r *Replica) Bounds() (base, published ct.TreeSize) {
	current := r.getState()
	return current.tail.base.Size(), max(current.tail.base.Size(), current.published)
}

// Checkpoint returns the newest checkpoint published to this boot of the member.
// Others may have newer ones.
func (r *Replica) Checkpoint() ct.Checkpoint {
	current := r.getState()
	return current.getServedCheckpoint()
}

func (s *state) getServedCheckpoint() ct.Checkpoint {
	if s.head.IsPinned() && s.checkpoint.Timestamp != 0 {
		return s.head.PinnedCheckpoint
	}
	return s.checkpoint
}

// Head returns the accepted head, committed or not.
func (r *Replica) Head() protocol.Head { return r.getState().head }

// IsFollowing reports whether the member has recovered, receives heartbeats, and
// keeps up with the checkpoints, which a member with a stalled disk does not. Heartbeats of
// a later epoch than its head's do not suffice: a clone may have acknowledged that epoch's entries.
func (r *Replica) IsFollowing() bool {
	_, isFollowing := r.GetFollowedSettings()
	return isFollowing
}

// GetFollowedSettings returns the settings of the accepted head, and the result of IsFollowing.
// Every submission calls it, so it does not copy the state.
func (r *Replica) GetFollowedSettings() (_ protocol.Settings, isFollowing bool) {
	const maxLagMilliseconds = 3000
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	current, now := &r.state, r.options.MonotonicClock()
	return current.head.Settings, current.isReadable() && now.Sub(current.lastHeartbeat) < time.Second &&
		now.Sub(current.lastHeadEpochContact) < time.Second && current.checkpoint.Timestamp < current.head.Timestamp+maxLagMilliseconds
}

// WaitForEntry returns once the entry at index is published, or ctx ends.
func (r *Replica) WaitForEntry(ctx context.Context, index ct.LeafIndex) {
	for ctx.Err() == nil {
		r.stateMutex.Lock()
		isDone, changed := r.state.published > ct.TreeSize(index), r.publication
		r.stateMutex.Unlock()
		if isDone {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// getCommittedTail returns the tail if its entries below end are published, or lead
// to the root of one of committed.
func (r *Replica) getCommittedTail(end ct.TreeSize, committed []ct.TreeHead) (*tail, error) {
	current := r.getState()
	if end <= current.published || slices.ContainsFunc(committed, func(head ct.TreeHead) bool {
		return end <= head.Size && current.tail.contains(head.Size) && current.tail.computeFrontier(head.Size).Root() == head.Root
	}) {
		return current.tail, nil
	}
	return current.tail, ErrUnpublished
}

// getReadableTail is like getCommittedTail, and also requires the entry at start to be unsealed.
func (r *Replica) getReadableTail(start, end ct.TreeSize, committed []ct.TreeHead) (*tail, error) {
	t, err := r.getCommittedTail(end, committed)
	if start < t.base.Size() {
		return nil, ErrSealed
	}
	return t, err
}

// ReadEntries returns the serialized published entries [start, end).
func (r *Replica) ReadEntries(start ct.LeafIndex, end ct.TreeSize) ([]byte, error) {
	entries, _, err := r.readEntryPage(nil, ct.TreeSize(start), end, math.MaxInt, nil)
	return entries, err
}

// readEntryPage returns the entries [start, pageEnd) in buffer, where pageEnd is at most end.
func (r *Replica) readEntryPage(buffer []byte, start, end ct.TreeSize, pageBytes int, committed []ct.TreeHead) (entries []byte, pageEnd ct.TreeSize, err error) {
	r.filesMutex.RLock()
	defer r.filesMutex.RUnlock()
	t, err := r.getReadableTail(start, end, committed)
	if err != nil {
		return nil, start, err
	}
	pageEnd = t.findPageEnd(start, end, pageBytes)
	entries, err = r.readEntries(buffer, t, start, pageEnd)
	return entries, pageEnd, err
}

// findPageEnd returns the size at which the entries from start reach pageBytes, but at most limit.
func (t *tail) findPageEnd(start, limit ct.TreeSize, pageBytes int) ct.TreeSize {
	end, length := start, 0
	for entry := range t.iterateEntries(start, limit) {
		if end, length = end+1, length+int(entry.length); length >= pageBytes {
			break
		}
	}
	return end
}

// readEntries reads [start, end) from the WAL and verifies the checksum. A
// failure restarts the node, which then replaces the damaged part from its peers.
func (r *Replica) readEntries(buffer []byte, t *tail, start, end ct.TreeSize) ([]byte, error) {
	entries, err := r.readVerifiedEntries(buffer, t, start, end)
	if err != nil {
		return nil, r.reportDiskFault(err)
	}
	return entries, nil
}

func (r *Replica) readVerifiedEntries(buffer []byte, t *tail, start, end ct.TreeSize) ([]byte, error) {
	entries, err := r.readExtents(buffer[:0], t.listExtents(start, end))
	if err == nil && t.getChecksum(start).Extend(entries) != t.getChecksum(end) {
		err = fmt.Errorf("%w: checksum mismatch in entries [%d, %d)", wal.ErrCorrupt, start, end)
	}
	return entries, err
}

// ReadTile returns an uncompressed published tile. Tiles from ct.SegmentLevel up
// are never sealed.
func (r *Replica) ReadTile(tile ct.Tile) ([]byte, error) {
	content, _, err := r.ReadTilePage(nil, tile, 0, math.MaxInt, nil)
	return content, err
}

// ReadTilePage is like ReadTile, but of a data tile it returns only about pageBytes: the
// entries at positions [startOffset, endOffset). It also reads the part of the tail that
// has the root of one of committed, which the caller must know to be committed trees.
// Entries overwrite buffer, if that has the capacity.
func (r *Replica) ReadTilePage(
	buffer []byte, tile ct.Tile, startOffset, pageBytes int, committed []ct.TreeHead,
) (content []byte, endOffset int, err error) {
	if tile.Kind == ct.HashTile {
		content, err = r.readHashTile(tile, committed)
		return content, tile.Width, err
	}
	tileStart := ct.TreeSize(tile.Start())
	content, pageEnd, err := r.readEntryPage(buffer, tileStart+ct.TreeSize(startOffset), tile.End(), pageBytes, committed)
	return content, int(pageEnd - tileStart), err
}

// ReadDataPage is like ReadTilePage for a published data tile.
func (r *Replica) ReadDataPage(buffer []byte, tile ct.Tile, startOffset, pageBytes int) (content []byte, endOffset int, err error) {
	return r.ReadTilePage(buffer, tile, startOffset, pageBytes, nil)
}

// VerifyEntries compares entries with the checksum of the published entries [start, end). It reads no file.
func (r *Replica) VerifyEntries(start ct.LeafIndex, end ct.TreeSize, entries []byte) error {
	t, err := r.getReadableTail(ct.TreeSize(start), end, nil)
	if err == nil && t.getChecksum(ct.TreeSize(start)).Extend(entries) != t.getChecksum(end) {
		err = fmt.Errorf("the entries [%d, %d) in memory do not match their checksum", start, end)
	}
	return err
}

func (r *Replica) readHashTile(tile ct.Tile, committed []ct.TreeHead) ([]byte, error) {
	if tile.Level >= ct.SegmentLevel {
		return r.readUpperTile(tile, committed)
	}
	t, err := r.getReadableTail(ct.TreeSize(tile.Start()), tile.End(), committed)
	if err != nil {
		return nil, err
	}
	tileOffset := t.countEntries(ct.TreeSize(tile.Start())) >> ct.TileHeight
	if tile.Level == 0 {
		return ct.EncodeHashes(t.leafHashes.slicePage(tileOffset, tile.Width)), nil
	}
	return ct.EncodeHashes(t.tileRoots[tileOffset:][:tile.Width]), nil
}
