package synthetic

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

func (l *Log) computeSegmentRoot(index uint64) (ct.Hash, error) {
	hashes, err := l.hashEntries(ct.Tile{Level: 1, Index: index, Width: ct.TileWidth})
	return tree.ComputeRoot(hashes), err
}

// loadSegmentRoots fills segmentRoots from RootsFile, or else computes them and creates that file.
func (l *Log) loadSegmentRoots(ctx context.Context) error {
	content, err := os.ReadFile(l.RootsFile)
	if err == nil {
		return l.parseSegmentRoots(content)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = parallel.VisitRange(ctx, runtime.GOMAXPROCS(0), 0, uint64(len(l.segmentRoots)), func(_ context.Context, index uint64) (err error) {
		l.segmentRoots[index], err = l.computeSegmentRoot(index)
		return err
	})
	if err != nil || l.RootsFile == "" {
		return err
	}
	for _, root := range l.segmentRoots {
		content = append(content, root[:]...)
	}
	return os.WriteFile(l.RootsFile, content, 0o644)
}

// parseSegmentRoots recomputes the first root, which detects the file of a log with other options.
func (l *Log) parseSegmentRoots(content []byte) error {
	const hashSize = len(ct.Hash{})
	if expected := len(l.segmentRoots) * hashSize; len(content) != expected {
		return fmt.Errorf("roots file %s has %d bytes, expected %d for %d entries", l.RootsFile, len(content), expected, l.Size)
	}
	l.segmentRoots = l.segmentRoots[:0]
	for root := range slices.Chunk(content, hashSize) {
		l.segmentRoots = append(l.segmentRoots, ct.Hash(root))
	}
	if len(l.segmentRoots) == 0 {
		return nil
	}
	first, err := l.computeSegmentRoot(0)
	if err == nil && first != l.segmentRoots[0] {
		err = fmt.Errorf("roots file %s was written with other options: the root of segment 0 differs", l.RootsFile)
	}
	return err
}
