package wal

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A file is a sequence of records, each framed as
//
//	CRC-32C of the rest | metadata length | payload length | metadata | payload
//
// with big-endian uint32 fields. The first record has fileMagic as its metadata
// and the format version as its payload.
const (
	frameLength   = 12
	fileMagic     = "tilelog WAL"
	formatVersion = 3
	// maxAppendBytes exceeds any one append, so no torn append leaves more.
	maxAppendBytes  = 8 << 20
	readBufferBytes = 256 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is one atomic write.
type Record struct {
	Metadata, Payload []byte
	// Position locates Payload. Replay sets it; writes ignore it.
	Position Position
}

// CanAppend reports whether the record is short enough for Log.Append.
func (r Record) CanAppend() bool { return frameLength+len(r.Metadata)+len(r.Payload) <= maxAppendBytes }

func appendRecord(prefix []byte, record Record) []byte {
	buffer := slices.Concat(prefix, make([]byte, frameLength), record.Metadata, record.Payload)
	completeFrame(buffer[len(prefix):], len(record.Metadata))
	return buffer
}

// completeFrame fills in the first frameLength bytes of an encoded record.
func completeFrame(encoded []byte, metadataLength int) {
	binary.BigEndian.PutUint32(encoded[4:], uint32(metadataLength))
	binary.BigEndian.PutUint32(encoded[8:], uint32(len(encoded)-frameLength-metadataLength))
	binary.BigEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
}

func encodeFileHeader() []byte {
	return appendRecord(nil, Record{Metadata: []byte(fileMagic), Payload: []byte{formatVersion}})
}

// scanner reads a file with one record in memory at a time.
type scanner struct {
	reader   *bufio.Reader
	position Position
	size     int64
	buffer   []byte
	err      error
}

// readRecord returns the next record. If only its checksum is wrong, the scanner
// still advances past it.
func (s *scanner) readRecord() (record Record, isValid bool) {
	var frame [frameLength]byte
	if !s.fillBuffer(frame[:]) {
		return Record{}, false
	}
	metadataLength, payloadLength := int64(binary.BigEndian.Uint32(frame[4:])), int64(binary.BigEndian.Uint32(frame[8:]))
	length := metadataLength + payloadLength
	if length > s.size-s.position.Offset {
		s.position.Offset = s.size
		return Record{}, false
	}
	s.buffer = slices.Grow(s.buffer[:0], int(length))[:length]
	record = Record{Metadata: s.buffer[:metadataLength], Payload: s.buffer[metadataLength:], Position: Position{s.position.File, s.position.Offset + metadataLength}}
	return record, s.fillBuffer(s.buffer) && binary.BigEndian.Uint32(frame[:]) == crc32.Update(crc32.Checksum(frame[4:], castagnoli), castagnoli, s.buffer)
}

func (s *scanner) fillBuffer(buffer []byte) bool {
	if s.err != nil || int64(len(buffer)) > s.size-s.position.Offset {
		return false
	}
	s.position.Offset += int64(len(buffer))
	_, s.err = io.ReadFull(s.reader, buffer)
	return s.err == nil
}

// scanFile visits the records before the first invalid one. An invalid last
// record is a torn append, which was never acknowledged; any other is damage.
func scanFile(number FileNumber, content *io.SectionReader, visit func(Record) error) (damage, err error) {
	s := scanner{reader: bufio.NewReaderSize(content, int(min(content.Size(), readBufferBytes))), position: Position{File: number}, size: content.Size()}
	header, isValid := s.readRecord()
	if !isValid || string(header.Metadata) != fileMagic || len(header.Payload) == 0 {
		return fmt.Errorf("%w: invalid file header", ErrCorrupt), s.err
	}
	if header.Payload[0] > formatVersion {
		return nil, fmt.Errorf("WAL format version %d, but this release reads up to version %d", header.Payload[0], formatVersion)
	}
	for count := 0; ; count++ {
		remainingLength := s.size - s.position.Offset
		record, isValid := s.readRecord()
		if !isValid {
			if _, hasSuccessor := s.readRecord(); hasSuccessor || count == 0 || remainingLength > maxAppendBytes {
				damage = fmt.Errorf("%w: record %d is invalid", ErrCorrupt, count)
			}
			return damage, s.err
		}
		if err := visit(record); err != nil {
			return nil, err
		}
	}
}
