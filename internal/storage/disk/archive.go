package disk

import (
	"io"
	"io/fs"
	"os"

	"github.com/RoaringBitmap/roaring/v2"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// Archive deletes the node's data tiles of segment id, if their entries give root and confirm accepts
// them. One rename replaces the copy by its archived form, so a crash leaves one or the other.
func (d *Disk) Archive(id segment.ID, root ct.Hash, confirm ArchiveChecks) error {
	write := func(file io.WriterAt) error {
		return d.Inspect(id, func(complete *segment.Reader) error {
			if err := complete.VerifyRoot(root); err != nil {
				return err
			}
			if err := complete.WriteArchived(file, confirm.CheckTile); err != nil {
				return err
			}
			return complete.VerifyEntries(confirm.VisitPage)
		})
	}
	// The result frees space, so it may use the reserve.
	return d.installCopy(id, UseReserve, write, func(archived *segment.Reader) error {
		if err := archived.VerifyEntries(nil); err != nil {
			return err
		}
		return confirm.CheckLast()
	})
}

// ArchiveChecks are called in the order of the fields. Any error keeps the complete copy.
type ArchiveChecks struct {
	// CheckTile confirms that the bucket has a data tile.
	CheckTile func(ct.Tile, segment.TileDigest) error
	// VisitPage is the argument of segment.Reader.VerifyEntries.
	VisitPage func([]byte) error
	// CheckLast runs just before the replacement.
	CheckLast func() error
}

// ListArchived returns the held segments whose copies are archived, among those that this process has opened.
func (d *Disk) ListArchived(logID ct.LogID) *roaring.Bitmap {
	held := d.GetInventory(logID).Held
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return roaring.And(d.archived[logID], held)
}

// recordOpenedForm records the form of an opened copy, unless that file has been replaced.
func (d *Disk) recordOpenedForm(id segment.ID, opened fs.FileInfo, reader *segment.Reader) {
	d.mutex.Lock()
	isRecorded := d.archived[id.Log].Contains(uint32(id.Index)) == reader.IsArchived()
	d.mutex.Unlock()
	if isRecorded {
		return
	}
	d.nameMutex.Lock()
	defer d.nameMutex.Unlock()
	if current, err := os.Stat(d.getPath(id, intactSuffix)); err != nil || os.SameFile(current, opened) {
		d.recordForm(id, reader)
	}
}

// recordForm needs nameMutex.
func (d *Disk) recordForm(id segment.ID, reader *segment.Reader) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if reader.IsArchived() {
		d.archived[id.Log].Add(uint32(id.Index))
	} else {
		d.archived[id.Log].Remove(uint32(id.Index))
	}
}
