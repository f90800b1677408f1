package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// A segment object is the segment's archived file. Its header names the log, the segment and its root, and has the
// checksum of each block, so a damaged, stale or foreign object counts as absent. The data tiles then replace it.

const (
	// objectCacheBytes holds the prefixes of 1,400 objects, or seven that were derived from data tiles.
	objectCacheBytes = 32 << 20
	// derivationSlotCount segments are read from their data tiles at once.
	derivationSlotCount = 4
	// absenceLifetime is how long reads of data tiles take an object to be absent.
	absenceLifetime = 10 * time.Second
)

// FormatObjectPath returns the path of a segment's object below its shard's prefix. The index is encoded like a tile's.
func FormatObjectPath(index ct.SegmentIndex) string {
	return "mirror/segments/" + strings.TrimPrefix(getLevel1Tile(index).Path(), "tile/1/")
}

// segmentObject is a cached result of reading one.
type segmentObject struct {
	// prefix begins with a header that has the published root. It is nil for an absent object, and all of a derived one.
	prefix    []byte
	isDerived bool
	readAt    time.Time
}

// objectFile reads what the prefix lacks from the bucket.
type objectFile struct {
	prefix    []byte
	fetchRest func(offset, length int64) ([]byte, error)
}

func (f objectFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset+int64(len(buffer)) <= int64(len(f.prefix)) || len(buffer) == 0 {
		return bytes.NewReader(f.prefix).ReadAt(buffer, offset)
	}
	content, err := f.fetchRest(offset, int64(len(buffer)))
	if err == nil && len(content) < len(buffer) {
		err = io.EOF
	}
	return copy(buffer, content), err
}

// openObject returns a reader that is valid until ctx ends.
func (s *shard) openObject(ctx context.Context, id segment.ID, prefix []byte) (*segment.Reader, error) {
	if prefix == nil {
		return nil, ErrNoObject
	}
	return segment.NewReader(objectFile{prefix: prefix, fetchRest: func(offset, length int64) ([]byte, error) {
		return s.fetchRange(ctx, FormatObjectPath(id.Index), offset, length)
	}}, id)
}

// fetchObjectPrefix returns the first length bytes of the object of segment id, or nil if it counts as absent.
func (s *shard) fetchObjectPrefix(ctx context.Context, id segment.ID, root ct.Hash, length int) ([]byte, error) {
	prefix, err := s.fetchRange(ctx, FormatObjectPath(id.Index), 0, int64(length))
	if errors.Is(err, ErrNoObject) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader, err := segment.NewReader(bytes.NewReader(prefix), id)
	switch {
	case errors.Is(err, segment.ErrVersion):
		return nil, err // An object of a later release must not be replaced.
	case err != nil, !reader.IsArchived(), reader.Root() != root, reader.Size() > int64(segment.MaxArchivedBytes):
		s.options.Logger.Warn("a segment object in the bucket is damaged or belongs to another tree", "shard", s.log.Name, "path", FormatObjectPath(id.Index))
		return nil, nil
	}
	return prefix, nil
}

// findObject reads the header and the digests of the object of segment id, unless they are cached.
func (s *shard) findObject(ctx context.Context, id segment.ID) (segmentObject, error) {
	isCurrent := func(cached segmentObject) bool {
		return cached.prefix != nil || time.Since(cached.readAt) < absenceLifetime
	}
	return s.objects.GetOrUpdate(ctx, id, isCurrent, func(segmentObject) (segmentObject, error) {
		root, err := s.readRoot(ctx, id)
		if err != nil {
			return segmentObject{}, err
		}
		prefix, err := s.fetchObjectPrefix(ctx, id, root, segment.ArchivedPrefixBytes)
		return segmentObject{prefix: prefix, readAt: time.Now()}, err
	})
}

// readObject calls use with the bucket's object of segment id. isDamage is true of the error if it counts as absent.
func (s *shard) readObject(ctx context.Context, id segment.ID, use func(*segment.Reader) error) error {
	object, err := s.findObject(ctx, id)
	if err != nil {
		return err
	}
	reader, err := s.openObject(ctx, id, object.prefix)
	if err != nil {
		return err
	}
	return use(reader)
}

// ReadKeys returns the segment's keys within keyRange from the bucket. It reads data tiles only if the segment object is absent.
func (a *Archive) ReadKeys(ctx context.Context, id segment.ID, keyRange segment.KeyRange) (keys []segment.IndexedKey, _ error) {
	s, err := a.findShard(id.Log)
	if err != nil {
		return nil, err
	}
	readKeys := func(reader *segment.Reader) (err error) {
		keys, err = reader.ReadKeys(keyRange)
		return err
	}
	if err = s.readObject(ctx, id, readKeys); isDamage(err) {
		err = s.readDerivedObject(ctx, id, readKeys)
	}
	// The index's checks and scans read one block, and can continue for hours.
	if err == nil && keyRange.First>>8 != keyRange.Last>>8 {
		a.indexReadAt.Store(new(time.Now()))
	}
	return keys, s.finishRead(ctx, id, fmt.Sprintf("the data tiles of segment %d", id.Index), err)
}

// WaitForIndex returns once the node's index has read no keys from the bucket for pollInterval. Submissions wait
// for that index, and a node without receipts throttles nothing. A build that cannot continue delays no caller.
func (a *Archive) WaitForIndex(ctx context.Context) error {
	for readAt := a.indexReadAt.Load(); readAt != nil && time.Since(*readAt) < pollInterval; readAt = a.indexReadAt.Load() {
		if !wait.Sleep(ctx, pollInterval-time.Since(*readAt)) {
			break
		}
	}
	return ctx.Err()
}

// readDerivedObject calls use with an object that it derives from the data tiles, unless one is cached.
func (s *shard) readDerivedObject(ctx context.Context, id segment.ID, use func(*segment.Reader) error) error {
	isDerived := func(cached segmentObject) bool { return cached.isDerived }
	object, err := s.objects.GetOrUpdate(ctx, id, isDerived, func(segmentObject) (segmentObject, error) {
		content, err := s.deriveObject(ctx, id)
		return segmentObject{prefix: content, isDerived: true}, err
	})
	if err != nil {
		return err
	}
	reader, err := s.openObject(ctx, id, object.prefix)
	if err != nil {
		return err
	}
	return use(reader)
}

// deriveObject builds the object of segment id from the bucket's data tiles, which must give the published root.
// It uploads the result, so that the other partitions and nodes need not read those tiles again.
func (s *shard) deriveObject(ctx context.Context, id segment.ID) ([]byte, error) {
	if err := s.derivationSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.derivationSlots.Release(1)
	root, err := s.readRoot(ctx, id)
	if err != nil {
		return nil, err
	}
	if content, err := s.fetchWholeObject(ctx, id, root); !isDamage(err) {
		return content, err // Another node has uploaded it meanwhile.
	}
	readContext, cancel := context.WithCancel(ctx)
	defer cancel()
	openTile := id.PrefetchDataTiles(readContext, s.openUnverifiedTile)
	content, actual, err := segment.BuildArchived(id, func(tile ct.Tile) io.Reader { return &paged.Stream{Context: ctx, ReadPage: openTile(tile)} })
	if err != nil {
		return nil, err
	}
	if actual != root {
		return nil, fmt.Errorf("%w: the data tiles of %s give root %s, expected %s", segment.ErrWrongTile, id, actual, root)
	}
	if err := s.writeObject(ctx, id, content); err != nil {
		s.warnings.Do(func() {
			s.options.Logger.Warn("the index reads data tiles repeatedly", "shard", s.log.Name, "error", err)
		})
	}
	return content, nil
}

// fetchWholeObject returns the object of segment id if every block has its checksum.
func (s *shard) fetchWholeObject(ctx context.Context, id segment.ID, root ct.Hash) ([]byte, error) {
	content, err := s.fetchObjectPrefix(ctx, id, root, segment.MaxArchivedBytes)
	if err != nil {
		return nil, err
	} else if content == nil {
		return nil, ErrNoObject
	}
	reader, err := segment.NewReader(bytes.NewReader(content), id)
	if err == nil {
		_, err = reader.WriteTo(io.Discard)
	}
	return content, err
}

func (s *shard) openUnverifiedTile(tile ct.Tile) paged.Reader {
	offset := int64(0)
	return func(ctx context.Context) ([]byte, bool, error) {
		page, err := s.fetchRange(ctx, tile.Path(), offset, segment.PageBytes)
		offset += segment.PageBytes
		return page, len(page) < segment.PageBytes, err
	}
}
