package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// writebackIntervalBytes bounds the dirty pages of a file that is being written, so
// that its fsync cannot queue a whole segment ahead of the WAL's writes.
const writebackIntervalBytes = 1 << 20

// ReservePolicy says whether a new copy may take space from the reserve.
type ReservePolicy int

const (
	// KeepReserve refuses a copy while free space is below the reserve.
	KeepReserve ReservePolicy = iota
	// UseReserve is for the only copy of a segment, without which no other host can fetch one.
	UseReserve
)

// minReserveBytes is what UseReserve leaves free. It exceeds the 160 MiB that a node needs to start.
const minReserveBytes = 256 << 20

// Install stores a copy of segment id, replacing any previous one unless its
// version is newer. write fills a temporary file, and verify accepts or
// rejects it. The copy is held only once it is durable; after an error or a
// crash, no part of it is visible.
func (d *Disk) Install(id segment.ID, write func(io.WriterAt) error, verify func(*segment.Reader) error) error {
	return d.installCopy(id, KeepReserve, write, verify)
}

func (d *Disk) installCopy(id segment.ID, policy ReservePolicy, write func(io.WriterAt) error, verify func(*segment.Reader) error) error {
	if err := d.CheckLog(id.Log); err != nil {
		return err
	}
	if err := d.Inspect(id, func(*segment.Reader) error { return nil }); errors.Is(err, segment.ErrVersion) {
		return err
	}
	if err := d.checkSpace(policy); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Join(d.options.Directory, temporaryDirectory), "")
	if err != nil {
		return d.checkFault(err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(&writebackWriter{disk: d, file: file, policy: policy}); err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Sync()); err != nil {
		return d.checkFault(err)
	}
	reader, err := openComplete(file, info, id)
	if err != nil {
		return err
	}
	if err := verify(reader); err != nil {
		return err
	}

	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	if err := os.Rename(file.Name(), d.getPath(id, intactSuffix)); err != nil {
		return d.checkFault(err)
	}
	d.recordForm(id, reader)
	if err := durable.SyncDirectory(vfs.Default, d.getLogPath(id.Log)); err != nil {
		return d.checkFault(err)
	}
	// The rename has set the change time.
	record, err := computeVerificationRecord(file, reader)
	if err != nil {
		return d.checkFault(err)
	}
	d.storeVerification(id, record)
	// A lost segment stays lost until ClearLoss, because one copy is not f+1.
	d.updateInventory(id.Log, func(inventory catalog.Inventory) { inventory.Held.Add(uint32(id.Index)) })
	return nil
}

// Source has the entries of a new copy.
type Source struct {
	// Root is what the entries must give.
	Root ct.Hash
	// ReadEntries is the argument of segment.Build.
	ReadEntries func(ct.Tile) ([]byte, error)
	// Confirm, unless nil, runs after the last read, and can reject the copy.
	Confirm func() error
}

func (s Source) writeSegment(file io.WriterAt, id segment.ID) error {
	_, err := segment.Build(file, id, s.ReadEntries)
	if err == nil && s.Confirm != nil {
		return s.Confirm()
	}
	return err
}

// Build installs segment id from source.
func (d *Disk) Build(id segment.ID, policy ReservePolicy, source Source) error {
	write := func(file io.WriterAt) error { return source.writeSegment(file, id) }
	return d.installCopy(id, policy, write, func(reader *segment.Reader) error { return reader.VerifyRoot(source.Root) })
}

// checkSpace returns ErrFull if free space is below the reserve, which is left
// to the WAL, the deduplication index and the lock.
func (d *Disk) checkSpace(policy ReservePolicy) error {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(d.options.Directory, &stat); err != nil {
		return d.checkFault(&fs.PathError{Op: "statfs", Path: d.options.Directory, Err: err})
	}
	freeBytes, totalBytes := stat.Bavail*uint64(stat.Bsize), stat.Blocks*uint64(stat.Bsize)
	reserveBytes := d.options.ReserveBytes
	if reserveBytes == 0 {
		reserveBytes = min(max(2<<30, totalBytes/100), totalBytes/10)
	}
	if policy == UseReserve {
		reserveBytes = min(reserveBytes, minReserveBytes)
	}
	if freeBytes < reserveBytes {
		return fmt.Errorf("%w: %s has %d bytes free, reserve is %d", ErrFull, d.options.Directory, freeBytes, reserveBytes)
	}
	return nil
}

// checkFault reports the error of a file system change to Options.Fail, unless
// it is nil or a shortage of file descriptors, and returns it.
func (d *Disk) checkFault(err error) error {
	if err != nil && !descriptors.IsShortage(err) {
		d.options.Fail(fmt.Errorf("segment storage: %w", err))
	}
	return err
}

// writebackWriter starts the writeback of its file after every writebackIntervalBytes, once the previous
// one has ended. Unlike an fsync, that neither commits the file system's journal nor flushes the disk's cache.
type writebackWriter struct {
	disk   *Disk
	file   *os.File
	policy ReservePolicy
	// dirtyBytes may start below zero, which postpones the first writeback.
	dirtyBytes int
}

func (w *writebackWriter) WriteAt(content []byte, offset int64) (int, error) {
	length, err := w.file.WriteAt(content, offset)
	if w.dirtyBytes += length; err != nil || w.dirtyBytes < writebackIntervalBytes {
		return length, w.disk.checkFault(err)
	}
	w.dirtyBytes = 0
	if err := unix.SyncFileRange(int(w.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE); err != nil {
		return length, w.disk.checkFault(&fs.PathError{Op: "sync_file_range", Path: w.file.Name(), Err: err})
	}
	return length, w.disk.checkSpace(w.policy)
}
