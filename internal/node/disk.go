package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

const (
	diskProbeInterval = 300 * time.Millisecond
	diskProbeBytes    = 64 << 10
	// minFreeBytes covers the two 64 MB log files that etcd allocates at start.
	minFreeBytes = 160 << 20
	// mountPointVariable carries the data volume's mount point across the process's own restarts.
	mountPointVariable = "TILELOG_DATA_MOUNT_POINT"
)

var errDiskFault = errors.New("disk fault")

// isDiskFault reports whether err calls for a restart, not for an exit.
func isDiskFault(err error) bool {
	// ext4 and XFS report a wrong checksum of their metadata as EBADMSG, and other corruption as EUCLEAN.
	return slices.ContainsFunc([]error{errDiskFault, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}, func(fault error) bool {
		return errors.Is(err, fault)
	})
}

// isOutOfSpace compares text, which is all that remains of an error of etcd.
func isOutOfSpace(err error) bool {
	return err != nil && (strings.Contains(err.Error(), syscall.ENOSPC.Error()) || strings.Contains(err.Error(), syscall.EDQUOT.Error()))
}

// reportDiskFault is every component's Fail function. It never returns, so the
// caller cannot act on state that may not be durable.
func (n *node) reportDiskFault(err error) {
	n.outcome <- fmt.Errorf("%w: %w", errDiskFault, err)
	select {}
}

// acquireDataDirectory locks the data directory, once its disk works. A node with the
// read role serves from its peers meanwhile, and so needs a restart afterwards.
func (n *node) acquireDataDirectory(ctx context.Context) (io.Closer, error) {
	directory := n.config.DataDirectory
	warnings := rate.Sometimes{Interval: time.Minute}
	for isServing := false; ; {
		lock, err := lockMountedDirectory(directory)
		if err == nil {
			if err = probeDisk(n.options.FS, directory); err == nil && !isServing {
				return lock, nil
			}
			lock.Close()
		}
		if err == nil {
			return nil, fmt.Errorf("%w: the disk of %s works again", errDiskFault, directory)
		}
		// These are configuration errors, which a retry cannot resolve.
		if errors.Is(err, dirlock.ErrLocked) || errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		n.setDiskStep(err)
		warnings.Do(func() { slog.Warn("waiting for a working disk", "error", err) })
		if !isServing && n.config.HasRole(topology.RoleRead) {
			isServing = true
			if err := n.serveFromPeers(ctx, err); err != nil {
				slog.Warn("cannot serve reads without a working disk", "error", err)
			}
		}
		if !wait.SleepPeriod(ctx, diskProbeInterval) {
			return nil, ctx.Err()
		}
	}
}

// lockMountedDirectory locks directory, unless the volume that this process first found it on was
// unmounted. The node would otherwise store entries below the mount point, where the next mount hides them.
func lockMountedDirectory(directory string) (io.Closer, error) {
	if err := checkMountPoint(directory); err != nil {
		return nil, err
	}
	return dirlock.Acquire(directory)
}

var errUnmounted = errors.New("no volume is mounted")

// checkMountPoint compares the mount point of directory with the one that earlier calls have recorded.
func checkMountPoint(directory string) error {
	expected := os.Getenv(mountPointVariable)
	actual, err := findMountPoint(directory)
	switch {
	case err != nil:
		return err
	case len(actual) < len(expected):
		return fmt.Errorf("%w at %s any more", errUnmounted, expected)
	}
	return os.Setenv(mountPointVariable, actual)
}

// findMountPoint returns the last directory in path whose device differs from its parent's. path need not exist.
func findMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		var own, parent syscall.Stat_t
		switch err := cmp.Or(syscall.Stat(path, &own), syscall.Stat(filepath.Dir(path), &parent)); {
		case errors.Is(err, syscall.ENOENT):
		case err != nil:
			return "", fmt.Errorf("stat %s: %w", path, err)
		case own.Dev != parent.Dev:
			return path, nil
		}
	}
	return path, err
}

// probeDisk checks that directory has free space and accepts a durable write.
func probeDisk(fs vfs.FS, directory string) error {
	usage, err := fs.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	if usage.AvailBytes < minFreeBytes {
		return fmt.Errorf("%w: %s has %d MiB free, expected at least %d MiB", syscall.ENOSPC, directory, usage.AvailBytes>>20, minFreeBytes>>20)
	}
	path := filepath.Join(directory, "disk-probe")
	file, err := fs.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, diskProbeBytes))
	return errors.Join(err, file.Sync(), file.Close(), fs.Remove(path))
}
