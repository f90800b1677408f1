package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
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
	formatVersion = 1
	// maxAppendBytes exceeds any one append, so no torn append leaves more.
	maxAppendBytes = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is one atomic write.
type Record struct {
	Metadata, Payload []byte
	// Position locates Payload. Replay sets it; writes ignore it.
	Position Position
}

func appendRecord(buffer []byte, record Record) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, 0)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(record.Metadata)))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(record.Payload)))
	buffer = append(append(buffer, record.Metadata...), record.Payload...)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+4:], castagnoli))
	return buffer
}

// cutRecord parses the first record of data. If only its checksum is wrong, rest
// still starts after it.
func cutRecord(data []byte) (record Record, rest []byte, isValid bool) {
	if len(data) < frameLength {
		return Record{}, nil, false
	}
	payloadStart := frameLength + int64(binary.BigEndian.Uint32(data[4:]))
	end := payloadStart + int64(binary.BigEndian.Uint32(data[8:]))
	if end > int64(len(data)) {
		return Record{}, nil, false
	}
	record = Record{Metadata: data[frameLength:payloadStart], Payload: data[payloadStart:end]}
	return record, data[end:], binary.BigEndian.Uint32(data) == crc32.Checksum(data[4:end], castagnoli)
}

func encodeFileHeader() []byte {
	return appendRecord(nil, Record{Metadata: []byte(fileMagic), Payload: []byte{formatVersion}})
}

// parseFile returns the records before the first invalid one. An invalid last
// record is a torn append, which was never acknowledged; any other damage also
// gives ErrCorrupt.
func parseFile(number FileNumber, content []byte) (records []Record, err error) {
	header, rest, isValid := cutRecord(content)
	if !isValid || string(header.Metadata) != fileMagic || len(header.Payload) == 0 {
		return nil, fmt.Errorf("%w: invalid file header", ErrCorrupt)
	}
	if header.Payload[0] != formatVersion {
		return nil, fmt.Errorf("WAL format version %d, but this release reads version %d", header.Payload[0], formatVersion)
	}
	discardedLength := len(rest)
	for ; ; discardedLength = len(rest) {
		var record Record
		if record, rest, isValid = cutRecord(rest); !isValid {
			break
		}
		record.Position = Position{File: number, Offset: int64(len(content) - len(rest) - len(record.Payload))}
		records = append(records, record)
	}
	if _, _, hasSuccessor := cutRecord(rest); hasSuccessor || len(records) == 0 || discardedLength > maxAppendBytes {
		return records, fmt.Errorf("%w: record %d is invalid", ErrCorrupt, len(records))
	}
	return records, nil
}
