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

const (
	// readMemoryBytes bounds the objects that are being read, to about 150 ordinary tiles.
	readMemoryBytes = 32 << 20
	// An object may have twice the length of the tile that was stored locally, plus slackBytes.
	slackBytes = 4 << 10
)

var (
	// ErrNoTile reports an object that cannot be the requested data tile.
	ErrNoTile = errors.New("no such tile")

	errNoBucket   = errors.New("the node's configuration has no mirror")
	errUnreadable = errors.New("the data tile is only in the bucket, which cannot be read")
)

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
	if s.options.Bucket == nil {
		return nil, errNoBucket
	}
	maxBytes := int64(2*digest.Length + slackBytes)
	if err := s.readMemory.Acquire(ctx, maxBytes); err != nil {
		return nil, err
	}
	defer s.readMemory.Release(maxBytes)
	content, err := s.options.Bucket.ReadDataTile(ctx, s.log.Name, tile, maxBytes)
	if err == nil {
		content, err = digest.VerifyTile(content)
	}
	switch {
	case err == nil:
		return content, nil
	case errors.Is(err, ErrNoTile), errors.Is(err, segment.ErrWrongTile):
		return nil, fmt.Errorf("%w: %s: %s", remote.ErrBucketDamaged, tile.Path(), err.Error())
	default:
		return nil, fmt.Errorf("cannot read %s from the bucket: %s", tile.Path(), err.Error())
	}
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
