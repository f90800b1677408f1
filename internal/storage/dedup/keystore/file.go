package keystore

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/vfs"
)

var (
	errUnreadableSector = errors.New("input/output error on reading")

	// These two are transient, and no fault of the store.
	errFileRemoved  = errors.New("the file was replaced or dropped")
	errNoDescriptor = errors.New("too many open files")
)

// storedFile is an immutable file of a store. It is open only during a read, or while the FileCache has it.
type storedFile struct {
	options *Options
	path    string
	// isRemoved is set after the file has left the store, and before it is deleted.
	isRemoved atomic.Bool
}

// ReadAt is for scans. It leaves nothing in the FileCache or the page cache, and detects a missing file.
func (f *storedFile) ReadAt(buffer []byte, offset int64) (length int, err error) {
	file, err := f.options.FS.Open(f.path)
	if err == nil {
		length, err = vfs.Uncached{File: file}.ReadAt(buffer, offset)
		_ = file.Close() // The file was only read.
	}
	switch {
	case err != nil && f.isRemoved.Load():
		err = errFileRemoved
	case descriptors.IsShortage(err):
		err = errNoDescriptor
	case errors.Is(err, syscall.EIO):
		// This is damage, which a rebuild repairs and a restart does not.
		err = errUnreadableSector
	}
	return length, err
}

// readFunc fills buffer, or fails.
type readFunc func(f *storedFile, buffer []byte, offset int64) error

func (f *storedFile) readFromDisk(buffer []byte, offset int64) error {
	if f.options.FileCache.readFile(f, buffer, offset, true) {
		return nil
	}
	return f.readUncached(buffer, offset)
}

// readWithoutCaching neither adds nor evicts pages.
func (f *storedFile) readWithoutCaching(buffer []byte, offset int64) error {
	if f.readFromPageCache(buffer, offset) == nil {
		return nil
	}
	return f.readUncached(buffer, offset)
}

func (f *storedFile) readUncached(buffer []byte, offset int64) error {
	if length, err := f.ReadAt(buffer, offset); length < len(buffer) {
		return fmt.Errorf("read %s at offset %d: %w", filepath.Base(f.path), offset, err)
	}
	return nil
}

// readFromPageCache leaves the diagnosis of any failure to readFromDisk.
func (f *storedFile) readFromPageCache(buffer []byte, offset int64) error {
	if !f.options.FileCache.readFile(f, buffer, offset, false) {
		return ErrNotCached
	}
	return nil
}

// closeFiles must precede the deletion of files, whose remaining readers then get errFileRemoved.
func closeFiles(files ...*storedFile) {
	for _, f := range files {
		f.isRemoved.Store(true)
		f.options.FileCache.closeFile(f)
	}
}

func deleteFiles(files ...*storedFile) (err error) {
	closeFiles(files...)
	for _, f := range files {
		err = errors.Join(err, f.options.FS.Remove(f.path))
	}
	return err
}

func isTransient(err error) bool {
	return errors.Is(err, errFileRemoved) || errors.Is(err, errNoDescriptor) || errors.Is(err, ErrNotCached)
}
