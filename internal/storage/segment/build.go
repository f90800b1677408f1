package segment

import (
	"fmt"
	"hash/crc32"
	"io"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Build writes segment id to output and returns the Merkle root of its entries,
// which the caller must compare with a trusted root.
//
// readEntries returns the next whole entries of a data tile, uncompressed. Build calls it
// for each tile in order until that tile is full, and does not retain the result. Memory use is
// one result plus 8 MB. Entries that are malformed or carry other indexes give ErrCorrupt.
func Build(output io.WriterAt, id ID, readEntries func(ct.Tile) ([]byte, error)) (ct.Hash, error) {
	result, end := header{version: completeVersion, id: id}, int64(headerSize)
	result.offsets[0] = end
	extendBlock := func(block int, content []byte) error {
		start := end
		if end += int64(len(content)); end-result.offsets[block] > MaxTileBytes {
			return fmt.Errorf("%s: block %d exceeds %d bytes", id, block, MaxTileBytes)
		}
		result.offsets[block+1], result.checksums[block] = end, crc32.Update(result.checksums[block], castagnoli, content)
		_, err := output.WriteAt(content, start)
		return err
	}

	gzipCodec := codecs.Get().(*codec)
	defer gzipCodec.release()
	entries := newSummary(id)
	for position := range tileCount {
		gzipCodec.writer.Reset(&gzipCodec.output)
		for isLast := false; !isLast; {
			content, err := readEntries(id.GetDataTile(position))
			if err != nil {
				return ct.Hash{}, err
			}
			if err := entries.addEntries(content); err != nil {
				return ct.Hash{}, err
			}
			isLast = entries.isTileFull() || len(content) == 0
			if err := extendBlock(position, gzipCodec.compressPage(content, isLast)); err != nil {
				return ct.Hash{}, err
			}
		}
		if err := entries.finishTile(); err != nil {
			return ct.Hash{}, err
		}
	}

	var derivedBlocks [][]byte
	derivedBlocks, result.root, result.timestamps = entries.finish()
	for i, content := range derivedBlocks {
		if err := extendBlock(firstLevel0Block+i, content); err != nil {
			return ct.Hash{}, err
		}
	}
	_, err := output.WriteAt(result.encode(), 0)
	return result.root, err
}
