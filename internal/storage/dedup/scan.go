package dedup

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// scanStepSegments are read by one call of Scan, scanReaderCount at a time.
const scanStepSegments, scanReaderCount = 64, 8

// Scan searches the log itself for key, because the index has only a key's lowest entry. It searches a bounded
// part of the published entries [start, end). A hit is the first one, and untrusted. A miss holds for [start, Watermark).
func (x *Index) Scan(ctx context.Context, shard ct.ShardName, key ct.DedupKey, start, end ct.TreeSize) (Result, error) {
	sealedSize, _, err := x.options.WriteSet.ReadBounds(ctx, shard)
	if err != nil {
		return Result{}, err
	}
	var keys []segment.IndexedKey
	if start < sealedSize {
		end = min(sealedSize, (ct.LeafIndex(start).Segment() + scanStepSegments - 1).End())
		keys, err = x.readKeysWithPrefix(ctx, shard, binary.BigEndian.Uint16(key[:]), start, end)
	} else {
		end = min(end, start+maxTailKeys)
		keys, err = readUnsealedEntries(ctx, x.options.WriteSet, shard, start, end)
	}
	result := Result{Watermark: end}
	for _, entry := range keys {
		if entry.Key == key && ct.TreeSize(entry.Index) >= start && (!result.Found || entry.Index < result.Index) {
			result = Result{Found: true, Index: entry.Index, Timestamp: entry.Timestamp}
		}
	}
	return result, err
}

// readKeysWithPrefix reads the segments that overlap [start, end). end is a segment boundary.
func (x *Index) readKeysWithPrefix(ctx context.Context, shard ct.ShardName, prefix uint16, start, end ct.TreeSize) ([]segment.IndexedKey, error) {
	first := ct.LeafIndex(start).Segment()
	keysBySegment := make([][]segment.IndexedKey, ct.LeafIndex(end).Segment()-first)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanReaderCount)
	for i := range keysBySegment {
		group.Go(func() (err error) {
			index := first + ct.SegmentIndex(i)
			if keysBySegment[i], err = x.options.Segments.ReadKeys(ctx, shard, index, segment.KeyRange{First: prefix, Last: prefix}); err != nil {
				return fmt.Errorf("read keys of segment %d: %w", index, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(keysBySegment...), err
}
