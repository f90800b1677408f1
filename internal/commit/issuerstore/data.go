package issuerstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	headerLength  = 8
	ioBufferBytes = 256 << 10
)

var (
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	errInvalidFrame = fmt.Errorf("%w: invalid frame in the issuer file", wal.ErrCorrupt)
)

// dataFile is a sequence of frames: the big-endian uint32 length and CRC-32C of a
// certificate, and then the certificate.
type dataFile struct{ vfs.File }

func getFrameLength(der []byte) int64 { return headerLength + int64(len(der)) }

// computeChecksum depends on offset, so that zeros or misplaced bytes are invalid.
func computeChecksum(offset int64, content []byte) uint32 {
	return crc32.Update(^uint32(offset), castagnoli, content)
}

// writeFrames durably writes consecutive issuers.
func (f dataFile) writeFrames(issuers []storedIssuer) error {
	first, last := issuers[0], issuers[len(issuers)-1]
	length := last.offset + getFrameLength(last.DER) - first.offset
	writer := bufio.NewWriterSize(io.NewOffsetWriter(f, first.offset), int(min(length, ioBufferBytes)))
	for _, issuer := range issuers {
		frame := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(issuer.DER)))
		frame = binary.BigEndian.AppendUint32(frame, computeChecksum(issuer.offset, issuer.DER))
		_, _ = writer.Write(append(frame, issuer.DER...)) // Flush returns the error.
	}
	return cmp.Or(writer.Flush(), f.SyncData())
}

// readFrame returns the certificate at offset, which must end by end.
func (f dataFile) readFrame(offset, end int64) ([]byte, error) {
	return parseFrame(io.NewSectionReader(f, offset, end-offset), offset, end)
}

// openFrames returns a reader for consecutive calls of parseFrame.
func (f dataFile) openFrames(start, end int64) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(f, start, end-start), int(min(end-start, ioBufferBytes)))
}

// scanFrames visits the issuers up to end.
func (f dataFile) scanFrames(end int64, visit func(storedIssuer) error) error {
	reader := f.openFrames(0, end)
	for offset := int64(0); offset < end; {
		der, err := parseFrame(reader, offset, end)
		if err == nil {
			err = visit(storedIssuer{ct.NewIssuer(der), offset})
		}
		if err != nil {
			return err
		}
		offset += getFrameLength(der)
	}
	return nil
}

func parseFrame(reader io.Reader, offset, end int64) ([]byte, error) {
	const maxCertificateBytes = 1<<24 - 1 // RFC 6962, section 3.1
	var header [headerLength]byte
	_, err := io.ReadFull(reader, header[:])
	if length := int64(binary.BigEndian.Uint32(header[:])); err == nil && length <= min(maxCertificateBytes, end-offset-headerLength) {
		der := make([]byte, length)
		if _, err = io.ReadFull(reader, der); err == nil && computeChecksum(offset, der) == binary.BigEndian.Uint32(header[4:]) {
			return der, nil
		}
	}
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w at offset %d", errInvalidFrame, offset)
	}
	return nil, err
}
