// Package marker detects a data directory that was restored from a file copy.
//
// The marker is a file that records its own inode number and birth time, which no
// copy preserves. It is replaced by a new file every second and at shutdown, so
// that old content written over the current file in place is detected too. It also records
// where each write-ahead log ended, which detects a restore that has skipped the marker.
package marker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// FileName is the marker's name in the data directory.
	FileName        = "marker"
	temporaryName   = FileName + ".tmp"
	handlePrefix    = "handle "
	refreshInterval = time.Second
)

// ErrReplaced reports that something else has removed or rewritten the marker, as a restore does.
var ErrReplaced = errors.New("the data directory was replaced while the node was running")

// ErrUnreadable reports that the marker exists, but that a read of its content has failed.
var ErrUnreadable = errors.New("the copy marker is unreadable")

// statFile is unix.Statx, except in tests of other file systems.
var statFile = unix.Statx

// syncFileSystem is durable.SyncFileSystem, except in tests.
var syncFileSystem = durable.SyncFileSystem

// Marker is the marker of a directory that this process uses. It is safe for concurrent use.
type Marker struct {
	// WasCopied says that the directory was a copy at the time of Open.
	WasCopied                   bool
	directory, contentDirectory string

	mutex sync.Mutex
	// expected is what Open has read or Refresh has written.
	expected fileState
	// ends is what Refresh has recorded. It is nil while the logs are being opened.
	ends logEnds
}

// fileState is zero for a missing marker.
type fileState struct{ content, identity string }

// isOriginal also accepts a marker from before the identity included a file handle.
func (s fileState) isOriginal() bool {
	withoutHandle, _, _ := strings.Cut(s.identity, handlePrefix)
	recorded, _ := parseContent(s.content)
	return s.identity != "" && (recorded == s.identity || recorded == withoutHandle)
}

// Open reads the marker of directory. contentName is the subdirectory with the write-ahead logs, which the caller
// creates only after PrepareLogs: if it exists without a marker, the copy missed the marker.
// The caller must store a true WasCopied durably before it calls Refresh or Run.
// Open makes a copy durable, because copying programs do not, and the node will take its files for stored.
func Open(directory, contentName string) (*Marker, error) {
	m, err := readMarker(directory, contentName)
	if err == nil && m.WasCopied {
		err = syncFileSystem(directory)
	}
	return m, err
}

func readMarker(directory, contentName string) (*Marker, error) {
	state, err := readState(directory)
	if err != nil {
		return nil, err
	}
	m := &Marker{directory: directory, contentDirectory: filepath.Join(directory, contentName), expected: state}
	ends, err := readLogEnds(m.contentDirectory)
	if err != nil {
		return nil, err
	}
	if ends == nil {
		m.WasCopied = state != (fileState{}) && !state.isOriginal()
		return m, nil
	}
	_, recorded := parseContent(state.content)
	isBehind := ends.isBehind(recorded)
	if recorded == nil {
		isBehind, err = isCounterBehind(directory, m.contentDirectory)
	}
	m.WasCopied = !state.isOriginal() || isBehind
	return m, err
}

// Refresh marks directory as an original, whatever its marker says.
func Refresh(directory string) error {
	state, err := readState(directory)
	if err != nil {
		return err
	}
	return (&Marker{directory: directory, expected: state}).replaceFile(logEnds{})
}

// PrepareLogs precedes the opening of the logs, which may replace a damaged one by a shorter one. It refreshes
// the marker of an original. Refresh must follow the opening, before the node acknowledges any write.
func (m *Marker) PrepareLogs() error {
	if m.WasCopied {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err := m.recordEnds()
	return err
}

// Verify returns ErrReplaced unless the marker is the one that m has last read or written, or is only damaged, and no log is behind it.
func (m *Marker) Verify() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err := m.readCurrentEnds()
	return errors.Join(m.compareState(readState(m.directory)), err)
}

func (m *Marker) readCurrentEnds() (logEnds, error) {
	// A listing is not atomic, so it can miss both a new file and its deleted predecessor.
	for range 2 {
		if ends, err := readLogEnds(m.contentDirectory); err != nil || !ends.isBehind(m.ends) {
			return ends, err
		}
	}
	return nil, ErrReplaced
}

func (m *Marker) compareState(actual fileState, readErr error) error {
	switch recorded, _ := parseContent(actual.content); {
	case readErr != nil || actual == m.expected:
		return readErr
	case actual.identity == m.expected.identity && actual.content != "" && recorded == "":
		return fmt.Errorf("%s is damaged", filepath.Join(m.directory, FileName))
	default:
		return ErrReplaced
	}
}

// Refresh replaces the marker by a new file, unless Verify would fail.
func (m *Marker) Refresh() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ends, err := m.recordEnds()
	if err != nil {
		return err
	}
	m.ends = ends
	return nil
}

func (m *Marker) recordEnds() (logEnds, error) {
	ends, err := m.readCurrentEnds()
	if err != nil {
		return nil, err
	}
	if ends, err = ends.syncChanges(m.contentDirectory, m.ends); err != nil {
		return nil, err
	}
	if err := m.replaceFile(ends); err != nil || m.ends != nil {
		return ends, err
	}
	return ends, removeCounter(m.directory)
}

func (m *Marker) replaceFile(ends logEnds) error {
	// The descriptor keeps the new marker out of a directory that is moved or mounted here meanwhile.
	root, err := os.OpenRoot(m.directory)
	if err != nil {
		return err
	}
	defer root.Close()
	written, err := writeTemporaryFile(root, ends)
	if err != nil {
		return err
	}
	previous, err := root.OpenFile(FileName, os.O_RDWR, 0)
	if err == nil {
		defer previous.Close()
	}
	if err := m.compareState(readFileState(previous, err)); err != nil {
		return err
	}
	// The rename need not be durable while the previous marker is valid too.
	if err := root.Rename(temporaryName, FileName); err != nil {
		return err
	}
	if m.expected = written; previous == nil {
		return nil
	}
	return m.invalidateHardLinks(previous)
}

// invalidateHardLinks empties a replaced marker that a copy of the directory shares.
func (m *Marker) invalidateHardLinks(replaced *os.File) error {
	var stat unix.Stat_t
	if err := unix.Fstat(int(replaced.Fd()), &stat); err != nil || stat.Nlink == 0 {
		return err
	}
	if err := durable.SyncDirectory(descriptors.WaitingFS{FS: vfs.Default}, m.directory); err != nil {
		return err
	}
	return errors.Join(replaced.Truncate(0), replaced.Sync())
}

// Run refreshes the marker every second, and once more when ctx ends.
func (m *Marker) Run(ctx context.Context) error {
	for {
		wait.SleepPeriod(ctx, refreshInterval)
		isLast := ctx.Err() != nil
		if err := m.Refresh(); err != nil && !descriptors.IsShortage(err) || isLast {
			return err
		}
	}
}

func writeTemporaryFile(root *os.Root, ends logEnds) (fileState, error) {
	file, err := root.Create(temporaryName)
	if err != nil {
		return fileState{}, err
	}
	identity, statErr := FormatIdentity(file)
	content := formatContent(identity, ends)
	_, writeErr := file.WriteString(content)
	return fileState{content, identity}, errors.Join(statErr, writeErr, file.Sync(), file.Close())
}

func readState(directory string) (fileState, error) {
	file, err := os.Open(filepath.Join(directory, FileName))
	if err == nil {
		defer file.Close()
	}
	return readFileState(file, err)
}

func readFileState(file *os.File, openErr error) (fileState, error) {
	if errors.Is(openErr, fs.ErrNotExist) {
		return fileState{}, nil
	} else if openErr != nil {
		return fileState{}, openErr
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return fileState{}, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	identity, err := FormatIdentity(file)
	return fileState{string(content), identity}, err
}

// FormatIdentity distinguishes file from every earlier one with its inode number: by the birth
// time, or else by the file handle, which contains the inode's generation.
func FormatIdentity(file *os.File) (string, error) {
	var stat unix.Statx_t
	if err := statFile(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	identity := fmt.Sprintf("tilelog marker 1 inode %d birth %d.%09d\n", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
	if stat.Mask&unix.STATX_BTIME != 0 && stat.Btime.Sec != 0 {
		return identity, nil
	}
	handle, _, err := unix.NameToHandleAt(int(file.Fd()), "", unix.AT_EMPTY_PATH)
	if err != nil {
		return "", fmt.Errorf("%s has neither a birth time nor a file handle, so a copied data directory could not be detected; use ext4, XFS or Btrfs: %w", file.Name(), err)
	}
	return fmt.Sprintf("%s%s%x\n", identity, handlePrefix, handle.Bytes()), nil
}
