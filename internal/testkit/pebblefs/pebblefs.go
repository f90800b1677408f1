// Package pebblefs lets tests use Pebble's in-memory and fault-injecting file systems.
package pebblefs

import (
	"io/fs"

	pebble "github.com/cockroachdb/pebble/v2/vfs"

	"navarretrust.example/tilelog/internal/base/vfs"
)

// Adapt returns system as a vfs.FS.
func Adapt(system pebble.FS) vfs.FS { return adapter{system} }

type adapter struct{ pebble.FS }

func (a adapter) Create(path string) (vfs.File, error) {
	return a.FS.Create(path, pebble.WriteCategoryUnspecified)
}

func (a adapter) OpenReadWrite(path string) (vfs.File, error) {
	return a.FS.OpenReadWrite(path, pebble.WriteCategoryUnspecified)
}

func (a adapter) Open(path string) (vfs.File, error)    { return a.FS.Open(path) }
func (a adapter) OpenDir(path string) (vfs.File, error) { return a.FS.OpenDir(path) }
func (a adapter) Stat(path string) (fs.FileInfo, error) { return a.FS.Stat(path) }

func (a adapter) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := a.FS.GetDiskUsage(path)
	return vfs.DiskUsage{AvailBytes: usage.AvailBytes}, err
}
