// Package tilestest provides an in-memory shard, built on sumdb/tlog, for testing
// the public API without a cluster.
package tilestest

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Shard is the name of every Log.
const Shard ct.ShardName = "2027h1"

var errInjected = errors.New("injected failure")

// Log is a tiles.WriteSet with sealed segments. It is safe for concurrent use.
type Log struct {
	Signer *ct.Signer
	// HasNoMajority fails checkpoint reads, and AreSegmentsDown segment reads.
	HasNoMajority, AreSegmentsDown atomic.Bool
	// AreDataTilesDown fails the reads of data tiles, as if they were only in a bucket that is down.
	AreDataTilesDown atomic.Bool
	// IsLatestUnknown makes LatestCheckpoint return zero, as after a restart.
	IsLatestUnknown atomic.Bool
	// IsWriteSetSilent makes ReadTilePage wait until its context ends.
	IsWriteSetSilent atomic.Bool
	// LaggingCheckpoint, if set, is what the majority has published of the committed entries, as during a failover.
	LaggingCheckpoint atomic.Pointer[ct.Checkpoint]
	// ClockOffset is the time.Duration by which timestamps are ahead of the local clock.
	ClockOffset atomic.Int64
	// TileReads counts the successful tile reads of both sources.
	TileReads atomic.Int64
	// ModifyTile, if set while no read is running, may modify each tile that is read.
	ModifyTile func(ct.Tile, []byte)

	test       testing.TB
	mutex      sync.Mutex
	leaves     []ct.Leaf
	hashes     storedHashes
	issuers    map[ct.Fingerprint][]byte
	checkpoint ct.Checkpoint
	sealedSize ct.TreeSize
}

type storedHashes []tlog.Hash

func (s storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = s[index]
	}
	return hashes, nil
}

// NewLog returns an empty log with a new key.
func NewLog(test testing.TB) *Log {
	l := &Log{test: test, issuers: map[ct.Fingerprint][]byte{}}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	l.checkError(err)
	l.Signer, err = ct.NewSigner(Shard, "log.example/"+string(Shard), key)
	l.checkError(err)
	l.AppendLeaves(nil, nil)
	return l
}

func (l *Log) checkError(err error) {
	if err != nil {
		l.test.Error(err)
	}
}

// NewReader returns a reader of the log with empty caches.
func (l *Log) NewReader() *tiles.Reader {
	return tiles.NewReader(tiles.Options{Logs: []*ct.Log{l.Signer.Log}, WriteSet: l, Segments: segments{l}})
}

// AppendLeaves publishes copies of leaves, and returns the first index and the
// timestamp.
func (l *Log) AppendLeaves(leaves []ct.Leaf, issuers []ct.Issuer) (ct.LeafIndex, ct.Timestamp) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, timestamp := len(l.leaves), l.readClock()
	for _, leaf := range leaves {
		leaf, _ = leaf.CopyTo(nil)
		leaf.Assign(ct.LeafIndex(len(l.leaves)), timestamp)
		hashes, err := tlog.StoredHashesForRecordHash(int64(len(l.leaves)), leaf.Hash(), l.hashes)
		l.checkError(err)
		l.leaves, l.hashes = append(l.leaves, leaf), append(l.hashes, hashes...)
	}
	for _, issuer := range issuers {
		l.issuers[issuer.Fingerprint] = issuer.DER
	}
	root, err := tlog.TreeHash(int64(len(l.leaves)), l.hashes)
	l.checkError(err)
	l.checkpoint, err = l.Signer.SignCheckpoint(ct.TreeHead{Size: ct.TreeSize(len(l.leaves)), Root: root, Timestamp: timestamp})
	l.checkError(err)
	return ct.LeafIndex(first), timestamp
}

func (l *Log) readClock() ct.Timestamp {
	if offset := time.Duration(l.ClockOffset.Load()); offset != 0 {
		return ct.NewTimestamp(time.Now().Add(offset))
	}
	return max(ct.NewTimestamp(time.Now()), l.checkpoint.Timestamp+1)
}

// GrowTo appends small entries that are not certificates until the log has size.
func (l *Log) GrowTo(size int) {
	var leaves []ct.Leaf
	for index := l.GetSize(); index < size; index++ {
		leaf, err := (&ct.Entry{Certificate: fmt.Appendf(nil, "entry %d", index)}).Encode()
		l.checkError(err)
		leaves = append(leaves, leaf)
	}
	l.AppendLeaves(leaves, nil)
}

// GetSize returns the number of entries.
func (l *Log) GetSize() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.leaves)
}

// GetLeaf returns a logged entry.
func (l *Log) GetLeaf(index int) ct.Leaf {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.leaves[index]
}

// SealSegments moves all complete segments out of the write set.
func (l *Log) SealSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sealedSize = l.checkpoint.Size / ct.SegmentSize * ct.SegmentSize
}

// BuildTile returns the correct, uncompressed content of a published tile.
func (l *Log) BuildTile(tile ct.Tile) (content []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if tile.Kind == ct.DataTile {
		for _, leaf := range l.leaves[tile.Start():tile.End()] {
			content = append(content, leaf.Bytes()...)
		}
		return content
	}
	content, err := tlog.ReadTileData(tlog.Tile{H: ct.TileHeight, L: tile.Level, N: int64(tile.Index), W: tile.Width}, l.hashes)
	l.checkError(err)
	return content
}

func (l *Log) getState() (ct.Checkpoint, ct.TreeSize) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkpoint, l.sealedSize
}

// ReadCheckpointForSize implements tiles.WriteSet.
func (l *Log) ReadCheckpointForSize(ctx context.Context, shard ct.ShardName, size ct.TreeSize) (ct.Checkpoint, error) {
	checkpoint, err := l.ReadCheckpoint(ctx, shard)
	if published := l.LaggingCheckpoint.Load(); err == nil && published != nil {
		if published.Size < size && size <= checkpoint.Size {
			<-ctx.Done()
			return ct.Checkpoint{}, ctx.Err()
		}
		return *published, nil
	}
	return checkpoint, err
}

// ReadCheckpoint returns the checkpoint that a majority has.
func (l *Log) ReadCheckpoint(context.Context, ct.ShardName) (ct.Checkpoint, error) {
	if l.HasNoMajority.Load() {
		return ct.Checkpoint{}, errInjected
	}
	checkpoint, _ := l.getState()
	return checkpoint, nil
}

// GetCommittedSize implements tiles.WriteSet.
func (l *Log) GetCommittedSize(shard ct.ShardName) ct.TreeSize { return l.LatestCheckpoint(shard).Size }

// LatestCheckpoint returns the checkpoint that a node knows without I/O.
func (l *Log) LatestCheckpoint(ct.ShardName) (checkpoint ct.Checkpoint) {
	if !l.IsLatestUnknown.Load() {
		checkpoint, _ = l.getState()
	}
	return checkpoint
}

// ReadIssuer implements tiles.WriteSet.
func (l *Log) ReadIssuer(_ context.Context, _ ct.ShardName, fingerprint ct.Fingerprint) ([]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if der, ok := l.issuers[fingerprint]; ok {
		return bytes.Clone(der), nil
	}
	if l.HasNoMajority.Load() {
		return nil, errInjected
	}
	return nil, writeset.ErrNotFound
}

// ReadTilePage implements tiles.WriteSet. It compresses every second full data tile.
func (l *Log) ReadTilePage(ctx context.Context, shard ct.ShardName, tile ct.Tile, startOffset int) (writeset.TilePage, error) {
	if l.IsWriteSetSilent.Load() {
		<-ctx.Done()
		return writeset.TilePage{}, ctx.Err()
	}
	content, err := l.ReadTile(ctx, shard, tile)
	if err != nil || tile.Kind == ct.HashTile {
		return writeset.TilePage{Content: content, EndOffset: tile.Width}, err
	}
	leaves, err := ct.ParseLeaves(content)
	page := writeset.TilePage{EndOffset: startOffset}
	for ; page.EndOffset < len(leaves) && len(page.Content) < segment.PageBytes; page.EndOffset++ {
		page.Content = append(page.Content, leaves[page.EndOffset].Bytes()...)
	}
	if page.EndOffset-startOffset == ct.TileWidth && tile.Index%2 == 0 {
		page.Content, page.IsCompressed = segment.CompressTile(page.Content), true
	}
	return page, err
}

// ReadTile returns an uncompressed tile that is published and not sealed.
func (l *Log) ReadTile(_ context.Context, _ ct.ShardName, tile ct.Tile) ([]byte, error) {
	checkpoint, sealedSize := l.getState()
	if tile.End() > checkpoint.Size {
		return nil, errors.New("tile is not published")
	}
	if tile.Level < ct.SegmentLevel && tile.End() <= sealedSize {
		return nil, writeset.ErrSealed
	}
	if tile.Kind == ct.DataTile && l.AreDataTilesDown.Load() {
		return nil, errInjected
	}
	return l.serveTile(tile), nil
}

func (l *Log) serveTile(tile ct.Tile) []byte {
	l.TileReads.Add(1)
	content := l.BuildTile(tile)
	if l.ModifyTile != nil {
		l.ModifyTile(tile, content)
	}
	return content
}

type segments struct{ log *Log }

func (s segments) OpenTile(_ ct.ShardName, tile ct.Tile) paged.Reader {
	content, err := s.readTile(tile)
	return func(context.Context) ([]byte, bool, error) {
		page := content[:min(len(content), segment.PageBytes)]
		content = content[len(page):]
		return append(segment.TakeBuffer(len(page))[:0], page...), len(content) == 0, err
	}
}

func (s segments) readTile(tile ct.Tile) ([]byte, error) {
	if _, sealedSize := s.log.getState(); tile.End() > sealedSize || s.log.AreSegmentsDown.Load() || tile.Kind == ct.DataTile && s.log.AreDataTilesDown.Load() {
		return nil, errInjected
	}
	content := s.log.serveTile(tile.Full())
	if tile.Kind == ct.DataTile {
		content = segment.CompressTile(content)
	}
	return content, nil
}

// ReadCachedTile has every other tile, so that tests cover both ways to read one.
func (s segments) ReadCachedTile(_ ct.ShardName, tile ct.Tile) segment.Extent {
	if tile.Index%2 == 1 {
		if content, err := s.readTile(tile); err == nil && len(content) <= segment.PageBytes {
			return segment.NewExtent(append(segment.TakeBuffer(len(content))[:0], content...), true)
		}
	}
	return segment.Extent{}
}

// AppendRandomEntries appends entryCount entries of about entryBytes, which gzip halves.
func (l *Log) AppendRandomEntries(entryCount, entryBytes int) {
	leaves := make([]ct.Leaf, entryCount)
	for index := range leaves {
		random := make([]byte, entryBytes/2)
		_, _ = rand.Read(random)
		var err error
		leaves[index], err = (&ct.Entry{Certificate: hex.AppendEncode(nil, random)}).Encode()
		l.checkError(err)
	}
	l.AppendLeaves(leaves, nil)
}
