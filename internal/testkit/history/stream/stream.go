// Package stream stores a header and a sequence of items in a file.
//
// The file is the line "tilelog FORMAT VERSION", then gob values in checksummed
// S2 blocks. An end marker distinguishes a complete file from a truncated one.
package stream

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"
)

const blockSize = 64 << 10

// ErrTruncated reports a file that ends before its end marker.
var ErrTruncated = errors.New("file is truncated or damaged")

// Format identifies the content of a file. Name contains no spaces.
type Format struct {
	Name    string
	Version int
}

type frame[Item any] struct {
	Item Item
	End  bool
}

// Writer appends items to a file. It is safe for concurrent use.
type Writer[Item any] struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *s2.Writer
	encoder    *gob.Encoder
	err        error // the first failure
}

// Create starts a new file. It never overwrites an existing one.
func Create[Item, Header any](path string, format Format, header Header) (*Writer[Item], error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	compressor := s2.NewWriter(file, s2.WriterBlockSize(blockSize), s2.WriterConcurrency(1))
	writer := &Writer[Item]{file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}
	_, err = fmt.Fprintf(file, "tilelog %s %d\n", format.Name, format.Version)
	if err = errors.Join(err, writer.encoder.Encode(header), compressor.Flush()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return writer, nil
}

// Write appends item. After a failure, every Write and Close returns that error.
func (writer *Writer[Item]) Write(item Item) error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.err == nil {
		writer.err = writer.encoder.Encode(&frame[Item]{Item: item})
	}
	return writer.err
}

// Close writes the end marker and closes the file.
func (writer *Writer[Item]) Close() error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.err == nil {
		writer.err = errors.Join(writer.encoder.Encode(&frame[Item]{End: true}), writer.compressor.Close())
	}
	return errors.Join(writer.err, writer.file.Close())
}

// Reader reads the items of a file in order.
type Reader[Item any] struct {
	file    *os.File
	decoder *gob.Decoder
}

// Open checks the file's format and decodes its header into header. The reader
// does not see items that are appended later.
func Open[Item, Header any](path string, format Format, header *Header) (*Reader[Item], error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buffered := bufio.NewReaderSize(io.LimitReader(file, info.Size()), blockSize)
	decoder := gob.NewDecoder(s2.NewReader(buffered, s2.ReaderMaxBlockSize(blockSize)))
	var actual Format
	_, err = fmt.Fscanf(buffered, "tilelog %32s %d\n", &actual.Name, &actual.Version)
	switch {
	case err != nil || actual.Name != format.Name:
		err = fmt.Errorf("not a tilelog %s file", format.Name)
	case actual.Version != format.Version:
		err = fmt.Errorf("%s format version %d is not supported, expected %d", format.Name, actual.Version, format.Version)
	default:
		err = decoder.Decode(header)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("read %s: %w", path, err), file.Close())
	}
	return &Reader[Item]{file: file, decoder: decoder}, nil
}

// ForEach calls visit for each remaining item and stops at the first error.
func (reader *Reader[Item]) ForEach(visit func(*Item) error) error {
	for {
		var next frame[Item]
		err := reader.decoder.Decode(&next)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, s2.ErrCorrupt) {
			err = ErrTruncated
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", reader.file.Name(), err)
		}
		if next.End {
			return nil
		}
		if err := visit(&next.Item); err != nil {
			return err
		}
	}
}

// Close closes the file.
func (reader *Reader[Item]) Close() { _ = reader.file.Close() }
