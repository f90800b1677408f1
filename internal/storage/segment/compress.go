package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// compressionLevel is not part of the format. Level 6 saves under 4% of the bytes
// and takes twice the CPU time. See journal/segment-compression.md.
const compressionLevel = 2

// codec holds reusable gzip state. Its results are valid until its next call.
type codec struct {
	writer *gzip.Writer
	reader gzip.Reader
	input  bytes.Reader
	output bytes.Buffer
}

var codecs = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, compressionLevel) // The level is valid.
	return &codec{writer: writer}
}}

// release returns c to codecs, without the buffer of a large tile, which reuse would keep alive.
func (c *codec) release() {
	if c.output.Cap() > 2*PageBytes {
		c.output = bytes.Buffer{}
	}
	c.input.Reset(nil)
	codecs.Put(c)
}

func (c *codec) compress(content []byte) []byte {
	c.writer.Reset(&c.output)
	return c.compressPage(content, true)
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

func (c *codec) decompress(compressed []byte) ([]byte, error) {
	c.output.Reset()
	// The last four bytes state the length. They are not verified yet, so DEFLATE's highest ratio bounds it.
	const maxRatio = 1032
	if end := len(compressed); end >= 4 {
		c.output.Grow(min(int(binary.LittleEndian.Uint32(compressed[end-4:])), maxRatio*end, MaxTileBytes) + bytes.MinRead)
	}
	c.input.Reset(compressed)
	if err := c.reader.Reset(&c.input); err != nil {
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
