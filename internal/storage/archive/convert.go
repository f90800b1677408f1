package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sort"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/disk"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// A segment whose conversion has failed waits for retryDelay, and for retryFactor times the duration of the attempt.
	retryDelay  = 2 * time.Second
	retryFactor = 10
	// maxFailures ends a pass, since the cause is then probably the bucket or the disk.
	maxFailures = 4 * workerCount
)

var (
	errOversized = errors.New("a data tile has several pages")
	errRecent    = errors.New("an entry is younger than the minimum age")
)

// convertCopies makes one pass, in which it restores the archived copies that the policy does not select, and archives the others.
func (s *shard) convertCopies(ctx context.Context) error {
	if !s.options.Policy.IsEnabled {
		return s.convertSegments(ctx, s.listArchived(), s.restoreCopy)
	}
	held := s.options.Disk.GetInventory(s.log.ID).Held
	if held.IsEmpty() {
		return nil
	}
	oldCount, err := s.countOldSegments(ctx, held)
	if errors.Is(err, writeset.ErrNotCreated) {
		return nil // An import is in progress.
	} else if err != nil {
		return fmt.Errorf("cannot determine the old segments: %w", err)
	}
	recent := s.listArchived()
	recent.RemoveRange(0, oldCount)
	if !recent.IsEmpty() {
		return s.convertSegments(ctx, recent, s.restoreCopy)
	}
	old := roaring.AndNot(held, roaring.Or(s.listArchived(), s.oversized))
	if old.RemoveRange(oldCount, segment.MaxCount); old.IsEmpty() {
		clear(s.failures)
		return nil
	}
	if err := s.options.CheckAgreement(); err != nil {
		return fmt.Errorf("old data tiles are kept: %w", err)
	}
	mirroredSize, err := s.options.Bucket.ReadSize(ctx, s.log)
	if err != nil {
		return fmt.Errorf("old data tiles are kept: %w", err)
	}
	old.RemoveRange(uint64(mirroredSize/ct.SegmentSize), segment.MaxCount)
	return s.convertSegments(ctx, old, s.archiveCopy)
}

// countOldSegments returns the index below which the policy selects the held segments.
func (s *shard) countOldSegments(ctx context.Context, held *roaring.Bitmap) (uint64, error) {
	count, err := s.countDistantSegments(ctx)
	if s.options.Policy.MinAge == 0 || count == 0 {
		return count, err
	}
	// Timestamps rise with the index, so a binary search finds the first recent segment.
	limit, candidateCount := s.getAgeLimit(), int(held.Rank(uint32(count-1)))
	getCandidate := func(rank int) uint32 {
		index, _ := held.Select(uint32(rank)) // The rank is valid.
		return index
	}
	firstRecent := sort.Search(candidateCount, func(rank int) bool {
		isOld, readErr := s.isOlder(s.getID(getCandidate(rank)), limit)
		err = errors.Join(err, readErr)
		return !isOld
	})
	if firstRecent < candidateCount {
		count = uint64(getCandidate(firstRecent))
	}
	return count, err
}

// countDistantSegments returns the number of sealed segments that have Policy.MinNewerEntries after them.
func (s *shard) countDistantSegments(ctx context.Context) (uint64, error) {
	sealed, published, err := s.options.ReadBounds(ctx, s.log.Name)
	if err != nil {
		return 0, err
	}
	return uint64(min(sealed, published-min(published, s.options.Policy.MinNewerEntries)) / ct.SegmentSize), nil
}

func (s *shard) getAgeLimit() ct.Timestamp {
	return ct.NewTimestamp(time.Now().Add(-s.options.Policy.MinAge))
}

// isOlder reports whether no entry of segment id has a timestamp above limit.
func (s *shard) isOlder(id segment.ID, limit ct.Timestamp) (isOld bool, err error) {
	err = s.options.Disk.Inspect(id, func(reader *segment.Reader) (err error) {
		isOld, err = reader.IsOlder(limit)
		return err
	})
	return isOld, err
}

// convertSegments converts the segments that are not waiting for a retry, the oldest first. While any
// has failed, it returns the last error.
func (s *shard) convertSegments(ctx context.Context, segments *roaring.Bitmap, convert func(context.Context, segment.ID) error) error {
	maps.DeleteFunc(s.failures, func(index uint32, _ failure) bool { return !segments.Contains(index) })
	for index, failed := range s.failures {
		if time.Now().Before(failed.retryTime) {
			segments.Remove(index)
		}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	failureCount := 0
	for index := range roaring.Values(segments) {
		mutex.Lock()
		hasFailed := failureCount >= maxFailures
		mutex.Unlock()
		if hasFailed || s.conversionSlots.Acquire(ctx, 1) != nil {
			break
		}
		group.Go(func() {
			defer s.conversionSlots.Release(1)
			id, startTime := s.getID(index), time.Now()
			err := convert(ctx, id)
			s.options.Disk.EvictPages(id)
			mutex.Lock()
			defer mutex.Unlock()
			delete(s.failures, index)
			if errors.Is(err, errOversized) {
				s.oversized.Add(index)
			} else if err != nil && s.options.Disk.Holds(id) {
				s.failures[index] = failure{err: err, retryTime: time.Now().Add(retryDelay + retryFactor*time.Since(startTime))}
				failureCount++
			}
		})
	}
	group.Wait()
	for _, failed := range s.failures {
		return fmt.Errorf("%w (failed segments: %d)", failed.err, len(s.failures))
	}
	return nil
}

// failure is the last attempt to convert a segment.
type failure struct {
	err       error
	retryTime time.Time
}

// archiveCopy deletes the node's data tiles of a segment, after it has read each of them from the bucket.
func (s *shard) archiveCopy(ctx context.Context, id segment.ID) error {
	var isArchived, canArchive bool
	err := s.options.Disk.Inspect(id, func(reader *segment.Reader) error {
		isArchived, canArchive = reader.IsArchived(), reader.CanArchive()
		return nil
	})
	if err != nil || isArchived {
		return err
	}
	if !canArchive {
		return errOversized
	}
	root, err := s.options.ReadRoot(ctx, id)
	if err == nil {
		err = s.options.Disk.Archive(id, root, disk.ArchiveChecks{
			CheckTile: func(tile ct.Tile, digest segment.TileDigest) error {
				if err := s.options.Scheduler.WaitForTurn(ctx, scheduler.Repair, ct.TileWidth); err != nil {
					return err
				}
				_, err := s.fetchTile(ctx, tile, digest)
				return err
			},
			VisitPage: func(page []byte) error {
				return s.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, segment.EstimatePageCost(page))
			},
			CheckLast: s.options.CheckAgreement,
		})
	}
	if err != nil {
		return fmt.Errorf("the data tiles of segment %d are kept: %w", id.Index, err)
	}
	return nil
}

// restoreCopy takes each data tile from the bucket, or else from another node's complete copy.
func (s *shard) restoreCopy(ctx context.Context, id segment.ID) error {
	root, err := s.options.ReadRoot(ctx, id)
	if err == nil {
		err = s.options.GetClient().RebuildCopy(ctx, id, root, disk.KeepReserve, func() error {
			return s.options.Scheduler.WaitForTurn(ctx, scheduler.Repair, ct.TileWidth)
		})
	}
	if err != nil {
		return fmt.Errorf("the data tiles of segment %d cannot be restored: %w", id.Index, err)
	}
	return nil
}

// InstallArchivedCopy installs the segment object as the node's copy, if the policy selects the segment. The
// disks may have no space for the data tiles of all segments. After false, the caller rebuilds a complete copy.
func (a *Archive) InstallArchivedCopy(ctx context.Context, id segment.ID, root ct.Hash) (isInstalled bool, _ error) {
	policy := a.options.Policy
	s, err := a.findShard(id.Log)
	if err != nil || !policy.IsEnabled {
		return false, err
	}
	if count, err := s.countDistantSegments(ctx); uint64(id.Index) >= count {
		return false, err
	}
	if err := a.options.Scheduler.WaitForTurn(ctx, scheduler.Repair, scheduler.ConvertBytes(segment.MaxArchivedBytes)); err != nil {
		return false, err
	}
	content, err := s.fetchWholeObject(ctx, id, root)
	if err == nil {
		write := func(file io.WriterAt) error {
			_, err := file.WriteAt(content, 0)
			return err
		}
		err = a.options.Disk.Install(id, write, func(reader *segment.Reader) error {
			if isOld, err := reader.IsOlder(s.getAgeLimit()); policy.MinAge > 0 && !isOld {
				return cmp.Or(err, errRecent)
			}
			return reader.VerifyEntries(nil)
		})
	}
	if isDamage(err) || errors.Is(err, errRecent) {
		return false, nil
	}
	return err == nil, err
}
