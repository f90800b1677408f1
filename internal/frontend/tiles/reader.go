// Package tiles reads any published tile, at any width, from a shard's write set
// or its sealed segments, and authenticates hash tiles against signed checkpoints.
package tiles

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"navarretrust.example/tilelog/internal/base/cache"
	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/base/table"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// The caches are separate, so that a bulk download evicts neither the tiles that
// pollers read nor those that duplicates are verified with.
const (
	// recentCacheBytes holds a segment, so that an unsealed tile is compressed once.
	recentCacheBytes        = 64 << 20
	sealedCacheBytes        = 32 << 20
	partialCacheBytes       = 16 << 20
	authenticatedCacheBytes = 16 << 20
	issuerCacheBytes        = 4 << 20
	edgeCacheBytes          = 16 << 20
	// MaxMemoryBytes is the sum of a Reader's caches.
	MaxMemoryBytes = recentCacheBytes + sealedCacheBytes + partialCacheBytes + authenticatedCacheBytes + issuerCacheBytes + edgeCacheBytes

	// checkpointTimeout leaves a request time to read a tile without a majority.
	checkpointTimeout = time.Second
)

var (
	// ErrNotFound reports that a majority read, begun after the call, showed that
	// the object does not exist. Every other error is transient.
	ErrNotFound = errors.New("not in the log")
	// ErrNoMajority reports a failed checkpoint read.
	ErrNoMajority = errors.New("no checkpoint from a majority of the write set")
)

// WriteSet is the part of *writeset.Client that a Reader uses.
type WriteSet interface {
	ReadCheckpointForSize(context.Context, ct.ShardName, ct.TreeSize) (ct.Checkpoint, error)
	GetCommittedSize(ct.ShardName) ct.TreeSize
	ReadTilePage(ctx context.Context, shard ct.ShardName, tile ct.Tile, startOffset int) (writeset.TilePage, error)
	ReadIssuer(context.Context, ct.ShardName, ct.Fingerprint) ([]byte, error)
}

// Segments is the part of *storage.Store that a Reader uses. The content that it returns belongs
// to the caller, and a read returns as soon as its context ends.
type Segments interface {
	OpenTile(ct.ShardName, ct.Tile) paged.Reader
	ReadCachedTile(shard ct.ShardName, tile ct.Tile) segment.Extent
}

// Options configures a Reader.
type Options struct {
	Logs     []*ct.Log
	WriteSet WriteSet
	Segments Segments
}

// Reader reads the shards in Options.Logs; its methods accept no other shard.
// Returned bytes are shared and must not be modified.
type Reader struct {
	writeSet WriteSet
	segments Segments
	shards   table.Table[ct.ShardName, *shardState]

	// compressors bounds the CPU that pollers of partial tiles can use.
	compressors *semaphore.Weighted

	// partial and recent hold recent tiles, and sealed older ones, as they are served.
	partial, recent, sealed *cache.Cache[tileKey, []byte]
	requested               requestHistory
	// authenticated holds full hash tiles that a signed checkpoint covers.
	authenticated *cache.Cache[tileKey, []byte]
	edges         *cache.Cache[ct.ShardName, *edge]
	issuers       *cache.Cache[issuerKey, []byte]
}

type shardState struct {
	log *ct.Log
	// sealedSize is a hint: segments are tried first for the tiles below it.
	sealedSize atomic.Uint64
	// earlierSize is some result of GetKnownSize. It spares the reads of old tiles the commit path's mutexes.
	earlierSize atomic.Uint64
}

type tileKey struct {
	shard ct.ShardName
	tile  ct.Tile
}

type issuerKey struct {
	shard       ct.ShardName
	fingerprint ct.Fingerprint
}

// NewReader returns a Reader with empty caches.
func NewReader(options Options) *Reader {
	reader := &Reader{
		requested:     newRequestHistory(),
		writeSet:      options.WriteSet,
		segments:      options.Segments,
		recent:        cache.NewBytes[tileKey](recentCacheBytes),
		sealed:        cache.NewBytes[tileKey](sealedCacheBytes),
		partial:       cache.NewBytes[tileKey](partialCacheBytes),
		compressors:   semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/4))),
		authenticated: cache.NewBytes[tileKey](authenticatedCacheBytes),
		edges:         cache.New[ct.ShardName](edgeCacheBytes, (*edge).measureBytes),
		issuers:       cache.NewBytes[issuerKey](issuerCacheBytes),
	}
	for _, log := range options.Logs {
		reader.AddShard(log)
	}
	return reader
}

// AddShard adds to Options.Logs.
func (r *Reader) AddShard(log *ct.Log) { r.shards.Add(log.Name, &shardState{log: log}) }

// RemoveShard ends the probes of the shard. Its reads fail as those of Options.WriteSet and Options.Segments do.
func (r *Reader) RemoveShard(name ct.ShardName) { r.shards.Remove(name) }

// ReadCheckpoint returns a checkpoint that covers every receipt returned before
// the call.
func (r *Reader) ReadCheckpoint(ctx context.Context, shard ct.ShardName) (ct.Checkpoint, error) {
	return r.ReadCheckpointForSize(ctx, shard, 0)
}

// ReadCheckpointForSize is like ReadCheckpoint, but a result below size also proves that
// no node has served the entries up to size before the call.
func (r *Reader) ReadCheckpointForSize(ctx context.Context, shard ct.ShardName, size ct.TreeSize) (ct.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	checkpoint, err := r.writeSet.ReadCheckpointForSize(ctx, shard, size)
	if err != nil {
		return ct.Checkpoint{}, fmt.Errorf("shard %s: %w: %w", shard, ErrNoMajority, err)
	}
	return checkpoint, nil
}

// GetKnownSize returns a lower bound of the committed tree size, without I/O.
func (r *Reader) GetKnownSize(shard ct.ShardName) ct.TreeSize {
	return r.writeSet.GetCommittedSize(shard)
}

// IsRecent reports whether tile covers any of the last ct.SegmentSize entries.
func (r *Reader) IsRecent(shard ct.ShardName, tile ct.Tile) bool {
	return !r.isKnownToReach(shard, tile.Full().End()+ct.SegmentSize)
}

func (r *Reader) isKnownToReach(shard ct.ShardName, size ct.TreeSize) bool {
	earlierSize := &r.shards.Get(shard).earlierSize
	if uint64(size) <= earlierSize.Load() {
		return true
	}
	knownSize := r.GetKnownSize(shard)
	earlierSize.Store(uint64(knownSize))
	return size <= knownSize
}

// CheckExistence returns ErrNotFound if tile is provably beyond the tree, writeset.ErrNotCreated if
// there is no tree, and otherwise nil: without a majority, a committed tile may still be readable.
func (r *Reader) CheckExistence(ctx context.Context, shard ct.ShardName, tile ct.Tile) error {
	if uint64(tile.End()) <= r.shards.Get(shard).sealedSize.Load() || r.isKnownToReach(shard, tile.End()) {
		return nil
	}
	if checkpoint, err := r.ReadCheckpointForSize(ctx, shard, tile.End()); err == nil && checkpoint.Size < tile.End() {
		return newSizeError(tile.End(), checkpoint.Size)
	} else if errors.Is(err, writeset.ErrNotCreated) {
		return err // The segments of an unfinished import are not committed.
	}
	return nil
}

func newSizeError(required, current ct.TreeSize) error {
	return fmt.Errorf("%w: the request requires tree size %d, and the tree size is %d", ErrNotFound, required, current)
}

// ReadIssuer returns the DER certificate with the given fingerprint.
func (r *Reader) ReadIssuer(ctx context.Context, shard ct.ShardName, fingerprint ct.Fingerprint) ([]byte, error) {
	for {
		hasFetched := false
		der, err := r.issuers.Get(ctx, issuerKey{shard, fingerprint}, func() ([]byte, error) {
			hasFetched = true
			return r.fetchIssuer(ctx, shard, fingerprint)
		})
		// Another caller's fetch may have begun before the issuer was logged.
		if !errors.Is(err, ErrNotFound) || hasFetched {
			return der, err
		}
	}
}

func (r *Reader) fetchIssuer(ctx context.Context, shard ct.ShardName, fingerprint ct.Fingerprint) ([]byte, error) {
	der, err := r.writeSet.ReadIssuer(ctx, shard, fingerprint)
	if errors.Is(err, writeset.ErrNotFound) {
		err = ErrNotFound
	}
	if err != nil {
		return nil, fmt.Errorf("issuer %x: %w", fingerprint, err)
	}
	if actual := ct.NewIssuer(der).Fingerprint; actual != fingerprint {
		return nil, fmt.Errorf("issuer %x: the stored certificate has fingerprint %x", fingerprint, actual)
	}
	return der, nil
}
