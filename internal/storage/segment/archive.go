package segment

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

const (
	tileDigestSize = 4 + 2*sha256.Size
	// ArchivedPrefixBytes is the length of an archived file's header and digests.
	ArchivedPrefixBytes = headerSize + tileCount*tileDigestSize
	// MaxArchivedBytes bounds an archived file.
	MaxArchivedBytes = ArchivedPrefixBytes + (ct.SegmentSize+tileCount)*ct.HashSize + ct.SegmentSize*(timestampOffset+8)
)

var (
	// ErrArchived reports a request for a data tile from a file that has only its digest.
	ErrArchived = errors.New("the data tile is only in the bucket")
	// ErrWrongTile reports content that does not match its TileDigest. Unlike ErrCorrupt, it is no fault of the file.
	ErrWrongTile = errors.New("the content does not match the data tile's digest")
)

// TileDigest replaces a data tile in an archived file. Unlike the leaf hashes, it covers the
// precertificates and the issuers' fingerprints. It is stored as its fields in order, with a length of 4 bytes.
type TileDigest struct {
	// Length and Compressed describe the gzip bytes that the complete file had.
	Length     int
	Compressed [sha256.Size]byte
	// Entries covers the uncompressed tile, which another release may compress differently.
	Entries [sha256.Size]byte
}

// VerifyTile returns the gzip bytes to serve for the untrusted gzip bytes compressed, or ErrWrongTile.
func (d TileDigest) VerifyTile(compressed []byte) ([]byte, error) {
	if sha256.Sum256(compressed) == d.Compressed {
		return compressed, nil
	}
	// Only the entries are verified, so no byte of the other encoding is served.
	var compressor PageCompressor
	var recompressed []byte
	actual, err := ComputeTileDigest(bytes.NewReader(compressed), func(page []byte) error {
		recompressed = compressor.AppendPage(recompressed, page, false)
		return nil
	})
	recompressed = compressor.AppendPage(recompressed, nil, true)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWrongTile, err)
	}
	if actual.Entries != d.Entries {
		return nil, fmt.Errorf("%w: the entries have SHA-256 %x, expected %x", ErrWrongTile, actual.Entries, d.Entries)
	}
	return recompressed, nil
}

// ComputeTileDigest passes a gzip data tile to visitPage like ScanTile, and returns its digest.
func ComputeTileDigest(compressed io.Reader, visitPage func([]byte) error) (TileDigest, error) {
	input, compressedHash, entriesHash := &io.LimitedReader{R: compressed, N: MaxTileBytes}, sha256.New(), sha256.New()
	err := ScanTile(io.TeeReader(input, compressedHash), func(page []byte) error {
		entriesHash.Write(page)
		return visitPage(page)
	})
	return TileDigest{
		Length: int(MaxTileBytes - input.N), Compressed: [sha256.Size]byte(compressedHash.Sum(nil)), Entries: [sha256.Size]byte(entriesHash.Sum(nil)),
	}, err
}

func (d TileDigest) encode() []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(d.Length)), d.Compressed[:], d.Entries[:])
}

// IsArchived reports whether the file has a TileDigest instead of each data tile.
func (r *Reader) IsArchived() bool { return r.version == archivedVersion }

// CanArchive reports whether the file is complete, and each data tile has one page. A tile from
// the bucket is verified whole before any of it is served, so it must fit into a reader's memory.
func (r *Reader) CanArchive() bool {
	for block := range tileCount {
		if r.getBlockLength(block) > PageBytes {
			return false
		}
	}
	return !r.IsArchived()
}

// IsOlder reports whether no entry has a timestamp above limit. It reads the keys only if the header does not decide.
func (r *Reader) IsOlder(limit ct.Timestamp) (bool, error) {
	if r.timestamps.base > limit {
		return false, nil
	}
	if uint64(limit-r.timestamps.base)>>(8*r.timestamps.width) > 0 {
		return true, nil
	}
	keys, err := r.ReadKeys(AllKeys)
	return err == nil && !slices.ContainsFunc(keys, func(key IndexedKey) bool { return key.Timestamp > limit }), err
}

// findTileBlock is findBlock for a tile whose content the file has.
func (r *Reader) findTileBlock(tile ct.Tile) (int, error) {
	if tile.Kind == ct.DataTile && r.IsArchived() {
		return 0, ErrArchived
	}
	return r.id.findBlock(tile)
}

// ReadTileDigest returns the digest of a data tile. A complete file computes it.
func (r *Reader) ReadTileDigest(tile ct.Tile) (digest TileDigest, err error) {
	block, err := r.id.findBlock(tile)
	if err != nil {
		return digest, err
	}
	if !r.IsArchived() {
		input := &blockReader{source: r, block: block}
		digest, err = ComputeTileDigest(input, func([]byte) error { return nil })
		return digest, cmp.Or(input.err, err)
	}
	if length := r.getBlockLength(block); length != tileDigestSize {
		return digest, r.id.newCorruptionError("block %d has %d bytes, and a digest has %d", block, length, tileDigestSize)
	}
	content, err := r.readBlock(block, nil)
	if err != nil {
		return digest, err
	}
	digest.Length = int(binary.BigEndian.Uint32(content))
	digest.Compressed, digest.Entries = [sha256.Size]byte(content[4:]), [sha256.Size]byte(content[4+sha256.Size:])
	return digest, nil
}

// WriteArchived writes the archived form of a file that satisfies CanArchive. It
// passes the digest of each data tile to confirmTile, whose error ends the write.
func (r *Reader) WriteArchived(output io.WriterAt, confirmTile func(ct.Tile, TileDigest) error) error {
	if !r.CanArchive() {
		return fmt.Errorf("%s is already archived, or has a data tile of over %d bytes", r.id, PageBytes)
	}
	content, err := r.EncodeArchived(confirmTile)
	if err == nil {
		_, err = output.WriteAt(content, 0)
	}
	return err
}

// EncodeArchived is like WriteArchived for any file. VerifyEntries rejects the result if a data tile has several pages.
func (r *Reader) EncodeArchived(confirmTile func(ct.Tile, TileDigest) error) (_ []byte, err error) {
	blocks := make([][]byte, blockCount)
	for position := range tileCount {
		tile := r.id.GetDataTile(position)
		digest, err := r.ReadTileDigest(tile)
		if err == nil {
			err = confirmTile(tile, digest)
		}
		if err != nil {
			return nil, err
		}
		blocks[position] = digest.encode()
	}
	for block := firstLevel0Block; block < blockCount && err == nil; block++ {
		blocks[block], err = r.readBlock(block, nil)
	}
	if err != nil {
		return nil, err
	}
	return r.encodeArchivedFile(blocks), nil
}

// BuildArchived is like Build, and returns an archived file. openTile returns the gzip bytes of each data tile in order.
func BuildArchived(id ID, openTile func(ct.Tile) io.Reader) (content []byte, root ct.Hash, _ error) {
	entries, digests := newSummary(id), make([][]byte, tileCount)
	for position := range tileCount {
		tile := id.GetDataTile(position)
		digest, err := ComputeTileDigest(openTile(tile), entries.addEntries)
		if err == nil {
			err = entries.finishTile()
		}
		if err != nil {
			return nil, ct.Hash{}, fmt.Errorf("%s: %w", tile.Path(), err)
		}
		digests[position] = digest.encode()
	}
	derivedBlocks, root, timestamps := entries.finish()
	return header{id: id, root: root, timestamps: timestamps}.encodeArchivedFile(slices.Concat(digests, derivedBlocks)), root, nil
}

// encodeArchivedFile takes only the identity and the timestamp encoding from h.
func (h header) encodeArchivedFile(blocks [][]byte) []byte {
	h.version = archivedVersion
	for block, content := range blocks {
		h.offsets[block+1], h.checksums[block] = h.offsets[block]+int64(len(content)), computeChecksum(content)
	}
	return slices.Concat(append([][]byte{h.encode()}, blocks...)...)
}

// verifyArchived is VerifyEntries for an archived file. It verifies every checksum, and that the hash tiles give Root.
func (r *Reader) verifyArchived() error {
	var tileRoots []ct.Hash
	for position := range tileCount {
		if digest, err := r.ReadTileDigest(r.id.GetDataTile(position)); err != nil {
			return err
		} else if digest.Length > PageBytes {
			return r.id.newCorruptionError("data tile %d has %d bytes, and a page has %d", position, digest.Length, PageBytes)
		}
		content, err := r.readBlock(firstLevel0Block+position, nil)
		if err != nil {
			return err
		}
		if len(content) != ct.TileWidth*ct.HashSize {
			return r.id.newCorruptionError("hash tile %d has %d bytes", position, len(content))
		}
		leafHashes := make([]ct.Hash, ct.TileWidth)
		for i := range leafHashes {
			leafHashes[i] = ct.Hash(content[i*ct.HashSize:])
		}
		tileRoots = append(tileRoots, tree.ComputeRoot(leafHashes))
	}
	level1Tile, err := r.readBlock(level1Block, nil)
	if err != nil {
		return err
	}
	if !bytes.Equal(level1Tile, ct.EncodeHashes(tileRoots)) || tree.ComputeRoot(tileRoots) != r.root {
		return r.id.newCorruptionError("the hash tiles do not give the header's root %s", r.root)
	}
	_, err = r.ReadKeys(AllKeys)
	return err
}
