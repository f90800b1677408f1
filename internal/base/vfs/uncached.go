package vfs

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Uncached reads a file without readahead, and removes the pages that it has read from the page cache. Background
// work that reads more than the memory holds then evicts nothing that requests need. Its reads should be large.
type Uncached struct{ File io.ReaderAt }

// ReadAt implements io.ReaderAt.
func (u Uncached) ReadAt(buffer []byte, offset int64) (int, error) {
	adviseKernel(u.File, 0, 0, unix.FADV_RANDOM)
	length, err := u.File.ReadAt(buffer, offset)
	EvictRange(u.File, offset, int64(len(buffer)))
	return length, err
}

// EvictRange removes the synced pages that overlap a range of file from the page cache.
func EvictRange(file io.ReaderAt, offset, length int64) {
	// The kernel keeps a page that is only partly within the range, and length 0 means the rest of the file.
	pageSize := int64(os.Getpagesize())
	if start, end := offset/pageSize*pageSize, (offset+length+pageSize-1)/pageSize*pageSize; length > 0 {
		adviseKernel(file, start, end-start, unix.FADV_DONTNEED)
	}
}

// EvictPages removes the synced pages of file from the page cache.
func EvictPages(file io.ReaderAt) { adviseKernel(file, 0, 0, unix.FADV_DONTNEED) }

// adviseKernel does nothing for a file in memory. Advice affects only the speed, so its error is ignored.
func adviseKernel(file io.ReaderAt, offset, length int64, advice int) {
	if file, hasDescriptor := file.(interface{ Fd() uintptr }); hasDescriptor {
		_ = unix.Fadvise(int(file.Fd()), offset, length, advice)
	}
}
