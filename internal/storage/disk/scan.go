package disk

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// ScanBytes is the length of each read of VerifyChecksums. Only one is in progress, so a scan uses all idle
// bandwidth, but never has more than this queued ahead of the WAL. See journal/readiness.md.
const ScanBytes = 1 << 20

// VerifyChecksums reads the whole copy of segment id from the device, and quarantines it
// like Inspect. It calls waitForBudget before each read.
func (d *Disk) VerifyChecksums(id segment.ID, waitForBudget func() error) error {
	buffer, err := unix.Mmap(-1, 0, ScanBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return fmt.Errorf("allocate a page-aligned buffer: %w", err)
	}
	defer func() { _ = unix.Munmap(buffer) }() // It fails only for an invalid mapping.
	return d.inspectFile(id, func(file *os.File, _ *segment.Reader, _ verificationRecord) error {
		// Direct reads neither trust nor displace the page cache. A file system without them gives the same bytes.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
		reader, err := segment.NewReader(&alignedReader{file: file, buffer: buffer[:0], waitForBudget: waitForBudget}, id)
		if err == nil {
			_, err = reader.WriteTo(io.Discard)
		}
		return err
	})
}

// EvictPages removes the copy of segment id, if there is one, from the page cache.
func (d *Disk) EvictPages(id segment.ID) {
	if file, err := os.Open(d.getPath(id, intactSuffix)); err == nil {
		defer file.Close()
		vfs.EvictPages(file)
	}
}

// alignedReader is an io.ReaderAt that reads only whole multiples of ScanBytes, and keeps the latest.
type alignedReader struct {
	file          *os.File
	waitForBudget func() error
	buffer        []byte
	bufferOffset  int64
}

func (r *alignedReader) ReadAt(destination []byte, offset int64) (length int, _ error) {
	for length < len(destination) {
		position := offset + int64(length)
		if start := position - position%ScanBytes; start != r.bufferOffset || len(r.buffer) == 0 {
			if err := r.fillBuffer(start); err != nil {
				return length, err
			}
		}
		if position-r.bufferOffset >= int64(len(r.buffer)) {
			return length, io.EOF
		}
		length += copy(destination[length:], r.buffer[position-r.bufferOffset:])
	}
	return length, nil
}

func (r *alignedReader) fillBuffer(offset int64) error {
	if err := r.waitForBudget(); err != nil {
		return err
	}
	// os.File.ReadAt would follow the last, short read by an unaligned one.
	length, err := unix.Pread(int(r.file.Fd()), r.buffer[:ScanBytes], offset)
	r.buffer, r.bufferOffset = r.buffer[:max(length, 0)], offset
	return os.NewSyscallError("pread", err)
}
