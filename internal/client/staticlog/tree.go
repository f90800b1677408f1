package staticlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

// maxCachedTiles takes 8 MiB.
const maxCachedTiles = 1024

// ErrFork reports two trees of which neither is a prefix of the other.
var ErrFork = errors.New("a fork")

var errWrongHashes = errors.New("hashes do not match the root")

// edge holds the partial tile of each level, which is empty at a tile boundary.
type edge [ct.MaxTileLevel + 1][]ct.Hash

func (e *edge) computeRoot() ct.Hash {
	var frontier tree.Frontier
	for level, hashes := range slices.Backward(e[:]) {
		frontier.Append(level*ct.TileHeight, hashes...)
	}
	return frontier.Root()
}

// Tree returns only hashes and entries that its head commits to. It is safe for
// concurrent use.
type Tree struct {
	ct.TreeHead
	source       Source
	reportDamage func(*ObjectError)
	edge         edge
	fullTiles    *lru.Cache[ct.Tile, []ct.Hash]
	reads        singleflight.Group
}

// OpenTree authenticates the right edge of head, which the caller trusts. A hash
// tile that is missing or wrong is recomputed from the tiles below it; if that
// succeeds, reportDamage receives it, possibly again and concurrently.
func OpenTree(ctx context.Context, source Source, head ct.TreeHead, reportDamage func(*ObjectError)) (*Tree, error) {
	if head.Size >= ct.MaxTreeSize {
		return nil, fmt.Errorf("tree size %d is not below 2^40", head.Size)
	}
	fullTiles, _ := lru.New[ct.Tile, []ct.Hash](maxCachedTiles) // The size is positive.
	t := &Tree{TreeHead: head, source: source, reportDamage: reportDamage, fullTiles: fullTiles}
	var tiles []ct.Tile
	for level := range t.edge {
		if tile := ct.GetPartialTile(head.Size, level); tile.Width > 0 {
			tiles = append(tiles, tile)
		}
	}
	_, err := t.authenticateTiles(ctx, tiles, func(contents [][]ct.Hash) bool {
		for i, tile := range tiles {
			t.edge[tile.Level] = contents[i]
		}
		return t.edge.computeRoot() == head.Root
	})
	return t, err
}

// authenticateTiles returns the first choice among the stored and the recomputed
// content of each tile that satisfies isAuthentic.
func (t *Tree) authenticateTiles(ctx context.Context, tiles []ct.Tile, isAuthentic func([][]ct.Hash) bool) ([][]ct.Hash, error) {
	stored, recomputed := make([][]ct.Hash, len(tiles)), make([][]ct.Hash, len(tiles))
	damages := make([]*ObjectError, len(tiles))
	var paths []string
	var err error
	for i, tile := range tiles {
		damages[i] = &ObjectError{tile.Path(), errWrongHashes}
		paths = append(paths, damages[i].Path)
		if stored[i], err = t.source.readHashes(ctx, tile); err != nil && !errors.As(err, &damages[i]) {
			return nil, err
		}
	}
	// Bit i of choice selects the recomputed content of tile i.
	for choice := range 1 << len(tiles) {
		contents := slices.Clone(stored)
		var replaced []*ObjectError
		for i, tile := range tiles {
			if choice == 1<<i {
				if recomputed[i], err = t.source.recomputeHashes(ctx, tile); err != nil && !errors.As(err, new(*ObjectError)) {
					return nil, err
				}
			}
			if choice>>i&1 == 1 {
				contents[i], replaced = recomputed[i], append(replaced, damages[i])
			}
		}
		if !slices.ContainsFunc(contents, func(hashes []ct.Hash) bool { return hashes == nil }) && isAuthentic(contents) {
			for _, damage := range replaced {
				t.reportDamage(damage)
			}
			return contents, nil
		}
	}
	if len(tiles) == 1 {
		return nil, damages[0]
	}
	if i := slices.IndexFunc(stored, func(hashes []ct.Hash) bool { return hashes == nil }); i >= 0 {
		return nil, damages[i]
	}
	return nil, &ObjectError{ct.CheckpointPath, fmt.Errorf("the root at size %d is not that of the tiles %v", t.Size, paths)}
}

// ReadHashes returns a hash tile at its width in the tree.
func (t *Tree) ReadHashes(ctx context.Context, level int, index uint64) ([]ct.Hash, error) {
	tile := ct.GetTile(t.Size, level, index)
	if tile.Width < ct.TileWidth {
		return t.edge[level][:tile.Width], nil
	}
	if hashes, isCached := t.fullTiles.Get(tile); isCached {
		return hashes, nil
	}
	hashes, err, _ := t.reads.Do(tile.Path(), func() (any, error) { return t.readFullTile(ctx, tile) })
	return hashes.([]ct.Hash), err
}

func (t *Tree) readFullTile(ctx context.Context, tile ct.Tile) ([]ct.Hash, error) {
	root, err := t.ReadHash(ctx, tile.Level+1, tile.Index)
	if err != nil {
		return nil, err
	}
	contents, err := t.authenticateTiles(ctx, []ct.Tile{tile}, func(contents [][]ct.Hash) bool { return tree.ComputeRoot(contents[0]) == root })
	if err != nil {
		return nil, err
	}
	t.fullTiles.Add(tile, contents[0])
	return contents[0], nil
}

// ReadHash returns hash number hashIndex of a tile level.
func (t *Tree) ReadHash(ctx context.Context, level int, hashIndex uint64) (ct.Hash, error) {
	if hashIndex >= uint64(t.Size)>>(level*ct.TileHeight) {
		return ct.Hash{}, fmt.Errorf("hash %d of level %d is beyond tree size %d", hashIndex, level, t.Size)
	}
	hashes, err := t.ReadHashes(ctx, level, hashIndex/ct.TileWidth)
	if err != nil {
		return ct.Hash{}, err
	}
	return hashes[hashIndex%ct.TileWidth], nil
}

// VerifyPrefix returns an error unless the tree equals or extends earlier, which may be zero.
func (t *Tree) VerifyPrefix(ctx context.Context, earlier ct.TreeHead) error {
	if earlier.Size > t.Size {
		return fmt.Errorf("the tree of size %d is behind the checkpoint of size %d", t.Size, earlier.Size)
	}
	var prefix edge
	for level := range prefix {
		tile := ct.GetPartialTile(earlier.Size, level)
		hashes, err := t.ReadHashes(ctx, level, tile.Index)
		if err != nil {
			return err
		}
		prefix[level] = hashes[:tile.Width]
	}
	if earlier.Size > 0 && prefix.computeRoot() != earlier.Root {
		return fmt.Errorf("the tree of size %d is %w of the checkpoint of size %d", t.Size, ErrFork, earlier.Size)
	}
	return nil
}

// ReadEntries returns an uncompressed data tile at its width in the tree, and its
// leaves. No hash covers a leaf's precertificate and chain.
func (t *Tree) ReadEntries(ctx context.Context, index uint64) ([]byte, []ct.Leaf, error) {
	tile := ct.GetTile(t.Size, 0, index)
	tile.Kind = ct.DataTile
	expected, hashesErr := t.ReadHashes(ctx, 0, index)
	content, leaves, err := t.source.ReadLeaves(ctx, tile)
	if err := errors.Join(hashesErr, err); err != nil {
		return nil, nil, err
	}
	for i, leaf := range leaves {
		if leaf.Hash() != expected[i] {
			return nil, nil, &ObjectError{tile.Path(), fmt.Errorf("entry %d does not match its leaf hash", leaf.Index())}
		}
	}
	return content, leaves, nil
}

// VerifyCopy returns an error unless other has tile, at its width in the tree.
func (t *Tree) VerifyCopy(ctx context.Context, other Source, tile ct.Tile) error {
	read := other.readHashes
	if tile.Kind == ct.DataTile {
		read = other.recomputeHashes
	}
	actual, err := read(ctx, tile)
	if err != nil {
		return err
	}
	expected, err := t.ReadHashes(ctx, tile.Level, tile.Index)
	if err == nil && !slices.Equal(actual, expected) {
		return &ObjectError{tile.Path(), errWrongHashes}
	}
	return err
}

// StartPhase announces a step that covers total entries. The step passes each
// increment to advance, from any goroutine.
type StartPhase func(description string, total ct.TreeSize) (advance func(ct.TreeSize))
