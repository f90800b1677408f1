package mirror

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 requires it for Content-MD5.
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

func (w TileWriter) openDataTile(tile ct.Tile) *digestReader {
	return &digestReader{source: w.tiles.OpenTile(w.name, tile), digest: md5.New()} //nolint:gosec // See the import.
}

func (r *digestReader) readPage(ctx context.Context) (page []byte, isLast bool, err error) {
	page, isLast, err = r.source(ctx)
	r.digest.Write(page)
	r.length, r.pageCount, r.lastPage = r.length+int64(len(page)), r.pageCount+1, page
	return page, isLast, err
}

// uploadDataTile uploads tile if acceptHashes accepts its leaf hashes, and returns its issuers.
// A request must state its length and digest first, so a tile of several pages is read twice.
func (w TileWriter) uploadDataTile(ctx context.Context, tile ct.Tile, acceptHashes func([]ct.Hash) bool) (map[ct.Fingerprint]bool, error) {
	reservedBytes := int64(workingBytes)
	if err := w.bucket.tileMemory.Acquire(ctx, reservedBytes); err != nil {
		return nil, err
	}
	defer func() { w.bucket.tileMemory.Release(reservedBytes) }()
	verified := w.openDataTile(tile)
	leafHashes, issuers, err := scanEntries(ctx, verified.readPage)
	if err == nil && !acceptHashes(leafHashes) {
		err = errWrongEntries
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", tile.Path(), err)
	}
	key, digest := w.formatKey(tile.Path()), verified.digest.Sum(nil)
	if verified.pageCount == 1 {
		unusedBytes := max(0, reservedBytes-verified.length)
		reservedBytes -= unusedBytes
		w.bucket.tileMemory.Release(unusedBytes)
		return issuers, w.bucket.writeDataTile(ctx, key, bytes.NewReader(verified.lastPage), verified.length, digest)
	}
	repeated := w.openDataTile(tile)
	body := &paged.Stream{Context: ctx, ReadPage: func(ctx context.Context) ([]byte, bool, error) {
		page, isLast, err := repeated.readPage(ctx)
		if err == nil && (isLast || repeated.length >= verified.length) && !bytes.Equal(repeated.digest.Sum(nil), digest) {
			return nil, false, fmt.Errorf("the second read of %s differs from the verified one", tile.Path())
		}
		return page, isLast, err
	}}
	return issuers, w.bucket.writeDataTile(ctx, key, body, verified.length, digest)
}

func scanEntries(ctx context.Context, compressed paged.Reader) (leafHashes []ct.Hash, issuers map[ct.Fingerprint]bool, err error) {
	issuers = map[ct.Fingerprint]bool{}
	err = segment.ScanTile(&paged.Stream{Context: ctx, ReadPage: compressed}, func(page []byte) error {
		leaves, err := ct.ParseLeaves(page)
		leafHashes = append(leafHashes, hashLeaves(leaves)...)
		for _, leaf := range leaves {
			for fingerprint := range leaf.Fingerprints() {
				issuers[fingerprint] = true
			}
		}
		return err
	})
	return leafHashes, issuers, err
}

func hashLeaves(leaves []ct.Leaf) []ct.Hash {
	hashes := make([]ct.Hash, len(leaves))
	ct.HashLeaves(leaves, hashes, nil)
	return hashes
}
