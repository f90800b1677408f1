package tiles

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/flate"

	"navarretrust.example/tilelog/internal/ct"
)

const (
	// gzipHeader is an RFC 1952 header without optional fields.
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// finalBlock is an empty, final DEFLATE block with fixed Huffman codes.
	finalBlock = "\x03\x00"

	prefixCompressionLevel = 4
	boundaryBytes          = 12
)

var deflaters = sync.Pool{New: func() any {
	// NewWriter fails only for an invalid level.
	deflater, _ := flate.NewWriter(nil, prefixCompressionLevel)
	return deflater
}}

// prefixStream is an unterminated gzip stream of a data tile, flushed to a byte
// boundary after every entry. Every width is a prefix of it plus a trailer, so an
// entry is compressed once however many widths pollers ask for
// (journal/partial-tiles.md). The zero value has width 0.
type prefixStream struct {
	compressed []byte
	// boundaries[i] describes the stream at width i+1.
	boundaries []boundary
}

type boundary struct{ compressedLength, contentLength, checksum uint32 }

func (s prefixStream) measureBytes() int { return cap(s.compressed) + cap(s.boundaries)*boundaryBytes }

// truncateTo requires 1 <= width <= len(s.boundaries).
func (s prefixStream) truncateTo(width int) Content {
	end := s.boundaries[width-1]
	trailer := binary.LittleEndian.AppendUint32([]byte(finalBlock), end.checksum)
	return Content{Body: s.compressed[:end.compressedLength], Trailer: binary.LittleEndian.AppendUint32(trailer, end.contentLength)}
}

// extendTo returns the stream of content, which is the same tile at a greater
// width. It only appends, so it may run concurrently with readers of s, but not
// with another extension of s.
func (s prefixStream) extendTo(content []byte) (prefixStream, error) {
	leaves, err := ct.ParseLeaves(content)
	if err != nil {
		return prefixStream{}, err
	}
	var end boundary
	if len(s.boundaries) == 0 {
		s.compressed = []byte(gzipHeader)
	} else {
		end = s.boundaries[len(s.boundaries)-1]
	}
	output := bytes.NewBuffer(s.compressed)
	deflater := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(deflater)
	deflater.ResetDict(output, content[:end.contentLength])
	for _, leaf := range leaves[len(s.boundaries):] {
		if _, err := deflater.Write(leaf.Bytes()); err != nil {
			return prefixStream{}, err
		}
		if err := deflater.Flush(); err != nil {
			return prefixStream{}, err
		}
		end = boundary{
			compressedLength: uint32(output.Len()),
			contentLength:    end.contentLength + uint32(len(leaf.Bytes())),
			checksum:         crc32.Update(end.checksum, crc32.IEEETable, leaf.Bytes()),
		}
		s.boundaries = append(s.boundaries, end)
	}
	s.compressed = output.Bytes()
	return s, nil
}
