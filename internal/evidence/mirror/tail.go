package mirror

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/commit/mirrortail"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// tailReads bounds the memory of all shards' reads, each of which holds one run, or four for a base.
var tailReads = semaphore.NewWeighted(4)

// tailCopy is what the members that copy one head share.
type tailCopy struct {
	reads singleflight.Group
	// mutex guards reader, which is for the ring's object number.
	mutex  sync.Mutex
	reader *mirrortail.Reader
	number uint64
}

// ReadTail implements machine.Environment.ReadMirrorTail. The chunk may be shared, and must not be changed.
func (s *Shard) ReadTail(ctx context.Context, state ring.State, read *protocolpb.ReadTail) (*protocolpb.Chunk, error) {
	reader := s.getTailReader(state)
	chunk, err, _ := s.tailCopy.reads.Do(fmt.Sprint(state.Number, read), func() (any, error) {
		if err := tailReads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer tailReads.Release(1)
		return reader.ReadTail(ctx, read)
	})
	if err != nil {
		return nil, err
	}
	return chunk.(*protocolpb.Chunk), nil
}

func (s *Shard) getTailReader(state ring.State) *mirrortail.Reader {
	c := &s.tailCopy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reader == nil || c.number != state.Number || c.reader.Head.TreeHead != state.Head.TreeHead {
		source := tailSource{tileSource{shard: s, coveredSize: min(state.CoveredSize, state.Head.Size)}, state, s.bucket.OpenRing(s.signer.Name)}
		c.reader = mirrortail.NewReader(mirrortail.Options{
			Source: source, Head: state.Head, CoveredSize: source.coveredSize, TileHeight: ct.TileHeight, MaxChunkBytes: segment.PageBytes,
		})
		c.number = state.Number
	}
	return c.reader
}

// tailSource is a mirrortail.Source.
type tailSource struct {
	tileSource
	state ring.State
	store ring.BlockingStore
}

// ReadRun reads as many objects of the ring at once as have the entries of mirrortail.RunTileCount tiles.
func (s tailSource) ReadRun(ctx context.Context, start ct.TreeSize) (mirrortail.Run, error) {
	if start < s.coveredSize {
		return s.readTileRun(ctx, start)
	}
	starts := []ct.TreeSize{start}
	for _, extent := range s.state.GetExtents() {
		if extent.Start > start && extent.End <= start+mirrortail.RunTileCount*ct.TileWidth && len(starts) < workerCount {
			starts = append(starts, extent.Start)
		}
	}
	parts := make([]mirrortail.Run, len(starts))
	err := parallel.VisitRange(ctx, workerCount, 0, len(starts), func(ctx context.Context, i int) (err error) {
		parts[i], err = mirrortail.ReadRingRun(ctx, s.state, s.store, starts[i])
		return err
	})
	var run mirrortail.Run
	for _, part := range parts {
		run.Leaves, run.Issuers = append(run.Leaves, part.Leaves...), append(run.Issuers, part.Issuers...)
	}
	return run, err
}
