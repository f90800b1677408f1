package mirror

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires it for Content-MD5.
	"errors"
	"fmt"
	"hash"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// tileMemoryBytes bounds the data tiles of all shards that are being uploaded.
	tileMemoryBytes = 48 << 20
	// workingBytes covers a page as read, compressed and decompressed again, and the gzip state.
	workingBytes = 6 * segment.PageBytes
)

// digestReader computes the length and the digest of what it reads.
type digestReader struct {
	source    paged.Reader
	digest    hash.Hash
	length    int64
	pageCount int
	lastPage  []byte
}

func (s *Shard) openDataTile(tile ct.Tile) *digestReader {
	return &digestReader{source: s.tiles.OpenTile(s.signer.Name, tile), digest: md5.New()} //nolint:gosec // See the import.
}

func (r *digestReader) readPage(ctx context.Context) (page []byte, isLast bool, err error) {
	page, isLast, err = r.source(ctx)
	r.digest.Write(page)
	r.length, r.pageCount, r.lastPage = r.length+int64(len(page)), r.pageCount+1, page
	return page, isLast, err
}

// uploadDataTile uploads tile if its entries have leafHashes. A request must state its
// length and digest first, so a tile of several pages is read twice.
func (s *Shard) uploadDataTile(ctx context.Context, tile ct.Tile, leafHashes []byte, visitIssuer func(ct.Fingerprint)) error {
	reservedBytes := int64(workingBytes)
	if err := s.bucket.tileMemory.Acquire(ctx, reservedBytes); err != nil {
		return err
	}
	defer func() { s.bucket.tileMemory.Release(reservedBytes) }()
	verified := s.openDataTile(tile)
	if err := verifyEntries(ctx, verified.readPage, leafHashes, visitIssuer); err != nil {
		return fmt.Errorf("%s: %w", tile.Path(), err)
	}
	key, digest := s.formatKey(tile.Path()), verified.digest.Sum(nil)
	if verified.pageCount == 1 {
		unusedBytes := max(0, reservedBytes-verified.length)
		reservedBytes -= unusedBytes
		s.bucket.tileMemory.Release(unusedBytes)
		return s.bucket.writeDataTile(ctx, key, bytes.NewReader(verified.lastPage), verified.length, digest)
	}
	repeated := s.openDataTile(tile)
	body := &paged.Stream{Context: ctx, ReadPage: func(ctx context.Context) ([]byte, bool, error) {
		page, isLast, err := repeated.readPage(ctx)
		if err == nil && (isLast || repeated.length >= verified.length) && !bytes.Equal(repeated.digest.Sum(nil), digest) {
			return nil, false, fmt.Errorf("the second read of %s differs from the verified one", tile.Path())
		}
		return page, isLast, err
	}}
	return s.bucket.writeDataTile(ctx, key, body, verified.length, digest)
}

func verifyEntries(ctx context.Context, compressed paged.Reader, leafHashes []byte, visitIssuer func(ct.Fingerprint)) error {
	var actual []ct.Hash
	err := segment.ScanTile(&paged.Stream{Context: ctx, ReadPage: compressed}, func(page []byte) error {
		leaves, err := ct.ParseLeaves(page)
		for _, leaf := range leaves {
			actual = append(actual, leaf.Hash())
			for fingerprint := range leaf.Fingerprints() {
				visitIssuer(fingerprint)
			}
		}
		return err
	})
	if err == nil && !bytes.Equal(ct.EncodeHashes(actual), leafHashes) {
		return errors.New("the tile does not match its leaf hashes")
	}
	return err
}
