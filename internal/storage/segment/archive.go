package segment

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
)

const tileDigestSize = 4 + 2*sha256.Size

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
	actual, err := hashEntries(compressed, func(page []byte) { recompressed = compressor.AppendPage(recompressed, page, false) })
	recompressed = compressor.AppendPage(recompressed, nil, true)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrWrongTile, err)
	}
	if actual != d.Entries {
		return nil, fmt.Errorf("%w: the entries have SHA-256 %x, expected %x", ErrWrongTile, actual, d.Entries)
	}
	return recompressed, nil
}

func hashEntries(compressed []byte, visitPage func([]byte)) ([sha256.Size]byte, error) {
	hash := sha256.New()
	err := ScanTile(bytes.NewReader(compressed), func(page []byte) error {
		hash.Write(page)
		visitPage(page)
		return nil
	})
	return [sha256.Size]byte(hash.Sum(nil)), err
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

// ReadTileDigest returns the digest of a data tile. A complete file computes it, and must satisfy CanArchive.
func (r *Reader) ReadTileDigest(tile ct.Tile) (digest TileDigest, err error) {
	block, err := r.id.findBlock(tile)
	if err != nil {
		return digest, err
	}
	content, err := r.readBlock(block, nil)
	switch {
	case err != nil:
		return digest, err
	case !r.IsArchived():
		digest.Length, digest.Compressed = len(content), sha256.Sum256(content)
		digest.Entries, err = hashEntries(content, func([]byte) {})
		return digest, err
	case len(content) != tileDigestSize || binary.BigEndian.Uint32(content) > PageBytes:
		return digest, r.id.newCorruptionError("block %d is no digest of a tile of one page", block)
	}
	digest.Length = int(binary.BigEndian.Uint32(content))
	digest.Compressed, digest.Entries = [sha256.Size]byte(content[4:]), [sha256.Size]byte(content[4+sha256.Size:])
	return digest, nil
}

// WriteArchived writes the archived form of a file that satisfies CanArchive. It
// passes the digest of each data tile to confirmTile, whose error ends the write.
func (r *Reader) WriteArchived(output io.WriterAt, confirmTile func(ct.Tile, TileDigest) error) (err error) {
	if !r.CanArchive() {
		return fmt.Errorf("%s is already archived, or has a data tile of over %d bytes", r.id, PageBytes)
	}
	result := r.header
	result.version = archivedVersion
	var content []byte
	for block := range blockCount {
		if block < tileCount {
			content, err = r.encodeConfirmedDigest(r.id.GetDataTile(block), confirmTile)
		} else {
			content, err = r.readBlock(block, content)
		}
		if err != nil {
			return err
		}
		result.offsets[block+1], result.checksums[block] = result.offsets[block]+int64(len(content)), computeChecksum(content)
		if _, err := output.WriteAt(content, result.offsets[block]); err != nil {
			return err
		}
	}
	_, err = output.WriteAt(result.encode(), 0)
	return err
}

func (r *Reader) encodeConfirmedDigest(tile ct.Tile, confirmTile func(ct.Tile, TileDigest) error) ([]byte, error) {
	digest, err := r.ReadTileDigest(tile)
	if err != nil {
		return nil, err
	}
	encoded := binary.BigEndian.AppendUint32(nil, uint32(digest.Length))
	return append(append(encoded, digest.Compressed[:]...), digest.Entries[:]...), confirmTile(tile, digest)
}

// verifyArchived is VerifyEntries for an archived file. It verifies every checksum, and that the hash tiles give Root.
func (r *Reader) verifyArchived() error {
	var tileRoots []ct.Hash
	for position := range tileCount {
		if _, err := r.ReadTileDigest(r.id.GetDataTile(position)); err != nil {
			return err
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
