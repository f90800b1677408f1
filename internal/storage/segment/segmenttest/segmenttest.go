// Package segmenttest generates the tiles and segments of a synthetic log for tests.
package segmenttest

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const cachedSize = 4 * ct.SegmentSize

// Log is an unbounded, deterministic log. The zero value has minimal entries.
type Log struct {
	// templates, if not empty, are repeated as the entries.
	templates    []ct.Leaf
	maxLeafBytes int
	// roots maps a segment index to a func() ct.Hash.
	roots sync.Map
	// tiles maps a ct.Tile within the first cachedSize minimal entries to its content.
	tiles sync.Map
}

// ReadTile returns an uncompressed tile of level 2 or lower.
func (l *Log) ReadTile(tile ct.Tile) ([]byte, error) {
	if len(l.templates) > 0 || tile.End() > cachedSize {
		return l.generateTile(tile), nil
	}
	content, found := l.tiles.Load(tile)
	if !found {
		content, _ = l.tiles.LoadOrStore(tile, l.generateTile(tile))
	}
	return bytes.Clone(content.([]byte)), nil
}

func (l *Log) generateTile(tile ct.Tile) []byte {
	first := tile.Index * ct.TileWidth
	content := make([]byte, 0, tile.Width*max(ct.HashSize, l.maxLeafBytes))
	for index := first; index < first+uint64(tile.Width); index++ {
		if tile.Kind == ct.DataTile {
			_, content = l.appendLeaf(content, index)
		} else {
			hash := l.getHash(tile.Level, index)
			content = append(content, hash[:]...)
		}
	}
	return content
}

func (l *Log) appendLeaf(buffer []byte, index uint64) (ct.Leaf, []byte) {
	var leaf ct.Leaf
	if len(l.templates) > 0 {
		leaf = l.templates[index%uint64(len(l.templates))]
	} else {
		// Encode fails only for oversized fields.
		leaf, _ = (&ct.Entry{Certificate: binary.BigEndian.AppendUint64(nil, index)}).Encode()
	}
	leaf, buffer = leaf.CopyTo(buffer)
	leaf.Assign(ct.LeafIndex(index), ct.Timestamp(1_800_000_000_000+index/3))
	return leaf, buffer
}

// getHash returns the hash at index within a tile level.
func (l *Log) getHash(level int, index uint64) ct.Hash {
	if level == 0 {
		leaf, _ := l.appendLeaf(nil, index)
		return leaf.Hash()
	}
	computeHash := func() ct.Hash {
		children := make([]ct.Hash, ct.TileWidth)
		for i := range children {
			children[i] = l.getHash(level-1, index*ct.TileWidth+uint64(i))
		}
		return tree.ComputeRoot(children)
	}
	if level != ct.SegmentLevel {
		return computeHash()
	}
	cached, _ := l.roots.LoadOrStore(index, sync.OnceValue(computeHash))
	return cached.(func() ct.Hash)()
}

// BuildSegment returns the file content of segment id.
func (l *Log) BuildSegment(t testing.TB, id segment.ID) []byte {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := segment.Build(file, id, l.ReadTile); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return content
}
