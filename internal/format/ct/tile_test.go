package ct_test

import (
	"bytes"
	"slices"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
)

func TestTilePaths(t *testing.T) {
	for path, expected := range map[string]struct {
		tile  ct.Tile
		start ct.LeafIndex
		end   ct.TreeSize
	}{
		"tile/0/000":                   {ct.Tile{Width: 256}, 0, 256},
		"tile/0/x001/x234/067":         {ct.Tile{Index: 1_234_067, Width: 256}, 315_921_152, 315_921_408},
		"tile/1/002.p/3":               {ct.Tile{Level: 1, Index: 2, Width: 3}, 131_072, 131_840},
		"tile/4/000.p/255":             {ct.Tile{Level: 4, Width: 255}, 0, 255 << 32},
		"tile/5/000.p/1":               {ct.Tile{Level: 5, Width: 1}, 0, 1 << 40},
		"tile/data/x001/000.p/1":       {ct.Tile{Kind: ct.DataTile, Index: 1000, Width: 1}, 256_000, 256_001},
		"tile/data/x004/x294/x967/295": {ct.Tile{Kind: ct.DataTile, Index: 1<<32 - 1, Width: 256}, 1<<40 - 256, 1 << 40},
	} {
		tile, err := ct.ParseTilePath(path)
		if err != nil || tile != expected.tile || tile.Path() != path || tile.Start() != expected.start || tile.End() != expected.end {
			t.Errorf("%s: tile is %+v over [%d, %d), error %v; expected %+v", path, tile, tile.Start(), tile.End(), err, expected)
		}
	}
}

func TestNonCanonicalTilePaths(t *testing.T) {
	for _, path := range []string{
		"", "0/000", "/tile/0/000", "tile/0", "tile/0/", "tile/0/0", "tile/0/0000", "tile/0/000/", "tile/00/000", "tile/+0/000",
		"tile/-1/000", "tile/6/000", "tile/8/0/000", "tile/0/x000/001", "tile/0/001/002", "tile/0/x001", "tile/0/-01", "tile/0/../000",
		"tile/0/000.p/0", "tile/0/000.p/01", "tile/0/000.p/256", "tile/0/000.p", "tile/Data/000", "tile/9223372036854775807/000",
		"tile/data/x005/x000/x000/000", "tile/0/x018/x446/x744/x073/x709/x551/616",
	} {
		if tile, err := ct.ParseTilePath(path); err == nil {
			t.Errorf("%q was parsed as %+v", path, tile)
		}
	}
}

func TestTruncateTile(t *testing.T) {
	contents, lengths := map[ct.TileKind][]byte{}, map[ct.Tile]int{}
	for index := range ct.TileWidth {
		leaf := encodeLeaf(sampleEntries[index%len(sampleEntries)], ct.LeafIndex(index), 1)
		for kind, element := range map[ct.TileKind][]byte{ct.DataTile: leaf.Bytes(), ct.HashTile: ct.EncodeHashes([]ct.Hash{leaf.Hash()})} {
			contents[kind] = append(contents[kind], element...)
			lengths[ct.Tile{Kind: kind, Width: index + 1}] = len(contents[kind])
		}
	}
	for tile, length := range lengths {
		content := contents[tile.Kind]
		if actual, err := ct.TruncateTile(tile, content); err != nil || !bytes.Equal(actual, content[:length]) {
			t.Errorf("%s: %d bytes, error %v; expected %d bytes", tile.Path(), len(actual), err, length)
		}
		if _, err := ct.TruncateTile(tile, content[:length-1]); err == nil {
			t.Errorf("%s: short content was accepted", tile.Path())
		}
	}
}

func TestParseHashes(t *testing.T) {
	expected := []ct.Hash{{1}, {31: 2}}
	if actual, err := ct.ParseHashes(ct.EncodeHashes(expected)); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("hashes are %v, error %v; expected %v", actual, err, expected)
	}
	if _, err := ct.ParseHashes(make([]byte, 33)); err == nil {
		t.Error("33 bytes were accepted")
	}
}

func FuzzParseTilePath(f *testing.F) {
	f.Add("tile/data/x001/234.p/5")
	f.Add("tile/4/000")
	f.Fuzz(func(t *testing.T, path string) {
		tile, err := ct.ParseTilePath(path)
		if err == nil && (tile.Path() != path || tile.Width > ct.TileWidth || tile.Start() > ct.MaxTreeSize || tile.End() <= ct.TreeSize(tile.Start())) {
			t.Fatalf("%q was parsed as %+v", path, tile)
		}
	})
}
