package vfs

import (
	"fmt"
	"io/fs"
	"syscall"
)

// StatSameFile is like Stat, but fails if path no longer names the file of opened, which must still be open.
func StatSameFile(fileSystem FS, path string, opened fs.FileInfo) (fs.FileInfo, error) {
	current, err := fileSystem.Stat(path)
	if err == nil && getInode(opened) != getInode(current) {
		return nil, fmt.Errorf("%s was replaced while it was open", path)
	}
	return current, err
}

type inode struct{ device, number uint64 }

// getInode returns zero for a file in memory. Unlike os.SameFile, it accepts an FS that wraps the result of os.Stat.
func getInode(info fs.FileInfo) inode {
	if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return inode{stat.Dev, stat.Ino}
	}
	return inode{}
}
