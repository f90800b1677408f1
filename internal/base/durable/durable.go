// Package durable makes changes to files and directories survive a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/vfs"
)

// WriteFile atomically replaces path, creating its directory if necessary. A new
// file has mode 0644, and an existing one keeps its mode.
func WriteFile(path string, content []byte) error { return replaceFile(path, content, 0o644) }

// WritePrivateFile is like WriteFile, but the file always has mode 0600.
func WritePrivateFile(path string, content []byte) error {
	if err := os.Chmod(path, 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return replaceFile(path, content, 0o600)
}

func replaceFile(path string, content []byte, initialMode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := CreateDirectory(directory); err != nil {
		return err
	}
	// renameio fsyncs the file, but not the rename.
	if err := renameio.WriteFile(path, content, initialMode, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncDirectory(vfs.Default, directory)
}

// CreateDirectory creates path and its missing ancestors with mode 0755.
func CreateDirectory(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, 0o755) // It fails unless path is a directory.
	}
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o755); err != nil { // Unlike Mkdir, it tolerates a concurrent creation.
		return err
	}
	return SyncDirectory(vfs.Default, parent)
}

// SyncDirectory makes the creations, renames and deletions in a directory durable.
func SyncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncFileSystem makes everything durable that any process has written to the file system of path.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}
