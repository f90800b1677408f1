package keystore

import (
	"os"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

// resolveCached is RESOLVE_CACHED of openat2(2): fail if resolving the path needs I/O.
const resolveCached = 0x20

// FileCache keeps the files that lookups read most recently open. The stores of a node share
// one, so that descriptors grow with neither the tree size nor the number of shards: see
// journal/index-resources.md.
type FileCache struct {
	// An evicted os.File keeps its descriptor until its pending reads return.
	files *lru.Cache[*storedFile, *os.File]
}

// NewFileCache returns a cache of at most fileCount files, and at least 1.
func NewFileCache(fileCount int) *FileCache {
	// NewWithEvict fails only for a size below 1, and the files are only read.
	files, _ := lru.NewWithEvict(max(fileCount, 1), func(_ *storedFile, file *os.File) { _ = file.Close() })
	return &FileCache{files: files}
}

// readFile reports whether it has filled buffer. It waits for the disk only if canBlock.
func (c *FileCache) readFile(f *storedFile, buffer []byte, offset int64, canBlock bool) (isFilled bool) {
	if c == nil {
		return false
	}
	file, found := c.files.Get(f)
	if !found {
		descriptor, err := openDescriptor(f.path, canBlock)
		if err != nil {
			return false
		}
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // This only disables readahead.
		file = os.NewFile(uintptr(descriptor), f.path)
		defer c.addFile(f, file)
	}
	flags := unix.RWF_NOWAIT
	if canBlock {
		flags = 0
	}
	connection, err := file.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) {
			length, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, flags)
			isFilled = err == nil && length == len(buffer)
		})
	}
	return err == nil && isFilled
}

func openDescriptor(path string, canBlock bool) (int, error) {
	const flags = unix.O_RDONLY | unix.O_CLOEXEC
	if canBlock {
		return unix.Open(path, flags, 0)
	}
	return unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: flags, Resolve: resolveCached})
}

func (c *FileCache) addFile(f *storedFile, file *os.File) {
	if isDuplicate, _ := c.files.ContainsOrAdd(f, file); isDuplicate {
		_ = file.Close()
	} else if f.isRemoved.Load() {
		c.files.Remove(f)
	}
}

// closeFile must follow the setting of f.isRemoved, which keeps f out of the cache.
func (c *FileCache) closeFile(f *storedFile) {
	if c != nil {
		c.files.Remove(f)
	}
}
