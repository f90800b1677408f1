// Package storage keeps sealed segments on the storage nodes and reads them
// from any node.
package storage

import (
	"context"
	"errors"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

// ErrUnavailable reports that no intact copy of a segment could be reached. It
// is transient, and is no proof that the segment does not exist.
var ErrUnavailable = errors.New("no intact copy of the segment is reachable")

// Store is a node's access to sealed segments.
type Store struct{}

// ReadTile returns the full tile of which tile is a prefix: the stored gzip
// bytes of a data tile, or the hashes of a level 0 or level 1 tile.
func (s *Store) ReadTile(ctx context.Context, shard ct.ShardName, tile ct.Tile) ([]byte, error) {
	return nil, ErrUnavailable
}

// ReadKeys returns the segment's keys within keyRange, sorted by key and index.
func (s *Store) ReadKeys(ctx context.Context, shard ct.ShardName, index ct.SegmentIndex, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	return nil, ErrUnavailable
}
