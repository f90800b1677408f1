package segment

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"

	"navarretrust.example/tilelog/internal/format/ct"
)

// compressionLevel is not part of the format. Level 6 saves under 4% of the bytes
// and takes twice the CPU time. See journal/segment-compression.md.
const compressionLevel = 2

// codec holds reusable gzip state. Its results are valid until its next call.
type codec struct {
	writer *gzip.Writer
	reader gzip.Reader
	input  *bufio.Reader
	output bytes.Buffer
}

var codecs = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, compressionLevel) // The level is valid.
	return &codec{writer: writer, input: bufio.NewReaderSize(nil, initialBufferBytes)}
}}

// release returns c to codecs, without the buffer of a large tile, which reuse would keep alive.
func (c *codec) release() {
	if c.output.Cap() > 2*PageBytes {
		c.output = bytes.Buffer{}
	}
	c.input.Reset(nil)
	codecs.Put(c)
}

func (c *codec) compressPage(page []byte, isLast bool) []byte {
	// Growing by doubling would allocate up to four times the output.
	const maxOverheadBytes = 128 << 10
	c.output.Reset()
	c.output.Grow(len(page) + maxOverheadBytes)
	// Writing to memory cannot fail.
	_, _ = c.writer.Write(page)
	if isLast {
		_ = c.writer.Close()
	}
	return c.output.Bytes()
}

func (c *codec) resetReader(compressed io.Reader) error {
	c.input.Reset(compressed)
	return c.reader.Reset(c.input)
}

func (c *codec) decompress(compressed []byte) ([]byte, error) {
	c.output.Reset()
	// The last four bytes state the length. They are not verified yet, so DEFLATE's highest ratio bounds it.
	const maxRatio = 1032
	if end := len(compressed); end >= 4 {
		c.output.Grow(min(int(binary.LittleEndian.Uint32(compressed[end-4:])), maxRatio*end, MaxTileBytes) + bytes.MinRead)
	}
	if err := c.resetReader(bytes.NewReader(compressed)); err != nil {
		return nil, err
	}
	if _, err := c.output.ReadFrom(io.LimitReader(&c.reader, MaxTileBytes+1)); err != nil {
		return nil, err
	}
	if c.output.Len() > MaxTileBytes {
		return nil, fmt.Errorf("decompressed tile exceeds %d bytes", MaxTileBytes)
	}
	return c.output.Bytes(), nil
}

// CompressTile returns the gzip bytes that a segment stores for a data tile.
func CompressTile(content []byte) []byte {
	return new(PageCompressor).AppendPage(nil, content, true)
}

// PageCompressor compresses one tile, page by page. The zero value is ready.
type PageCompressor struct{ gzipCodec *codec }

// AppendPage appends to output the next part of what CompressTile returns for the whole tile.
func (p *PageCompressor) AppendPage(output, page []byte, isLast bool) []byte {
	if p.gzipCodec == nil {
		p.gzipCodec = codecs.Get().(*codec)
		p.gzipCodec.writer.Reset(&p.gzipCodec.output)
	}
	if isLast {
		defer p.gzipCodec.release()
	}
	return slices.Concat(output, p.gzipCodec.compressPage(page, isLast))
}

// DecompressTile is the inverse of CompressTile, for up to MaxTileBytes.
func DecompressTile(compressed []byte) ([]byte, error) {
	gzipCodec := codecs.Get().(*codec)
	defer gzipCodec.release()
	content, err := gzipCodec.decompress(compressed)
	return bytes.Clone(content), err
}

// ScanTile decompresses a data tile to its end, and passes it to visitPage in parts of about
// PageBytes, each valid only during the call. Every part but the last ends with a whole entry.
func ScanTile(compressed io.Reader, visitPage func([]byte) error) error {
	c := codecs.Get().(*codec)
	defer c.release()
	c.output.Reset()
	if err := c.resetReader(compressed); err != nil {
		return err
	}
	for length := 0; length <= MaxTileBytes && c.output.Len() <= maxLeafBytes; length += PageBytes {
		if count, err := c.output.ReadFrom(io.LimitReader(&c.reader, PageBytes)); err != nil {
			return err
		} else if count < PageBytes {
			return visitPage(c.output.Bytes())
		}
		if err := visitPage(c.output.Next(measureWholeEntries(c.output.Bytes()))); err != nil {
			return err
		}
	}
	return fmt.Errorf("decompressed tile exceeds %d bytes, or has %d bytes that are no entry", MaxTileBytes, maxLeafBytes)
}

func measureWholeEntries(content []byte) (length int) {
	for {
		leaf, _, err := ct.CutLeaf(content[length:])
		if err != nil {
			return length
		}
		length += len(leaf.Bytes())
	}
}
