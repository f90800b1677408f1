package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Inspect calls use with the held copy of segment id, whose length it has
// checked. If the copy is missing or unreadable, or use returns
// segment.ErrCorrupt, the copy is quarantined and the segment becomes lost.
func (d *Disk) Inspect(id segment.ID, use func(*segment.Reader) error) error {
	return d.inspectFile(id, func(_ *os.File, reader *segment.Reader, _ verificationRecord) error { return use(reader) })
}

func (d *Disk) inspectFile(id segment.ID, use func(*os.File, *segment.Reader, verificationRecord) error) error {
	if !d.Holds(id) {
		return fmt.Errorf("%w: %s", ErrNotHeld, id)
	}
	file, err := os.Open(d.getPath(id, intactSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		d.quarantineCopy(id, nil, err)
		return fmt.Errorf("%w: %s", ErrNotHeld, id)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var record verificationRecord
	reader, err := openComplete(file, info, id)
	if err == nil {
		d.recordOpenedForm(id, info, reader)
		record, err = computeVerificationRecord(file, reader)
	}
	if err == nil {
		err = use(file, reader, record)
	}
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		d.quarantineCopy(id, info, err)
		if reader != nil && !errors.Is(err, segment.ErrWrongRoot) {
			d.renewVerification(id, file, record, reader)
		}
	}
	return err
}

// Read is like Inspect, but checks the root, and falls back to a copy that was quarantined. The
// reader still returns only blocks that match their checksums, so a segment
// stays readable while each block is intact in some copy.
func (d *Disk) Read(ctx context.Context, id segment.ID, use func(*segment.Reader) error) error {
	useVerified := func(_ *os.File, reader *segment.Reader, record verificationRecord) error {
		if err := d.checkRoot(ctx, id, reader, record); err != nil {
			return err
		}
		return use(reader)
	}
	inspectErr := d.inspectFile(id, useVerified)
	if inspectErr == nil {
		return nil
	}
	file, err := os.Open(d.getPath(id, damagedSuffix))
	if err != nil {
		return inspectErr
	}
	defer file.Close()
	var record verificationRecord
	reader, err := segment.NewReader(file, id)
	if err == nil {
		record, err = computeVerificationRecord(file, reader)
	}
	if err == nil {
		err = useVerified(file, reader, record)
	}
	if err != nil && errors.Is(inspectErr, segment.ErrArchived) {
		return inspectErr
	}
	return err
}

// ReadKeys returns the keys within keyRange from reader, which Read has supplied. Unlike tiles, keys are
// also read during an import.
func (d *Disk) ReadKeys(ctx context.Context, id segment.ID, reader *segment.Reader, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	if err := d.options.CheckImportedRoot(ctx, id, reader.Root()); err != nil {
		return nil, err
	}
	return reader.ReadKeys(keyRange)
}

// openComplete returns a reader of file if it has the length that its header states.
func openComplete(file *os.File, info fs.FileInfo, id segment.ID) (*segment.Reader, error) {
	reader, err := segment.NewReader(file, id)
	if err == nil && reader.Size() != info.Size() {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", segment.ErrCorrupt, id, info.Size(), reader.Size())
	}
	return reader, err
}

// quarantineCopy marks segment id as lost, unless the damaged file (nil if missing)
// has been removed or replaced since it was opened.
func (d *Disk) quarantineCopy(id segment.ID, damaged fs.FileInfo, cause error) {
	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	path := d.getPath(id, intactSuffix)
	current, err := os.Stat(path)
	if d.options.IsReadOnly || !d.Holds(id) || err == nil && !os.SameFile(current, damaged) {
		return
	}
	d.options.Logger.Warn("segment copy is damaged or missing and will be replaced", "path", path, "error", cause)
	d.updateInventory(id.Log, func(inventory catalog.Inventory) {
		inventory.Held.Remove(uint32(id.Index))
		inventory.Lost.Add(uint32(id.Index))
		d.damageCount++
	})
	suffix := damagedSuffix
	if errors.Is(cause, segment.ErrWrongRoot) {
		suffix = foreignSuffix
	}
	if err == nil {
		_ = d.checkFault(os.Rename(path, d.getPath(id, suffix)))
	}
}
