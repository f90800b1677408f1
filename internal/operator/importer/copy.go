package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	followInterval = 2 * time.Second
	// Nodes log each poll of a build, so a long one is polled less often.
	minIndexInterval, maxIndexInterval = 100 * time.Millisecond, 5 * time.Second
	// maxUnindexedSize bounds the index's lag while following. Each build is merged
	// into the earlier ones, so one for every segment would be wasteful.
	maxUnindexedSize = 32 * ct.SegmentSize
)

// Part selects the segments whose index is Index modulo Count.
type Part struct{ Index, Count ct.SegmentIndex }

// AllSegments is the Part that selects every segment.
var AllSegments = Part{Count: 1}

func (p Part) countBelow(end ct.SegmentIndex) ct.SegmentIndex {
	return (end + p.Count - 1 - p.Index) / p.Count
}

// Copy reserves the shard and stores the source's full segments in part. For
// AllSegments it also has them indexed. It returns the size that they reach.
func (m *Importer) Copy(ctx context.Context, part Part) (ct.TreeSize, error) {
	if err := m.reserveShard(ctx); err != nil {
		return 0, err
	}
	tree, err := m.copyPublished(ctx, part)
	if err != nil {
		return 0, err
	}
	if part == AllSegments {
		err = m.buildIndex(ctx)
	}
	return tree.Size - tree.Size%ct.SegmentSize, err
}

// Follow continues a Copy of AllSegments until ctx ends or an error occurs.
func (m *Importer) Follow(ctx context.Context) error {
	for indexedSize := m.getCopiedSize(); wait.Sleep(ctx, followInterval); {
		if err := m.reserveShard(ctx); err != nil {
			return err
		}
		_, err := m.copyPublished(ctx, AllSegments)
		if err == nil && m.getCopiedSize()-indexedSize >= maxUnindexedSize {
			indexedSize, err = m.getCopiedSize(), m.buildIndex(ctx)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (m *Importer) getCopiedSize() ct.TreeSize { return ct.TreeSize(m.copiedCount.Start()) }

// copyPublished stores the full segments of the source's published tree, which it returns.
func (m *Importer) copyPublished(ctx context.Context, part Part) (*staticlog.Tree, error) {
	checkpoint, err := m.Source.ReadCheckpoint(ctx, m.Log)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	if checkpoint.Size < m.state.checkpoint.Size {
		checkpoint = m.state.checkpoint // A cache may answer with an older one.
	}
	tree, err := m.openTree(ctx, m.Source, checkpoint.TreeHead)
	if err != nil {
		return nil, fmt.Errorf("the source does not hold its signed tree of size %d: %w", checkpoint.Size, err)
	}
	if checkpoint.Size > m.state.checkpoint.Size {
		if err := m.state.putCheckpoint(ctx, checkpoint); err != nil {
			return nil, err
		}
	}
	segmentCount := ct.LeafIndex(tree.Size).Segment()
	start, end := part.countBelow(m.copiedCount), part.countBelow(segmentCount)
	if start == end {
		return tree, nil
	}
	advance := m.StartPhase("copy", ct.TreeSize((end - start).Start()))
	err = parallel.VisitRange(ctx, m.WorkerCount, start, end, func(ctx context.Context, position ct.SegmentIndex) error {
		index := position*part.Count + part.Index
		if err := m.copySegment(ctx, tree, index); err != nil {
			return fmt.Errorf("copy segment %d: %w", index, err)
		}
		advance(ct.SegmentSize)
		return nil
	})
	if err == nil && part == AllSegments {
		m.copiedCount = segmentCount
	}
	return tree, err
}

// copySegment has the storage nodes read only data tiles: one comparison with the segment's root
// authenticates them all.
func (m *Importer) copySegment(ctx context.Context, tree *staticlog.Tree, index ct.SegmentIndex) (err error) {
	imported := remote.Import{ID: segment.ID{Log: m.Log.ID, Index: index}, SourceURL: m.SourceURL, Source: m.Source}
	imported.Root, err = tree.ReadHash(ctx, ct.SegmentLevel, uint64(index))
	if err != nil || m.state.hasSegment(index) && m.Cluster.Segments.IsDurable(ctx, imported.ID, imported.Root) {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	imported.RecordIssuers = func(fingerprints []byte) error {
		err := m.state.recordIssuers(ctx, m.Source, fingerprints)
		if err != nil {
			abort(err) // No other node would avoid it.
		}
		return err
	}
	importSegment := func() error {
		return m.Cluster.Segments.ImportSegment(ctx, imported, func(err error) {
			m.Logger.Warn("relaying the source to a node that could not get a segment from its URL", "error", err)
		})
	}
	// The first attempt may take longer than retryTimeout.
	if err = importSegment(); err != nil && !isPermanent(err) {
		err = retryOperation(ctx, importSegment)
	}
	if errors.Is(err, remote.ErrSource) {
		return cmp.Or(m.findBadTile(ctx, tree, imported.ID), fmt.Errorf("%w\nThe source's tiles are correct now; run the command again", err))
	} else if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return m.state.putSegment(ctx, index)
}

// findBadTile returns the error that explains why a node has refused a segment's source, or nil.
func (m *Importer) findBadTile(ctx context.Context, tree *staticlog.Tree, id segment.ID) error {
	for position := range ct.TileWidth {
		tile := id.GetDataTile(position)
		_, leaves, err := tree.ReadEntries(ctx, tile.Index)
		if err == nil {
			err = m.precertificates.CheckLeaves(ctx, tile, leaves...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// createTemporaryFile returns a file without a name, which a crash does not leave behind.
func createTemporaryFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tilelog-import-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// buildIndex returns once every deduplication replica covers the copied segments.
func (m *Importer) buildIndex(ctx context.Context) error {
	target := m.getCopiedSize()
	if target == 0 {
		return nil
	}
	advance, warnings := m.StartPhase("index", target), rate.Sometimes{Interval: 10 * time.Second}
	for start, reported := time.Now(), ct.TreeSize(0); ; {
		indexed, err := m.Cluster.Index.Build(ctx, m.Log.Name, target)
		if indexed > reported {
			advance(indexed - reported)
			reported = indexed
		}
		if indexed == target {
			return nil
		}
		if !wait.Sleep(ctx, min(minIndexInterval+time.Since(start)/20, maxIndexInterval)) {
			return ctx.Err()
		}
		if err != nil {
			warnings.Do(func() { m.Logger.Warn("waiting for deduplication replicas", "error", err) })
		}
	}
}
