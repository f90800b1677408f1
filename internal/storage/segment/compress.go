package segment

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
)

// compressionLevel is not part of the format. See journal/segment-compression.md.
const compressionLevel = 2

// codec holds reusable gzip state. Its results are valid until its next call.
type codec struct {
	writer *gzip.Writer
	reader gzip.Reader
	output bytes.Buffer
}

var codecs = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, compressionLevel) // The level is valid.
	return &codec{writer: writer}
}}

func (c *codec) compress(content []byte) []byte {
	c.output.Reset()
	c.writer.Reset(&c.output)
	// Writing to memory cannot fail.
	_, _ = c.writer.Write(content)
	_ = c.writer.Close()
	return c.output.Bytes()
}

func (c *codec) decompress(compressed []byte) ([]byte, error) {
	c.output.Reset()
	if err := c.reader.Reset(bytes.NewReader(compressed)); err != nil {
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
	gzipCodec := codecs.Get().(*codec)
	defer codecs.Put(gzipCodec)
	return bytes.Clone(gzipCodec.compress(content))
}

// DecompressTile is the inverse of CompressTile, for up to MaxTileBytes.
func DecompressTile(compressed []byte) ([]byte, error) {
	gzipCodec := codecs.Get().(*codec)
	defer codecs.Put(gzipCodec)
	content, err := gzipCodec.decompress(compressed)
	return bytes.Clone(content), err
}
