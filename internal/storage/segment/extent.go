package segment

import (
	"fmt"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Extent is a whole, verified tile of one page.
type Extent struct {
	Content []byte
	// Checksum is the CRC-32C of Content.
	Checksum uint32
	// IsPrivate means that nothing else refers to Content.
	IsPrivate bool
}

// NewExtent computes the checksum of content.
func NewExtent(content []byte, isPrivate bool) Extent {
	return Extent{Content: content, Checksum: computeChecksum(content), IsPrivate: isPrivate}
}

// ToPage returns the tile's only page.
func (e Extent) ToPage() Page {
	return Page{Content: e.Content, IsLast: true, TileChecksum: e.Checksum}
}

// Release ends the use of Content, and may be called once.
func (e Extent) Release() {
	if e.IsPrivate {
		ReleaseBuffer(e.Content)
	}
}

// ReadExtent is like ReadTile for a tile of one page, which it reads into a buffer from TakeBuffer.
func (r *Reader) ReadExtent(tile ct.Tile) (Extent, error) {
	block, err := r.findTileBlock(tile)
	if err != nil {
		return Extent{}, err
	}
	length := r.getBlockLength(block)
	if length > PageBytes {
		return Extent{}, fmt.Errorf("%s has %d bytes, and a page has %d", tile.Path(), length, PageBytes)
	}
	buffer := TakeBuffer(int(length))
	if _, err := r.readBlock(block, buffer); err != nil {
		ReleaseBuffer(buffer)
		return Extent{}, err
	}
	return Extent{Content: buffer, Checksum: r.checksums[block], IsPrivate: true}, nil
}
