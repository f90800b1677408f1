package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/proto"
)

// callID matches a response to its request.
type callID uint64

type frameKind uint8

const (
	messageFrame frameKind = iota
	compressedFrame
	// errorFrame holds the text of an error.
	errorFrame
)

const (
	// A frame is its payload's length (4 bytes), a callID (8), a frameKind (1) and the payload.
	frameHeaderBytes = 13
	// minCompressedBytes is about three entries.
	minCompressedBytes = 4 << 10
	// maxRecompressedBytes applies to a service with CarriesBlocks.
	maxRecompressedBytes = 16 << 10
)

func appendFrame(output []byte, id callID, kind frameKind, payload []byte) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(len(payload)))
	return append(append(binary.BigEndian.AppendUint64(output, uint64(id)), byte(kind)), payload...)
}

// appendMessage leaves output unchanged after an error.
func appendMessage(output []byte, id callID, message proto.Message, mayCompress bool) ([]byte, error) {
	start := len(output)
	extended, err := proto.MarshalOptions{}.MarshalAppend(appendFrame(output, id, messageFrame, nil), message)
	if err != nil {
		return output, err
	}
	payload := extended[start+frameHeaderBytes:]
	if len(payload) > MaxMessageBytes {
		return output, fmt.Errorf("message has %d bytes, expected at most %d", len(payload), MaxMessageBytes)
	}
	if mayCompress && len(payload) >= minCompressedBytes {
		scratch := takeBuffer(minlz.MaxEncodedLen(len(payload)))
		defer scratch.release()
		// A payload above minlz.MaxBlockSize stays uncompressed.
		if compressed, err := minlz.Encode(scratch.bytes, payload, minlz.LevelFastest); err == nil && len(compressed) < len(payload) {
			return appendFrame(extended[:start], id, compressedFrame, compressed), nil
		}
	}
	binary.BigEndian.PutUint32(extended[start:], uint32(len(payload)))
	return extended, nil
}

// frame has an uncompressed payload, which is valid until the next read.
type frame struct {
	id      callID
	isError bool
	payload []byte
}

type frameReader struct {
	*bufio.Reader
	header                 [frameHeaderBytes]byte
	received, decompressed *buffer
}

func newFrameReader(input io.Reader) *frameReader {
	const tlsRecordBytes = 16 << 10
	return &frameReader{Reader: bufio.NewReaderSize(input, tlsRecordBytes)}
}

func (r *frameReader) readFrame() (frame, error) {
	r.received.release()
	r.decompressed.release()
	r.received, r.decompressed = nil, nil
	if _, err := io.ReadFull(r, r.header[:]); err != nil {
		return frame{}, err
	}
	length, kind := int(binary.BigEndian.Uint32(r.header[:])), frameKind(r.header[12])
	if length > MaxMessageBytes || kind > errorFrame {
		return frame{}, fmt.Errorf("frame has kind %d and %d bytes, expected at most %d", kind, length, MaxMessageBytes)
	}
	r.received = takeBuffer(length)
	received := r.received.bytes[:length]
	result := frame{id: callID(binary.BigEndian.Uint64(r.header[4:])), isError: kind == errorFrame, payload: received}
	if _, err := io.ReadFull(r, received); err != nil || kind != compressedFrame {
		return result, err
	}
	length, err := minlz.DecodedLen(received)
	if err != nil || length > MaxMessageBytes {
		return frame{}, fmt.Errorf("compressed frame is malformed or exceeds %d bytes", MaxMessageBytes)
	}
	r.decompressed = takeBuffer(length)
	result.payload, err = minlz.Decode(r.decompressed.bytes, received)
	return result, err
}
