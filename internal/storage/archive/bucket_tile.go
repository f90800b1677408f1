package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	hashTileBytes  = ct.TileWidth * ct.HashSize
	hashCacheBytes = 4 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errNoRoot  = errors.New("the bucket cannot be verified")
)

type tileKey struct {
	log  ct.LogID
	tile ct.Tile
}

// pageDigests describe a verified data tile of several pages, so that each can be read by itself.
type pageDigests struct {
	pages        [][sha256.Size]byte
	tileChecksum uint32
}

func (d pageDigests) newPage(content []byte, pageIndex int) segment.Page {
	return segment.Page{Content: content, IsLast: pageIndex == len(d.pages)-1, TileChecksum: d.tileChecksum}
}

func getLevel1Tile(index ct.SegmentIndex) ct.Tile {
	return ct.Tile{Level: 1, Index: uint64(index), Width: ct.TileWidth}
}

// finishRead records a read that replaced the copies of segment id. Its result reaches the public, so it omits the bucket's location.
func (s *shard) finishRead(ctx context.Context, id segment.ID, path string, err error) error {
	switch {
	case err == nil:
		s.lastResortReads.Inc()
		s.options.ReportRead(id)
		return nil
	case ctx.Err() != nil, errors.Is(err, errNoRoot):
		return cmp.Or(ctx.Err(), err)
	}
	s.warnings.Do(func() {
		s.options.Logger.Warn("neither a copy nor the bucket supplies a segment", "shard", s.log.Name, "segment", id.Index, "error", classifyError(path, err))
	})
	if isDamage(err) {
		return fmt.Errorf("%w: %s", remote.ErrBucketDamaged, path)
	}
	s.failedReads.Inc()
	return errUnreadable
}

// readRoot precedes any request for a segment, so an unsealed tile whose write set is slow causes none.
func (s *shard) readRoot(ctx context.Context, id segment.ID) (ct.Hash, error) {
	root, err := s.options.ReadRoot(ctx, id)
	if err != nil {
		return root, fmt.Errorf("%w: %s", errNoRoot, err.Error())
	}
	return root, nil
}

// ReadPage reads a page of a tile from the bucket, without a local copy. It verifies the tile against the segment's published
// root, and a data tile also against the digest in the segment object, if that exists.
func (a *Archive) ReadPage(ctx context.Context, id segment.ID, tile ct.Tile, pageIndex int) (page segment.Page, _ error) {
	if tile.Level >= ct.SegmentLevel || tile.Start().Segment() != id.Index || tile.Kind == ct.HashTile && pageIndex > 0 {
		return page, fmt.Errorf("%s does not contain page %d of %s", id, pageIndex, tile.Path())
	}
	s, err := a.findShard(id.Log)
	if err != nil {
		return page, err
	}
	if tile = tile.Full(); tile.Kind == ct.DataTile {
		page, err = s.readDataPage(ctx, id, tile, pageIndex)
	} else {
		var content []byte
		content, err = s.readHashTile(ctx, id, tile)
		page = segment.NewExtent(bytes.Clone(content), true).ToPage()
	}
	if err := s.finishRead(ctx, id, tile.Path(), err); err != nil {
		return segment.Page{}, err
	}
	return page, nil
}

// readHashTile returns a verified tile of level 0 or 1, which must not be modified.
func (s *shard) readHashTile(ctx context.Context, id segment.ID, tile ct.Tile) ([]byte, error) {
	if tile.Level == 0 {
		root, err := s.readTileRoot(ctx, id, tile)
		if err != nil {
			return nil, err
		}
		return s.fetchHashTile(ctx, id, tile, root)
	}
	return s.level1Tiles.Get(ctx, id, func() ([]byte, error) {
		root, err := s.readRoot(ctx, id)
		if err != nil {
			return nil, err
		}
		return s.fetchHashTile(ctx, id, tile, root)
	})
}

// readTileRoot returns the verified root of a data tile or a tile of level 0.
func (s *shard) readTileRoot(ctx context.Context, id segment.ID, tile ct.Tile) (ct.Hash, error) {
	roots, err := s.readHashTile(ctx, id, getLevel1Tile(id.Index))
	if err != nil {
		return ct.Hash{}, err
	}
	return ct.Hash(roots[tile.Index%ct.TileWidth*ct.HashSize:]), nil
}

// fetchHashTile takes a tile that the bucket has lost from the segment object.
func (s *shard) fetchHashTile(ctx context.Context, id segment.ID, tile ct.Tile, root ct.Hash) ([]byte, error) {
	content, err := s.fetchVerifiedHashes(ctx, tile, root)
	if !isDamage(err) {
		return content, err
	}
	err = s.readObject(ctx, id, func(reader *segment.Reader) (err error) {
		content, err = reader.ReadTile(tile)
		return cmp.Or(err, verifyHashes(content, root))
	})
	return content, err
}

func (s *shard) fetchVerifiedHashes(ctx context.Context, tile ct.Tile, root ct.Hash) ([]byte, error) {
	content, err := s.fetchRange(ctx, tile.Path(), 0, hashTileBytes+1)
	return content, cmp.Or(err, verifyHashes(content, root))
}

func verifyHashes(content []byte, root ct.Hash) error {
	hashes, _ := ct.ParseHashes(content) // After an error, it has no hashes.
	return verifyTileRoot(hashes, root)
}

func verifyTileRoot(hashes []ct.Hash, root ct.Hash) error {
	if len(hashes) != ct.TileWidth || tree.ComputeRoot(hashes) != root {
		return fmt.Errorf("%w: its %d hashes do not give root %s", segment.ErrWrongTile, len(hashes), root)
	}
	return nil
}

// readDataPage verifies a tile of several pages once, and later reads only the requested page.
func (s *shard) readDataPage(ctx context.Context, id segment.ID, tile ct.Tile, pageIndex int) (page segment.Page, _ error) {
	if digests, isCached := s.largeTiles.Peek(tileKey{id.Log, tile}); isCached && pageIndex < len(digests.pages) {
		content, err := s.fetchRange(ctx, tile.Path(), int64(pageIndex)*segment.PageBytes, segment.PageBytes)
		if err != nil || sha256.Sum256(content) == digests.pages[pageIndex] {
			return digests.newPage(content, pageIndex), err
		}
	}
	root, err := s.readTileRoot(ctx, id, tile)
	if err != nil {
		return page, err
	}
	var expected *segment.TileDigest
	var scanned scannedTile
	var group errgroup.Group
	group.Go(func() (err error) {
		expected, err = s.readDigest(ctx, id, tile)
		return err
	})
	group.Go(func() error {
		return s.streamRange(ctx, tile.Path(), 0, segment.MaxTileBytes, segment.PageBytes, func(input io.Reader, length int64) error {
			return scanned.scan(ctx, input, length, pageIndex)
		})
	})
	switch err := group.Wait(); {
	case err != nil:
		return page, err
	case expected != nil && scanned.digest.Entries != expected.Entries:
		return page, fmt.Errorf("%w: the entries have SHA-256 %x, expected %x", segment.ErrWrongTile, scanned.digest.Entries, expected.Entries)
	case pageIndex >= len(scanned.pages):
		return page, fmt.Errorf("the tile has %d pages, and so no page %d", len(scanned.pages), pageIndex)
	}
	if err := verifyTileRoot(scanned.leafHashes, root); err != nil {
		return page, err
	}
	if len(scanned.pages) > 1 {
		isSame := func(cached pageDigests) bool { return cached.tileChecksum == scanned.tileChecksum }
		// After an error, the next page is verified like this one.
		_, _ = s.largeTiles.GetOrUpdate(ctx, tileKey{id.Log, tile}, isSame, func(pageDigests) (pageDigests, error) { return scanned.pageDigests, nil })
	}
	return scanned.newPage(scanned.content, pageIndex), nil
}

// readDigest returns nil if the segment object counts as absent.
func (s *shard) readDigest(ctx context.Context, id segment.ID, tile ct.Tile) (digest *segment.TileDigest, _ error) {
	err := s.readObject(ctx, id, func(reader *segment.Reader) error {
		stored, err := reader.ReadTileDigest(tile)
		if err == nil {
			digest = &stored
		}
		return err
	})
	if isDamage(err) {
		err = nil
	}
	return digest, err
}

// scannedTile is what one pass over an unverified data tile yields.
type scannedTile struct {
	pageDigests
	digest     segment.TileDigest
	leafHashes []ct.Hash
	// content is the requested page.
	content []byte
}

// scan reads a gzip data tile of length bytes.
func (t *scannedTile) scan(ctx context.Context, input io.Reader, length int64, pageIndex int) (err error) {
	var readErr error
	readPage := func(context.Context) ([]byte, bool, error) {
		page := make([]byte, min(length, segment.PageBytes))
		if _, readErr = io.ReadFull(input, page); readErr != nil {
			return nil, false, readErr
		}
		if len(t.pages) == pageIndex {
			t.content = page
		}
		t.pages, t.tileChecksum = append(t.pages, sha256.Sum256(page)), crc32.Update(t.tileChecksum, castagnoli, page)
		length -= int64(len(page))
		return page, length == 0, nil
	}
	t.digest, err = segment.ComputeTileDigest(&paged.Stream{Context: ctx, ReadPage: readPage}, t.addEntries)
	if err != nil && readErr == nil {
		return fmt.Errorf("%w: %w", segment.ErrWrongTile, err)
	}
	return readErr
}

func (t *scannedTile) addEntries(page []byte) error {
	leaves, err := ct.ParseLeaves(page)
	if err != nil || len(t.leafHashes)+len(leaves) > ct.TileWidth {
		return cmp.Or(err, errors.New("the tile has too many entries"))
	}
	hashes := make([]ct.Hash, len(leaves))
	ct.HashLeaves(leaves, hashes, make([]ct.DedupKey, len(leaves)))
	t.leafHashes = append(t.leafHashes, hashes...)
	return nil
}
