// Package wal stores checksummed records in numbered files. A record may refer to
// payloads in older files by position. A node has one Journal for the requests of
// all shards, and a Log of snapshots for each shard.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
)

const (
	fileSuffix    = ".wal"
	temporaryName = "next.tmp"
)

// ErrCorrupt reports damaged or missing content, as opposed to an I/O error.
var ErrCorrupt = errors.New("WAL is corrupt")

// FileNumber increases by one with each file.
type FileNumber uint64

// Position locates a byte in the log.
type Position struct {
	File   FileNumber
	Offset int64
}

// Advance returns the position length bytes later.
func (p Position) Advance(length int) Position { return Position{p.File, p.Offset + int64(length)} }

// Compare orders two positions in one log.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.File, other.File), cmp.Compare(p.Offset, other.Offset))
}

// Log is the WAL in one directory. ReadAt may run concurrently with any method;
// the caller serializes the others. After a write error the Log must not be
// written again, because the page cache may then differ from the disk.
type Log struct {
	fs        vfs.FS
	directory string
	// end is the position after the last record. writer is nil until StartFile.
	end    Position
	writer vfs.File

	readersMutex sync.RWMutex
	readers      map[FileNumber]openFile
}

type openFile struct {
	vfs.File
	info fs.FileInfo
}

// Open opens the log in directory, which it creates if necessary.
func Open(fs vfs.FS, directory string) (*Log, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	parent := filepath.Dir(directory)
	if err := errors.Join(durable.SyncDirectory(fs, parent), durable.SyncDirectory(fs, filepath.Dir(parent))); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	log := &Log{fs: fs, directory: directory, readers: map[FileNumber]openFile{}}
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, fileSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
			if err := log.openReader(FileNumber(number)); err != nil {
				return nil, errors.Join(err, log.Close())
			}
			log.end.File = max(log.end.File, FileNumber(number))
		}
	}
	return log, nil
}

func (l *Log) formatPath(number FileNumber) string {
	return filepath.Join(l.directory, fmt.Sprintf("%012d%s", number, fileSuffix))
}

func (l *Log) openReader(number FileNumber) error {
	file, err := l.fs.Open(l.formatPath(number))
	if err != nil {
		return err
	}
	info, err := l.fs.Stat(l.formatPath(number))
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.readersMutex.Lock()
	defer l.readersMutex.Unlock()
	l.readers[number] = openFile{file, info}
	return nil
}

// Replay visits the records of the newest file, whose bytes are valid only during the
// call. damage wraps ErrCorrupt if records were skipped that may have been durable.
// The last record may be readable without being durable.
func (l *Log) Replay(visit func(Record) error) (damage, err error) {
	if len(l.readers) == 0 {
		return nil, nil
	}
	return l.replayFile(l.end.File, visit)
}

func (l *Log) replayFile(number FileNumber, visit func(Record) error) (damage, err error) {
	file := l.readers[number].File
	if file == nil {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.formatPath(number)), nil
	}
	info, err := l.fs.Stat(l.formatPath(number))
	if err != nil {
		return nil, err
	}
	if damage, err = scanFile(number, io.NewSectionReader(file, 0, info.Size()), visit); damage != nil {
		damage = fmt.Errorf("%s: %w", l.formatPath(number), damage)
	}
	return damage, err
}

// End returns the position after the last record written.
func (l *Log) End() Position { return l.end }

// StartFile atomically and durably adds a file that begins with snapshot, and
// returns the position of its payload. It must precede the first Append.
func (l *Log) StartFile(snapshot Record) (Position, error) {
	temporaryPath := filepath.Join(l.directory, temporaryName)
	file, err := l.fs.Create(temporaryPath)
	if err != nil {
		return Position{}, err
	}
	err = l.closeWriter()
	l.writer, l.end = file, Position{File: l.end.File + 1}
	if err != nil {
		return Position{}, err
	}
	position, err := l.writeRecord(encodeFileHeader(), snapshot)
	if err != nil {
		return Position{}, err
	}
	if err := l.fs.Rename(temporaryPath, l.formatPath(l.end.File)); err != nil {
		return Position{}, err
	}
	return position, errors.Join(durable.SyncDirectory(l.fs, l.directory), l.openReader(l.end.File))
}

// Append durably adds record, and returns the position of its payload.
func (l *Log) Append(record Record) (Position, error) { return l.writeRecord(nil, record) }

func (l *Log) writeRecord(prefix []byte, record Record) (Position, error) {
	err := l.writeBytes(appendRecord(prefix, record))
	return l.end.Advance(-len(record.Payload)), err
}

func (l *Log) writeBytes(content []byte) error {
	if _, err := l.writer.Write(content); err != nil {
		return err
	}
	l.end = l.end.Advance(len(content))
	return l.writer.SyncData()
}

// ReadAt fills buffer from position. The caller verifies the content.
func (l *Log) ReadAt(buffer []byte, position Position) error {
	l.readersMutex.RLock()
	file := l.readers[position.File].File
	l.readersMutex.RUnlock()
	if file == nil {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.formatPath(position.File))
	}
	count, err := file.ReadAt(buffer, position.Offset)
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s is truncated", ErrCorrupt, l.formatPath(position.File))
	}
	return err
}

// RemoveFiles deletes every file for which isReferenced is false, which takes
// milliseconds for each. It may run concurrently with a write.
func (l *Log) RemoveFiles(isReferenced func(FileNumber) bool) (err error) {
	removed := map[FileNumber]vfs.File{}
	l.readersMutex.Lock()
	for number, file := range l.readers {
		if !isReferenced(number) {
			removed[number] = file
			delete(l.readers, number)
		}
	}
	l.readersMutex.Unlock()
	for number, file := range removed {
		err = errors.Join(err, file.Close(), l.fs.Remove(l.formatPath(number)))
	}
	return err
}

// Close releases the file descriptors.
func (l *Log) Close() error {
	l.readersMutex.Lock()
	defer l.readersMutex.Unlock()
	err := l.closeWriter()
	for _, file := range l.readers {
		err = errors.Join(err, file.Close())
	}
	clear(l.readers)
	return err
}

func (l *Log) closeWriter() (err error) {
	if l.writer != nil {
		err, l.writer = l.writer.Close(), nil
	}
	return err
}
