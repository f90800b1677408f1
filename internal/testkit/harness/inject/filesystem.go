package inject

import (
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FS returns the operating system's file system with the injector's faults on
// reads and writes. InterceptSyncs covers fsync.
func (injector *Injector) FS() vfs.FS {
	return errorfs.Wrap(tornWriteFS{vfs.Default, injector}, errorfs.InjectorFunc(injector.injectError))
}

func (injector *Injector) injectError(operation errorfs.Op) error {
	kind := operation.Kind
	isRead := kind == errorfs.OpFileRead || kind == errorfs.OpFileReadAt
	isWrite := kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt || kind == errorfs.OpCreate || kind == errorfs.OpFilePreallocate
	faults := injector.faults.Load()
	switch fault := faults.Disk; {
	case isRead && slices.Contains(faults.UnreadablePaths, operation.Path):
		return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
	case fault == NoSpace && isWrite:
		return &fs.PathError{Op: "injected", Path: operation.Path, Err: syscall.ENOSPC}
	case fault == IOError && (isRead || isWrite):
		return &fs.PathError{Op: "injected", Path: operation.Path, Err: syscall.EIO}
	case isWrite:
		injector.waitWhileStalled()
	}
	return nil
}

func (injector *Injector) waitWhileStalled() {
	for injector.faults.Load().Disk == Stall {
		time.Sleep(pollInterval)
	}
}

// tornWriteFS implements TornWrite; errorfs can only fail whole operations.
type tornWriteFS struct {
	vfs.FS
	injector *Injector
}

func (system tornWriteFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return system.wrapFile(system.FS.Create(name, category))
}

func (system tornWriteFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return system.wrapFile(system.FS.OpenReadWrite(name, category, options...))
}

func (system tornWriteFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return system.wrapFile(system.FS.ReuseForWrite(oldName, newName, category))
}

func (system tornWriteFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return tornWriteFile{file, system.injector}, nil
}

type tornWriteFile struct {
	vfs.File
	injector *Injector
}

func (file tornWriteFile) Write(data []byte) (int, error) {
	return file.writeWithFault(data, file.File.Write)
}

func (file tornWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	return file.writeWithFault(data, func(data []byte) (int, error) { return file.File.WriteAt(data, offset) })
}

func (file tornWriteFile) writeWithFault(data []byte, write func([]byte) (int, error)) (int, error) {
	if file.injector.faults.Load().Disk != TornWrite {
		return write(data)
	}
	length, _ := write(data[:len(data)/2])
	return length, syscall.EIO
}
