package testutil

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// MakeDiskDirectory returns a temporary directory. It skips the test if the page cache is the directory's only storage.
func MakeDiskDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	var volume unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &volume))
	if volume.Type == unix.TMPFS_MAGIC {
		t.Skipf("%s is on tmpfs", directory)
	}
	return directory
}

// CountCachedBytes returns the size of the pages of a file that are in the page cache.
func CountCachedBytes(t testing.TB, path string) (byteCount int64) {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	pages := make([]byte, (len(mapping)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	require.Zero(t, errno)
	require.NoError(t, unix.Munmap(mapping))
	for _, page := range pages {
		byteCount += int64(page&1) * int64(os.Getpagesize())
	}
	return byteCount
}
