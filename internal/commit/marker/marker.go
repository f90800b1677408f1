// Package marker detects a data directory that was restored from a file copy.
//
// The marker is a file that records its own inode number and birth time, which no
// copy preserves. It is replaced by a new file every second and at shutdown, so
// that old content written over the current file in place is detected too.
package marker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/descriptors"
	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// FileName is the marker's name in the data directory.
	FileName        = "marker"
	refreshInterval = time.Second
)

// WasCopied reports whether directory is a copy. contentName is an entry that the
// caller creates only after the first Refresh: if it exists without a marker, the
// copy missed the marker. The caller must store a true result durably before it
// calls Refresh.
func WasCopied(directory, contentName string) (bool, error) {
	file, err := os.Open(filepath.Join(directory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err = os.Stat(filepath.Join(directory, contentName)); errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return true, err
	}
	if err != nil {
		return false, err
	}
	recorded, readErr := io.ReadAll(file)
	actual, statErr := formatIdentity(file)
	return string(recorded) != actual, errors.Join(readErr, statErr, file.Close())
}

// Refresh replaces the marker by a new file.
func Refresh(directory string) error {
	path := filepath.Join(directory, FileName)
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	identity, statErr := formatIdentity(file)
	_, writeErr := file.WriteString(identity)
	if err := errors.Join(statErr, writeErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	// The rename need not be durable: the previous marker is valid too.
	return os.Rename(file.Name(), path)
}

// Run refreshes the marker every second, and once more when ctx ends.
func Run(ctx context.Context, directory string) error {
	for {
		isLast := ctx.Err() != nil
		if err := Refresh(directory); err != nil && !descriptors.IsShortage(err) || isLast {
			return err
		}
		wait.SleepPeriod(ctx, refreshInterval)
	}
}

func formatIdentity(file *os.File) (string, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return "", fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	return fmt.Sprintf("tilelog marker 1 inode %d birth %d.%09d\n", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec), nil
}
