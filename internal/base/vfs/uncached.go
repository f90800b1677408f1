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
	// The kernel keeps a page that is only partly within the range.
	pageSize := int64(os.Getpagesize())
	start, end := offset/pageSize*pageSize, (offset+int64(len(buffer))+pageSize-1)/pageSize*pageSize
	adviseKernel(u.File, start, end-start, unix.FADV_DONTNEED)
	return length, err
}

// EvictPages removes the synced pages of file from the page cache.
func EvictPages(file io.ReaderAt) { adviseKernel(file, 0, 0, unix.FADV_DONTNEED) }

// adviseKernel does nothing for a file in memory. Advice affects only the speed, so its error is ignored.
func adviseKernel(file io.ReaderAt, offset, length int64, advice int) {
	if file, hasDescriptor := file.(interface{ Fd() uintptr }); hasDescriptor {
		_ = unix.Fadvise(int(file.Fd()), offset, length, advice)
	}
}
