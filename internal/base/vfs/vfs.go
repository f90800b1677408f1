// Package vfs is the part of the file system that tests replace, to inject faults
// and power losses.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// FS is a file system. Methods without a comment are those of package os.
type FS interface {
	// Create replaces any file at path by a new one, and opens it for reading and writing.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenReadWrite creates the file if it does not exist.
	OpenReadWrite(path string) (File, error)
	// OpenDir opens a directory for Sync.
	OpenDir(path string) (File, error)
	// List returns the names in a directory, in any order.
	List(path string) ([]string, error)
	// GetDiskUsage describes the volume that holds path.
	GetDiskUsage(path string) (DiskUsage, error)

	MkdirAll(path string, mode fs.FileMode) error
	Remove(path string) error
	RemoveAll(path string) error
	Rename(oldPath, newPath string) error
	Stat(path string) (fs.FileInfo, error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.WriteCloser
	// Sync is fsync, and SyncData is fdatasync.
	Sync() error
	SyncData() error
}

// DiskUsage describes a volume.
type DiskUsage struct {
	// AvailBytes can be used by an unprivileged process.
	AvailBytes uint64
}

// Default is the operating system's file system.
var Default FS = systemFS{}

type systemFS struct{}

type systemFile struct{ *os.File }

func (f systemFile) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return systemFile{file}, nil
}

func (systemFS) Create(path string) (File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (systemFS) List(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (systemFS) GetDiskUsage(path string) (DiskUsage, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(path, &stat)
	return DiskUsage{AvailBytes: stat.Bavail * uint64(stat.Frsize)}, err
}

func (systemFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }
func (systemFS) OpenReadWrite(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE)
}
func (systemFS) OpenDir(path string) (File, error)            { return openFile(path, os.O_RDONLY) }
func (systemFS) MkdirAll(path string, mode fs.FileMode) error { return os.MkdirAll(path, mode) }
func (systemFS) Remove(path string) error                     { return os.Remove(path) }
func (systemFS) RemoveAll(path string) error                  { return os.RemoveAll(path) }
func (systemFS) Rename(oldPath, newPath string) error         { return os.Rename(oldPath, newPath) }
func (systemFS) Stat(path string) (fs.FileInfo, error)        { return os.Stat(path) }
