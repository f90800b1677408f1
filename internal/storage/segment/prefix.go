package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/klauspost/compress/flate"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// gzipSignature begins a header that has no optional field.
	gzipSignature                     = "\x1f\x8b\x08\x00"
	gzipHeaderBytes, gzipTrailerBytes = 10, 8
)

// CanTruncate reports whether TruncateCompressed accepts compressed, which is a whole data tile.
func CanTruncate(compressed []byte) bool {
	return len(compressed) >= gzipHeaderBytes+gzipTrailerBytes && bytes.HasPrefix(compressed, []byte(gzipSignature)) &&
		getStatedLength(compressed) <= PageBytes
}

func getStatedLength(compressed []byte) uint32 {
	return binary.LittleEndian.Uint32(compressed[len(compressed)-4:])
}

// TruncateCompressed returns a gzip encoding of the first width entries of a data tile that satisfies
// CanTruncate. It copies the DEFLATE blocks that end within them, and compresses only the rest.
// See journal/sealed-tile-reads.md.
func TruncateCompressed(compressed []byte, width int) ([]byte, error) {
	var blockEnds []flate.InflateCheckpoint
	decompressor := flate.NewReaderOpts(bytes.NewReader(compressed[gzipHeaderBytes:]), flate.WithEobCallback(func(end flate.InflateCheckpoint) {
		blockEnds = append(blockEnds, end)
	}))
	buffer := TakeBuffer(int(getStatedLength(compressed)))
	defer ReleaseBuffer(buffer)
	entries, err := readFirstEntries(decompressor, buffer, width)
	if err != nil {
		return nil, err
	}
	var copied flate.InflateCheckpoint
	for _, end := range blockEnds {
		if !end.Final && end.UncompressedOffset <= int64(len(entries)) {
			copied = end
		}
	}
	gzipCodec := codecs.Get().(*codec)
	defer gzipCodec.release()
	gzipCodec.writer.Reset(&gzipCodec.output)
	rest := gzipCodec.compressPage(entries[copied.UncompressedOffset:], true)

	end := gzipHeaderBytes + int(copied.CompressedOffset)
	padding := encodeEmptyBlock(compressed[end], copied.BitOffset)
	output := append(make([]byte, 0, end+len(padding)+len(rest)), compressed[:end]...)
	output = append(append(output, padding...), rest[gzipHeaderBytes:len(rest)-gzipTrailerBytes]...)
	output = binary.LittleEndian.AppendUint32(output, crc32.ChecksumIEEE(entries))
	return binary.LittleEndian.AppendUint32(output, uint32(len(entries))), nil
}

// readFirstEntries reads little more than entryCount entries into buffer, and returns them.
func readFirstEntries(input io.Reader, buffer []byte, entryCount int) ([]byte, error) {
	length, filledLength := 0, 0
	for offset := 0; offset < entryCount; {
		if leaf, _, err := ct.CutLeaf(buffer[length:filledLength]); err == nil {
			length, offset = length+len(leaf.Bytes()), offset+1
			continue
		}
		count, err := io.ReadAtLeast(input, buffer[filledLength:], 1)
		if err != nil {
			return nil, fmt.Errorf("decompress entry %d of data tile: %w", offset, err)
		}
		filledLength += count
	}
	return buffer[:length], nil
}

// encodeEmptyBlock returns the low bitCount bits of last, and then an empty stored block (RFC 1951,
// section 3.2.4), which ends at a byte boundary. Its three header bits are zero.
func encodeEmptyBlock(last byte, bitCount uint8) []byte {
	encoded := []byte{last & (1<<bitCount - 1)}
	if bitCount+3 > 8 {
		encoded = append(encoded, 0)
	}
	return append(encoded, 0, 0, 0xff, 0xff)
}
