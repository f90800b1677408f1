package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// An object must be shorter than twice the length of the tile that was stored locally, plus slackBytes.
const slackBytes = 4 << 10

var errUnreadable = errors.New("the content is only in the bucket, which cannot be read")

// ReadTile returns the gzip bytes of a data tile of which this node has an archived copy. It reads them from the
// bucket, and verifies them against the local digest. Its errors reach the public, so they omit the bucket's location.
func (a *Archive) ReadTile(ctx context.Context, id segment.ID, tile ct.Tile) ([]byte, error) {
	tile = getDataTile(uint32(tile.Index))
	var digest segment.TileDigest
	var isArchived bool
	err := a.options.Disk.Read(ctx, id, func(reader *segment.Reader) (err error) {
		if isArchived = reader.IsArchived(); isArchived {
			digest, err = reader.ReadTileDigest(tile)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if !isArchived {
		return nil, fmt.Errorf("the copy of %s is not archived", id)
	}
	s := a.shards.Get(id.Log)
	if s == nil {
		return nil, errUnreadable // The disk has the log a moment earlier.
	}
	content, err := s.fetchTile(ctx, tile, digest)
	if err != nil && !errors.Is(err, remote.ErrBucketDamaged) {
		if !errors.Is(ctx.Err(), context.Canceled) {
			s.readFailure.Store(&err)
			s.failedReads.Inc()
		}
		return nil, errUnreadable
	}
	s.readFailure.Store(nil)
	if s.recordDamage(tile, err); err != nil {
		return nil, remote.ErrBucketDamaged
	}
	return content, nil
}

// fetchTile returns only content that matches digest. Its error never wraps one that would quarantine the local copy.
func (s *shard) fetchTile(ctx context.Context, tile ct.Tile, digest segment.TileDigest) ([]byte, error) {
	var content []byte
	limit := 2*digest.Length + slackBytes
	err := s.readRange(ctx, tile.Path(), 0, int64(limit), func(stored []byte) (err error) {
		if len(stored) == limit { // The object may continue after a valid prefix.
			return fmt.Errorf("%w: it has %d bytes or more", segment.ErrWrongTile, limit)
		}
		content, err = digest.VerifyTile(stored)
		return err
	})
	return content, classifyError(tile.Path(), err)
}

// recordDamage takes a nil cause for an intact tile.
func (s *shard) recordDamage(tile ct.Tile, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cause == nil {
		s.damagedTiles.Remove(uint32(tile.Index))
	} else if s.damagedTiles.CheckedAdd(uint32(tile.Index)) {
		s.options.Logger.Error("a data tile without a local copy is missing or damaged in the bucket", "shard", s.log.Name, "error", cause)
	}
}

func (s *shard) listDamaged() *roaring.Bitmap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.damagedTiles.Clone()
}
