package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// uploadSlotCount bounds a node's objects in memory, each of which takes about 9 MB.
	uploadSlotCount = 2
	// checkConcurrency of a shard's segments are checked at once.
	checkConcurrency = 4
	// A new segment is left to its first holder for one or two backupDelay.
	backupDelay = 10 * time.Second
	// objectScrubInterval separates two checks of the header of each held segment's object.
	objectScrubInterval = 24 * time.Hour
	// The check of the newest object, which reveals a restored or emptied bucket, is repeated after a
	// quarter of the time for which the uploader has found no loss, within these bounds.
	minProbeInterval, maxProbeInterval = 5 * time.Second, 30 * time.Minute
)

// errNotMirrored means that the bucket does not have the segment's tree yet, which the mirror reports if it lasts.
var errNotMirrored = errors.New("the bucket lacks the segment's tiles")

// uploader keeps the object of each of a shard's held segments in the bucket. Every holder checks
// it, in random order, so the first one uploads it and a failed one needs no successor.
type uploader struct {
	*shard
	limiter *rate.Limiter

	// Each seen segment is in at most one of the other sets. Urgent ones precede the pending ones.
	// The deferred ones become pending from the end of the array.
	seen, urgent, pending *roaring.Bitmap
	deferred              [2]*roaring.Bitmap
	deferredAt            time.Time
	passStart, probedAt   time.Time
}

func newUploader(s *shard, limiter *rate.Limiter) *uploader {
	return &uploader{shard: s, limiter: limiter, urgent: roaring.New(), deferred: [2]*roaring.Bitmap{roaring.New(), roaring.New()}}
}

func (u *uploader) run(ctx context.Context) {
	for retryInterval := pollInterval; ctx.Err() == nil; {
		u.updateSets()
		switch batch := u.takeBatch(); {
		case len(batch) == 0:
			u.probeBucket(ctx)
			wait.SleepPeriod(ctx, pollInterval)
		case u.checkBatch(ctx, batch):
			retryInterval = pollInterval
		default:
			wait.Sleep(ctx, retryInterval)
			retryInterval = min(retryInterval+retryInterval/4, maxPassInterval)
		}
	}
}

func (u *uploader) updateSets() {
	held := u.options.Disk.GetInventory(u.log.ID).Held
	if time.Since(u.passStart) > objectScrubInterval {
		u.seen, u.pending, u.passStart, u.probedAt = held, held.Clone(), time.Now(), time.Now()
	}
	if time.Since(u.deferredAt) > backupDelay {
		u.pending.Or(u.deferred[1])
		u.deferred, u.deferredAt = [2]*roaring.Bitmap{roaring.New(), u.deferred[0]}, time.Now()
	}
	for index := range roaring.Values(roaring.AndNot(held, u.seen)) {
		if u.options.GetClient().GetTable().Filter(placement.IsWritable).FindFirst(u.getID(index)) == u.options.Name {
			u.urgent.Add(index)
		} else {
			u.deferred[0].Add(index)
		}
	}
	u.seen = held
}

func (u *uploader) takeBatch() (batch []uint32) {
	for _, set := range []*roaring.Bitmap{u.urgent, u.pending} {
		for len(batch) < checkConcurrency && !set.IsEmpty() {
			index := chooseElement(set)
			set.Remove(index)
			batch = append(batch, index)
		}
	}
	return batch
}

// checkBatch makes the failed segments pending again, and reports whether any has succeeded.
func (u *uploader) checkBatch(ctx context.Context, batch []uint32) (hasProgress bool) {
	errs := make([]error, len(batch))
	var group sync.WaitGroup
	for i, index := range batch {
		group.Go(func() { errs[i] = u.ensureObject(ctx, u.getID(index)) })
	}
	group.Wait()
	for i, index := range batch {
		if errs[i] == nil {
			hasProgress = true
		} else if u.options.Disk.Holds(u.getID(index)) {
			u.pending.Add(index)
		}
	}
	return hasProgress
}

// probeBucket starts a pass if the newest object that this node has checked is gone.
func (u *uploader) probeBucket(ctx context.Context) {
	if time.Since(u.probedAt) < min(max(minProbeInterval, time.Since(u.passStart)/4), maxProbeInterval) {
		return
	}
	u.probedAt = time.Now()
	checked := roaring.AndNot(u.seen, roaring.Or(u.deferred[0], u.deferred[1]))
	if checked.IsEmpty() {
		return
	}
	if _, isPresent, err := u.checkObject(ctx, u.getID(checked.Maximum())); err == nil && !isPresent {
		u.passStart = time.Time{}
	}
}

func (u *uploader) checkObject(ctx context.Context, id segment.ID) (root ct.Hash, isPresent bool, err error) {
	if err := u.limiter.Wait(ctx); err != nil {
		return root, false, err
	}
	if root, err = u.options.ReadRoot(ctx, id); err != nil {
		return root, false, err
	}
	prefix, err := u.fetchObjectPrefix(ctx, id, root, segment.ArchivedPrefixBytes)
	return root, prefix != nil, err
}

// ensureObject uploads the object of segment id from the local copy, unless the bucket has it.
func (u *uploader) ensureObject(ctx context.Context, id segment.ID) error {
	root, isPresent, err := u.checkObject(ctx, id)
	if isPresent {
		u.uploadFailure.Store(nil)
	}
	if err != nil || isPresent {
		return err
	}
	// This keeps the node from writing to the bucket of another tree.
	if _, err := u.fetchVerifiedHashes(ctx, getLevel1Tile(id.Index), root); err != nil {
		return fmt.Errorf("%w: %w", errNotMirrored, err)
	}
	if err := u.uploadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.uploadSlots.Release(1)
	var content []byte
	err = u.options.Disk.Inspect(id, func(reader *segment.Reader) (err error) {
		if err = reader.VerifyRoot(root); err == nil {
			content, err = reader.EncodeArchived(func(ct.Tile, segment.TileDigest) error {
				return u.options.Scheduler.WaitForTurn(ctx, scheduler.Verification, ct.TileWidth)
			})
		}
		return err
	})
	// Monitors still read the newest segments from the page cache.
	if held := u.options.Disk.GetInventory(id.Log).Held; !held.IsEmpty() && uint32(id.Index)+checkConcurrency < held.Maximum() {
		u.options.Disk.EvictPages(id)
	}
	if err != nil {
		return err
	}
	err = u.writeObject(ctx, id, content)
	storeFailure(&u.uploadFailure, err)
	return err
}

func (s *shard) writeObject(ctx context.Context, id segment.ID, content []byte) error {
	if err := s.options.Bucket.WriteObject(ctx, s.log.Name, FormatObjectPath(id.Index), content); err != nil {
		return fmt.Errorf("the keys of segment %d cannot be uploaded: %w", id.Index, err)
	}
	s.uploads.Inc()
	return nil
}
