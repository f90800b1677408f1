package disk

import (
	"io"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/storage/segment"
)

// maxTransientDirtyBytes exceeds an ordinary segment, whose transient copy therefore never reaches the disk.
const maxTransientDirtyBytes = 96 << 20

// BuildTransient builds a copy of segment id that other nodes can fetch until use returns. It is not durable, and
// is never held. The caller builds one such copy of a segment at a time.
func (d *Disk) BuildTransient(id segment.ID, source Source, use func(fileSize int64) error) error {
	if err := d.checkSpace(KeepReserve); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Join(d.options.Directory, temporaryDirectory), "")
	if err != nil {
		return d.checkFault(err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := source.writeSegment(&writebackWriter{disk: d, file: file, dirtyBytes: -maxTransientDirtyBytes}, id); err != nil {
		return err
	}
	reader, err := segment.NewReader(file, id)
	if err != nil {
		return err
	}
	if err := reader.VerifyRoot(source.Root); err != nil {
		return err
	}
	d.transientCopies.Store(id, reader)
	defer d.transientCopies.Delete(id)
	return use(reader.Size())
}

// WriteFile writes the held copy of segment id, or else its transient copy, to output.
func (d *Disk) WriteFile(id segment.ID, output io.Writer) error {
	write := func(reader *segment.Reader) error {
		_, err := reader.WriteTo(output)
		return err
	}
	if reader, found := d.transientCopies.Load(id); found && !d.Holds(id) {
		return write(reader.(*segment.Reader))
	}
	return d.Inspect(id, write)
}
