package ct

import (
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

// TileKind distinguishes the contents of tiles.
type TileKind uint8

// The tile kinds.
const (
	HashTile TileKind = iota
	DataTile
)

const (
	// MaxTileLevel is the highest level that a tile path may name.
	MaxTileLevel = 5
	// SegmentLevel is the level whose hashes are the roots of segments.
	SegmentLevel = 2

	tilePathPrefix = "tile/"
	// tlogPathPrefix includes the tile height, which static-ct-api omits.
	tlogPathPrefix = "tile/8/"
)

// Tile names a full or partial tile.
type Tile struct {
	Kind TileKind
	// Level is 0 for data tiles.
	Level int
	Index uint64
	// Width is between 1 and TileWidth.
	Width int
}

// GetTile returns the hash tile at its width in a tree of size entries, which may be 0.
func GetTile(size TreeSize, level int, index uint64) Tile {
	hashCount := uint64(size) >> (level * TileHeight)
	return Tile{Level: level, Index: index, Width: int(min(hashCount-min(hashCount, index*TileWidth), TileWidth))}
}

// CountTiles returns the number of tiles of a level, a partial one included.
func CountTiles(size TreeSize, level int) uint64 {
	return (uint64(size)>>(level*TileHeight) + TileWidth - 1) / TileWidth
}

// GetPartialTile returns the hash tile that follows the full tiles of a level. Its width may be 0.
func GetPartialTile(size TreeSize, level int) Tile {
	return GetTile(size, level, uint64(size)>>((level+1)*TileHeight))
}

// ParseTilePath parses a canonical path such as "tile/data/x001/234.p/5".
func ParseTilePath(path string) (Tile, error) {
	suffix, hasPrefix := strings.CutPrefix(path, tilePathPrefix)
	parsed, err := tlog.ParseTilePath(tlogPathPrefix + suffix)
	if !hasPrefix || err != nil {
		return Tile{}, fmt.Errorf("tile path %q is not canonical", path)
	}
	tile := Tile{Level: parsed.L, Index: uint64(parsed.N), Width: parsed.W}
	if parsed.L < 0 {
		tile.Kind, tile.Level = DataTile, 0
	}
	if tile.Level > MaxTileLevel || tile.Index > MaxTreeSize>>(TileHeight*(tile.Level+1)) {
		return Tile{}, fmt.Errorf("tile path %q is beyond the maximum tree size 2^40", path)
	}
	return tile, nil
}

// Path is the inverse of ParseTilePath.
func (t Tile) Path() string {
	tile := tlog.Tile{H: TileHeight, L: t.Level, N: int64(t.Index), W: t.Width}
	if t.Kind == DataTile {
		tile.L = -1
	}
	return tilePathPrefix + strings.TrimPrefix(tile.Path(), tlogPathPrefix)
}

// Start returns the index of the first entry below the tile.
func (t Tile) Start() LeafIndex { return LeafIndex(t.Index << (TileHeight * (t.Level + 1))) }

// End returns the smallest tree size at which the tile exists.
func (t Tile) End() TreeSize { return TreeSize(t.Start()) + TreeSize(t.Width)<<(TileHeight*t.Level) }

// Full returns the full tile of which t is a prefix.
func (t Tile) Full() Tile {
	t.Width = TileWidth
	return t
}

// TruncateTile returns the content of tile, given the uncompressed content of
// the same tile at an equal or greater width.
func TruncateTile(tile Tile, content []byte) ([]byte, error) {
	if tile.Kind == HashTile {
		if len(content) < tile.Width*HashSize {
			return nil, fmt.Errorf("%s: content has only %d bytes", tile.Path(), len(content))
		}
		return content[:tile.Width*HashSize], nil
	}
	rest := content
	for i := range tile.Width {
		var err error
		if _, rest, err = CutLeaf(rest); err != nil {
			return nil, fmt.Errorf("%s: entry %d: %w", tile.Path(), i, err)
		}
	}
	return content[:len(content)-len(rest)], nil
}

// EncodeHashes concatenates hashes, as in a hash tile.
func EncodeHashes(hashes []Hash) []byte {
	encoded := make([]byte, 0, len(hashes)*HashSize)
	for i := range hashes {
		encoded = append(encoded, hashes[i][:]...)
	}
	return encoded
}

// ParseHashes is the inverse of EncodeHashes.
func ParseHashes(encoded []byte) ([]Hash, error) {
	if len(encoded)%HashSize != 0 {
		return nil, fmt.Errorf("hash list length %d is not a multiple of %d", len(encoded), HashSize)
	}
	hashes := make([]Hash, len(encoded)/HashSize)
	for i := range hashes {
		hashes[i] = Hash(encoded[i*HashSize:])
	}
	return hashes, nil
}
