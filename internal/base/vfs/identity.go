package vfs

import (
	"fmt"
	"io/fs"
	"os"
)

// StatSameFile is like Stat, but fails if path no longer names the file of opened, which must still be open.
func StatSameFile(fileSystem FS, path string, opened fs.FileInfo) (fs.FileInfo, error) {
	current, err := fileSystem.Stat(path)
	// A file in memory has no inode.
	if err == nil && opened.Sys() != nil && !os.SameFile(opened, current) {
		return nil, fmt.Errorf("%s was replaced while it was open", path)
	}
	return current, err
}
