package segment

import (
	"fmt"
	"hash/crc32"

	lru "github.com/hashicorp/golang-lru/v2"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// PageBytes is the part of a tile that a read holds in memory. An ordinary tile has
	// one page, and a tile of the largest precertificates about 50.
	PageBytes = 2 << 20
	// maxVerifiedTiles bounds a PageReader's checksums to 512 KiB.
	maxVerifiedTiles = 1024
)

// Page is a verified part of a stored tile. All pages but the last have PageBytes.
type Page struct {
	Content []byte
	IsLast  bool
	// TileChecksum distinguishes copies that were compressed differently.
	TileChecksum uint32
}

// PageReader reads pages of any segments. The format has one checksum for a whole tile,
// so it verifies a tile of several pages once, and remembers the checksum of each page.
type PageReader struct {
	checksums *lru.Cache[blockKey, []uint32]
}

type blockKey struct {
	id       ID
	block    int
	length   int64
	checksum uint32
}

// NewPageReader returns a reader that is safe for concurrent use.
func NewPageReader() PageReader {
	checksums, _ := lru.New[blockKey, []uint32](maxVerifiedTiles) // The size is valid.
	return PageReader{checksums}
}

// ReadPage returns page pageIndex of what source.ReadTile returns, in a buffer from TakeBuffer.
func (p PageReader) ReadPage(source *Reader, tile ct.Tile, pageIndex int) (page Page, err error) {
	block, err := source.findTileBlock(tile)
	if err != nil {
		return Page{}, err
	}
	key := blockKey{source.id, block, source.getBlockLength(block), source.checksums[block]}
	start := int64(pageIndex) * PageBytes
	if start >= key.length {
		return Page{}, fmt.Errorf("%s has %d bytes, and so no page %d", tile.Path(), key.length, pageIndex)
	}
	page = Page{IsLast: start+PageBytes >= key.length, TileChecksum: key.checksum}
	if key.length <= PageBytes {
		extent, err := source.ReadExtent(tile)
		return extent.ToPage(), err
	}
	buffer := TakeBuffer(PageBytes)
	checksums, isVerified := p.checksums.Get(key)
	if !isVerified {
		if checksums, err = source.computePageChecksums(block, buffer); err != nil {
			return Page{}, err
		}
		p.checksums.Add(key, checksums)
	}
	page.Content = buffer[:min(PageBytes, key.length-start)]
	if err := source.readRange(block, start, page.Content); err != nil {
		return Page{}, err
	}
	if computeChecksum(page.Content) != checksums[pageIndex] {
		return Page{}, source.id.newCorruptionError("checksum mismatch in page %d of block %d", pageIndex, block)
	}
	return page, nil
}

// computePageChecksums verifies block. buffer must have PageBytes.
func (r *Reader) computePageChecksums(block int, buffer []byte) (checksums []uint32, err error) {
	var blockChecksum uint32
	for start, length := int64(0), r.getBlockLength(block); start < length; start += PageBytes {
		content := buffer[:min(PageBytes, length-start)]
		if err := r.readRange(block, start, content); err != nil {
			return nil, err
		}
		checksums, blockChecksum = append(checksums, computeChecksum(content)), crc32.Update(blockChecksum, castagnoli, content)
	}
	return checksums, r.verifyChecksum(block, blockChecksum)
}
