// Package descriptors prevents a shortage of file descriptors, and treats one as a delay. It is
// no disk fault: nothing was written, and a restart would only add an outage.
package descriptors

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
)

const retryDelay = 10 * time.Millisecond

var warnings = rate.Sometimes{Interval: time.Minute}

// IsShortage reports whether err says that the process or the system has no free file descriptor.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// WaitingFS waits for a free descriptor where its FS would fail for the lack of one.
type WaitingFS struct{ vfs.FS }

// Create implements vfs.FS.
func (fs WaitingFS) Create(name string) (vfs.File, error) {
	return RetryOnShortage(func() (vfs.File, error) { return fs.FS.Create(name) })
}

// Open implements vfs.FS.
func (fs WaitingFS) Open(name string) (vfs.File, error) {
	return RetryOnShortage(func() (vfs.File, error) { return fs.FS.Open(name) })
}

// OpenReadWrite implements vfs.FS.
func (fs WaitingFS) OpenReadWrite(name string) (vfs.File, error) {
	return RetryOnShortage(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name) })
}

// OpenDir implements vfs.FS.
func (fs WaitingFS) OpenDir(name string) (vfs.File, error) {
	return RetryOnShortage(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// List implements vfs.FS.
func (fs WaitingFS) List(directory string) ([]string, error) {
	return RetryOnShortage(func() ([]string, error) { return fs.FS.List(directory) })
}

// RetryOnShortage repeats open until it has a descriptor, or fails for another reason.
func RetryOnShortage[Result any](open func() (Result, error)) (Result, error) {
	for {
		result, err := open()
		if !IsShortage(err) {
			return result, err
		}
		warnings.Do(func() { slog.Warn("waiting for a free file descriptor", "error", err) })
		time.Sleep(retryDelay)
	}
}

// WaitUntilFree returns once the process could open count further files, for a caller that cannot retry.
func WaitUntilFree(ctx context.Context, count int) error {
	for {
		if err := openTemporarily(count); !IsShortage(err) {
			return nil
		} else if !wait.Sleep(ctx, retryDelay) {
			return fmt.Errorf("waiting for %d free file descriptors: %w", count, err)
		}
	}
}

func openTemporarily(count int) error {
	for range count {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return err
		}
		defer file.Close()
	}
	return nil
}
