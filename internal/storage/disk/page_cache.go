package disk

import (
	"cmp"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	maxOpenCopies = 256
	// openDuration bounds how long a deleted file keeps its disk space.
	openDuration = 5 * time.Second
)

// copyKey includes Disk.damageCount, so that a file that was quarantined is not read
// through an earlier descriptor once its replacement is held.
type copyKey struct {
	id          segment.ID
	damageCount uint64
}

// ReadCachedTile reads a tile of segment id and verifies its checksum,
// without ever waiting for the disk. It returns zero if the tile is not in the page
// cache, the file is not open yet, or anything fails; Read handles those cases.
func (d *Disk) ReadCachedTile(id segment.ID, tile ct.Tile) segment.Extent {
	if opened := d.findOpenCopy(id); opened != nil {
		if extent, err := opened.ReadExtent(tile); err == nil {
			return extent
		}
	}
	return segment.Extent{}
}

func (d *Disk) findOpenCopy(id segment.ID) *segment.Reader {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if inventory, found := d.inventories[id.Log]; !found || !inventory.Held.Contains(uint32(id.Index)) {
		return nil
	}
	key := copyKey{id, d.damageCount}
	opened, found := d.openCopies[key]
	if !found && len(d.openCopies) < maxOpenCopies {
		d.openCopies[key] = nil
		go d.keepCopyOpen(key)
	}
	return opened
}

func (d *Disk) keepCopyOpen(key copyKey) {
	defer func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.openCopies, key)
	}()
	file, err := os.Open(d.getPath(key.id, intactSuffix))
	if err != nil {
		return
	}
	defer file.Close()
	descriptor, err := file.SyscallConn()
	if err != nil {
		return
	}
	reader, err := segment.NewReader(pageCacheReader{descriptor}, key.id)
	if err != nil {
		return
	}
	if record, err := computeVerificationRecord(file, reader); err != nil || !d.isVerified(key.id, record) {
		return
	}
	d.mutex.Lock()
	d.openCopies[key] = reader
	d.mutex.Unlock()
	time.Sleep(openDuration)
}

// pageCacheReader is an io.ReaderAt that fails where a read would block.
type pageCacheReader struct{ file syscall.RawConn }

func (r pageCacheReader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	controlErr := r.file.Control(func(descriptor uintptr) {
		length, err = unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	})
	if length < len(buffer) {
		return 0, cmp.Or(controlErr, err, io.ErrUnexpectedEOF)
	}
	return length, nil
}
