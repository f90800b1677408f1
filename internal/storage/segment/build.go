package segment

import (
	"fmt"
	"io"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Build writes segment id to output and returns the Merkle root of its entries,
// which the caller must compare with a trusted root.
//
// It calls readTile once for each data tile, in order, for the uncompressed
// content, and does not retain the result. Memory use is one tile plus 8 MB.
// Tiles that are malformed or carry other indexes give ErrCorrupt.
func Build(output io.WriterAt, id ID, readTile func(ct.Tile) ([]byte, error)) (ct.Hash, error) {
	result := header{id: id}
	result.offsets[0] = int64(headerSize)
	writeBlock := func(block int, content []byte) error {
		if len(content) > MaxTileBytes {
			return fmt.Errorf("%s: block %d has %d bytes, limit is %d", id, block, len(content), MaxTileBytes)
		}
		result.checksums[block] = computeChecksum(content)
		result.offsets[block+1] = result.offsets[block] + int64(len(content))
		_, err := output.WriteAt(content, result.offsets[block])
		return err
	}

	gzipCodec := codecs.Get().(*codec)
	defer gzipCodec.release()
	entries := newSummary(id)
	for position := range tileCount {
		content, err := readTile(id.GetDataTile(position))
		if err != nil {
			return ct.Hash{}, err
		}
		if err := entries.addTile(content); err != nil {
			return ct.Hash{}, err
		}
		if err := writeBlock(position, gzipCodec.compress(content)); err != nil {
			return ct.Hash{}, err
		}
	}

	var derivedBlocks [][]byte
	derivedBlocks, result.root, result.timestamps = entries.finish()
	for i, content := range derivedBlocks {
		if err := writeBlock(firstLevel0Block+i, content); err != nil {
			return ct.Hash{}, err
		}
	}
	_, err := output.WriteAt(result.encode(), 0)
	return result.root, err
}
