package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// readMemoryBytes bounds the objects that are being read, to about 250 ordinary tiles.
const readMemoryBytes = 32 << 20

var (
	// ErrNoObject reports that the bucket lacks an object.
	ErrNoObject = errors.New("no such object")

	errNoBucket = errors.New("the node's configuration has no mirror")
)

// Bucket is the mirror. Paths are relative to the shard's prefix.
type Bucket interface {
	// ReadRange calls use with the unverified bytes of an object from offset on, at most maxLength, and their number.
	ReadRange(ctx context.Context, shard ct.ShardName, path string, offset, maxLength int64, use func(content io.Reader, length int64) error) error
	WriteObject(ctx context.Context, shard ct.ShardName, path string, content []byte) error
	// ReadSize returns the size of the bucket's checkpoint, after it has verified the signature.
	ReadSize(context.Context, *ct.Log) (ct.TreeSize, error)
}

// streamRange is Bucket.ReadRange for a function that holds at most maxMemory bytes of the content.
func (s *shard) streamRange(ctx context.Context, path string, offset, maxLength, maxMemory int64, use func(io.Reader, int64) error) error {
	if s.options.Bucket == nil {
		return errNoBucket
	}
	return s.options.Bucket.ReadRange(ctx, s.log.Name, path, offset, maxLength, func(content io.Reader, length int64) error {
		if err := s.readMemory.Acquire(ctx, min(length, maxMemory)); err != nil {
			return err
		}
		defer s.readMemory.Release(min(length, maxMemory))
		return use(content, length)
	})
}

// readRange passes the range to use, which may retain it. maxLength must not exceed readMemoryBytes.
func (s *shard) readRange(ctx context.Context, path string, offset, maxLength int64, use func([]byte) error) error {
	return s.streamRange(ctx, path, offset, maxLength, maxLength, func(input io.Reader, length int64) error {
		content := make([]byte, length)
		if _, err := io.ReadFull(input, content); err != nil {
			// The cause is not wrapped, because io.EOF would mean a truncated object.
			return fmt.Errorf("incomplete response: %s", err.Error())
		}
		return use(content)
	})
}

func (s *shard) fetchRange(ctx context.Context, path string, offset, maxLength int64) (content []byte, err error) {
	err = s.readRange(ctx, path, offset, maxLength, func(stored []byte) error {
		content = stored
		return nil
	})
	return content, err
}

// isDamage distinguishes a missing or wrong object from a failed request.
func isDamage(err error) bool {
	return errors.Is(err, ErrNoObject) || errors.Is(err, segment.ErrWrongTile) || errors.Is(err, segment.ErrCorrupt) || errors.Is(err, remote.ErrBucketDamaged)
}

// classifyError wraps only remote.ErrBucketDamaged, because other causes would quarantine a local copy.
func classifyError(path string, err error) error {
	switch {
	case err == nil:
		return nil
	case isDamage(err):
		return fmt.Errorf("%w: %s: %s", remote.ErrBucketDamaged, path, err.Error())
	default:
		return fmt.Errorf("cannot read %s from the bucket: %s", path, err.Error())
	}
}

// observedSize is an outcome of Bucket.ReadSize.
type observedSize struct {
	size       ct.TreeSize
	observedAt time.Time
}

// CountMirroredSegments returns the number of segments that the bucket's checkpoint covered within the last
// pollInterval. It is 0 if the bucket cannot be read.
func (a *Archive) CountMirroredSegments(ctx context.Context, log *ct.Log) ct.SegmentIndex {
	if a.options.Bucket == nil {
		return 0
	}
	isRecent := func(cached observedSize) bool { return time.Since(cached.observedAt) < pollInterval }
	observed, _ := a.sizes.GetOrUpdate(ctx, log.ID, isRecent, func(observedSize) (observedSize, error) {
		size, err := a.options.Bucket.ReadSize(ctx, log)
		if err != nil {
			size = 0
		}
		return observedSize{size: size, observedAt: time.Now()}, ctx.Err()
	})
	return ct.SegmentIndex(observed.size / ct.SegmentSize)
}
