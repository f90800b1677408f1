package wal

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"navarretrust.example/tilelog/internal/base/vfs"
)

// CheckFiles returns an error if a restart would miss one of the files, or a record from file first to end.
// Those records must be durable. It may run concurrently with a write, but not with RemoveFiles.
func (l *Log) CheckFiles(first FileNumber, end Position) error {
	l.readersMutex.RLock()
	readers := maps.Clone(l.readers)
	l.readersMutex.RUnlock()
	for _, number := range slices.Sorted(maps.Keys(readers)) {
		info, err := vfs.StatSameFile(l.fs, l.formatPath(number), readers[number].info)
		if err == nil && number == end.File {
			err = l.checkRecords(end)
		} else if err == nil && first <= number && number < end.File {
			err = l.checkRecords(Position{number, info.Size()})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkRecords opens end.File again, because its path may no longer name the open file.
func (l *Log) checkRecords(end Position) error {
	path := l.formatPath(end.File)
	file, err := l.fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var validEnd Position
	// Any damage ends the scan before end.
	_, err = scanFile(end.File, io.NewSectionReader(file, 0, end.Offset), func(record Record) error {
		validEnd = record.Position.Advance(len(record.Payload))
		return nil
	})
	if err == nil && validEnd != end {
		err = fmt.Errorf("%w: %s has no valid record at offset %d", ErrCorrupt, path, validEnd.Offset)
	}
	return err
}
