package synthetictest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// RootLog is a tree of arbitrary segment roots, without the entries below them.
type RootLog struct {
	Head  ct.TreeHead
	Roots []ct.Hash
}

// NewRootLog returns the full segments of a tree of size.
func NewRootLog(size ct.TreeSize) RootLog {
	roots := make([]ct.Hash, size/ct.SegmentSize)
	for index := range roots {
		roots[index] = sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	}
	return RootLog{ct.TreeHead{Size: size - size%ct.SegmentSize, Root: tree.ComputeRoot(roots)}, roots}
}

// ReadObject is a staticlog.Source of the hash tiles from ct.SegmentLevel up.
func (l RootLog) ReadObject(_ context.Context, path string) (content []byte, _ error) {
	tile, err := ct.ParseTilePath(path)
	if err != nil || tile.Level < ct.SegmentLevel || tile.End() > l.Head.Size {
		return nil, staticlog.ErrNotFound
	}
	roots := l.Roots[tile.Start().Segment() : tile.End()/ct.SegmentSize]
	for group := range slices.Chunk(roots, len(roots)/tile.Width) {
		root := tree.ComputeRoot(group)
		content = append(content, root[:]...)
	}
	return content, nil
}
