package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	diskProbeInterval = 250 * time.Millisecond
	diskProbeBytes    = 64 << 10
	// minFreeBytes covers the two 64 MB log files that etcd allocates at start.
	minFreeBytes = 160 << 20
)

var errDiskFault = errors.New("disk fault")

// isDiskFault reports whether err calls for a restart, not for an exit.
func isDiskFault(err error) bool {
	return slices.ContainsFunc([]error{errDiskFault, syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}, func(fault error) bool {
		return errors.Is(err, fault)
	})
}

// reportDiskFault is every component's Fail function. It never returns, so the
// caller cannot act on state that may not be durable.
func (n *node) reportDiskFault(err error) {
	n.outcome <- fmt.Errorf("%w: %w", errDiskFault, err)
	select {}
}

// acquireDataDirectory locks the data directory, once its disk works.
func (n *node) acquireDataDirectory(ctx context.Context) (io.Closer, error) {
	directory := n.config.DataDirectory
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		lock, err := dirlock.Acquire(directory)
		if err == nil {
			if err = probeDisk(n.options.FS, directory); err == nil {
				return lock, nil
			}
			lock.Close()
		}
		// These are configuration errors, which a retry cannot resolve.
		if errors.Is(err, dirlock.ErrLocked) || errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		n.setStartupStep(fmt.Sprintf("a working disk: %v", err))
		warnings.Do(func() { slog.Warn("waiting for a working disk", "error", err) })
		if !wait.Sleep(ctx, diskProbeInterval) {
			return nil, ctx.Err()
		}
	}
}

// probeDisk checks that directory has free space and accepts a durable write.
func probeDisk(fs vfs.FS, directory string) error {
	usage, err := fs.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	if usage.AvailBytes < minFreeBytes {
		return fmt.Errorf("%s has %d MiB free, expected at least %d MiB", directory, usage.AvailBytes>>20, minFreeBytes>>20)
	}
	path := filepath.Join(directory, "disk-probe")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, diskProbeBytes))
	return errors.Join(err, file.Sync(), file.Close(), fs.Remove(path))
}
