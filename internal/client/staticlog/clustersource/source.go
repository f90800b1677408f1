// Package clustersource presents a shard as a staticlog.Source, read over an
// operator's connection from the nodes that store it, past every cache.
package clustersource

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/storage/remote"
)

// retryTimeout outlasts a takeover.
const retryTimeout = 5 * time.Second

type source struct {
	*operator.Connection
	shard ct.ShardName
	// sealedSize is a size below which the write set has trimmed its entries.
	sealedSize atomic.Uint64
}

// Open performs no I/O.
func Open(connection *operator.Connection, shard ct.ShardName) staticlog.Source {
	s := &source{Connection: connection, shard: shard}
	return func(ctx context.Context, path string) ([]byte, error) {
		return backoff.Retry(ctx, func() ([]byte, error) {
			content, err := s.readObject(ctx, path)
			switch {
			case errors.Is(err, writeset.ErrNotFound):
				err = backoff.Permanent(staticlog.ErrNotFound)
			case errors.Is(err, remote.ErrBucketDamaged):
				err = backoff.Permanent(fmt.Errorf("%w: %w", staticlog.ErrNotFound, err))
			case errors.Is(err, writeset.ErrNotCreated):
				err = backoff.Permanent(err)
			}
			return content, err
		}, backoff.WithMaxElapsedTime(retryTimeout))
	}
}

func (s *source) readObject(ctx context.Context, path string) ([]byte, error) {
	if path == ct.CheckpointPath {
		checkpoint, err := s.WriteSets.ReadCheckpoint(ctx, s.shard)
		return checkpoint.Note, err
	}
	if fingerprint, err := ct.ParseIssuerPath(path); err == nil {
		return s.WriteSets.ReadIssuer(ctx, s.shard, fingerprint)
	}
	tile, err := ct.ParseTilePath(path)
	if err != nil {
		return nil, err
	}
	if tile.Level >= ct.SegmentLevel || uint64(tile.End()) > s.sealedSize.Load() {
		if content, err := s.WriteSets.ReadTile(ctx, s.shard, tile); !errors.Is(err, writeset.ErrSealed) {
			return content, err
		}
		s.sealedSize.Store(max(s.sealedSize.Load(), uint64(tile.Start().Segment().End())))
	}
	if tile != tile.Full() {
		return nil, writeset.ErrNotFound // The caller truncates the full tile.
	}
	return s.Segments.ReadTile(ctx, s.shard, tile)
}
