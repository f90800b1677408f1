package fence

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// pendingPrefix starts the line after Marker while the cutover of a RunningSource is unfinished.
const pendingPrefix = "unfinished cutover of a running log to cluster "

// RunningSource is a log whose own activity shows that the named files are no copy.
//
// Its fence records that result in the marker, so that a repetition, for which the log is no longer
// active, depends neither on the cluster's state nor on a marker that another command has written.
type RunningSource struct {
	// ApplyFence requires that VerifyOriginal has succeeded. The log's ordinary Fence removes the record.
	ApplyFence Fence

	marker string
	// The log holds a POSIX lock on lockFile at least while it publishes a checkpoint.
	lockFile string
	// openFlags has O_NOFOLLOW unless the fence writes through a symbolic link at lockFile.
	openFlags int
	// One process must be seen with a lock at two times minLockSpan apart, if short-lived readers also lock the file.
	minLockSpan      time.Duration
	readCommitRecord func(context.Context, *ct.Log) ([]byte, error)
}

// NewRunningSunlight corresponds to NewSunlightFence, for a cutover to the cluster clusterID.
func NewRunningSunlight(databaseFile string, clusterID []byte) RunningSource {
	marker := formatPendingMarker(clusterID)
	return RunningSource{newSunlightFence(databaseFile, marker), marker, databaseFile, 0, time.Second, func(ctx context.Context, log *ct.Log) ([]byte, error) {
		body, err := querySunlightRow(ctx, databaseFile, log, "")
		if err != nil {
			return nil, fmt.Errorf("lock database %s: %w", databaseFile, err)
		}
		return body, nil
	}}
}

// NewRunningTesseraCT corresponds to NewTesseraCTFence, for a cutover to the cluster clusterID.
func NewRunningTesseraCT(storageDirectory string, clusterID []byte) RunningSource {
	marker, stateDirectory := formatPendingMarker(clusterID), filepath.Join(storageDirectory, ".state")
	return RunningSource{newTesseraCTFence(storageDirectory, marker), marker, filepath.Join(stateDirectory, "publish.lock"), unix.O_NOFOLLOW, 0, func(context.Context, *ct.Log) ([]byte, error) {
		return os.ReadFile(filepath.Join(stateDirectory, "treeState"))
	}}
}

func formatPendingMarker(clusterID []byte) string {
	return fmt.Sprintf("%s%s%x\n", Marker, pendingPrefix, clusterID)
}

// trimMarker returns the commit record that the source wrote.
func trimMarker(record []byte) []byte {
	record = bytes.TrimPrefix(record, []byte(Marker))
	if bytes.HasPrefix(record, []byte(pendingPrefix)) {
		_, record, _ = bytes.Cut(record, []byte("\n"))
	}
	return record
}

// VerifyOriginal returns once source has published a checkpoint after first, which no stale copy does, and a process
// has locked the log's files, which no file synchronization does. It fails when first is DefaultMinCheckpointAge old.
func (r RunningSource) VerifyOriginal(ctx context.Context, log *ct.Log, source staticlog.Source, first ct.TreeHead) error {
	if record, err := r.readCommitRecord(ctx, log); err != nil || bytes.HasPrefix(record, []byte(r.marker)) {
		return err
	}
	deadline, isLocked := computeAgeDeadline(first, DefaultMinCheckpointAge), false
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return WaitForNextCheckpoint(ctx, log, source, first) })
	group.Go(func() (err error) {
		isLocked, err = r.waitForLockHolder(ctx, deadline)
		return err
	})
	if err := group.Wait(); err != nil || isLocked {
		return err
	}
	return fmt.Errorf("the source publishes checkpoints, but no process keeps locking %s, so that file may be a synchronized copy, whose import would fork the log; "+
		"run the command on the old log's machine, with the files that the log uses", r.lockFile)
}

// waitForLockHolder reports whether another process has locked a part of r.lockFile before deadline. It takes no lock.
func (r RunningSource) waitForLockHolder(ctx context.Context, deadline time.Time) (bool, error) {
	// A log can hold its lock for less than the resolution of time.Sleep.
	pollInterval := unix.NsecToTimespec((20 * time.Microsecond).Nanoseconds())
	file, err := os.OpenFile(r.lockFile, os.O_RDONLY|r.openFlags, 0)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	// A lock belongs to the inode, which a copy shares through a hard link.
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return false, fmt.Errorf("stat %s: %w", r.lockFile, err)
	} else if stat.Nlink > 1 {
		return false, fmt.Errorf("%s has %d hard links, so this path may belong to a copy, whose import would fork the log; "+
			"name the files that the log uses, and delete the other links to that file", r.lockFile, stat.Nlink)
	}
	for firstTimesByPID := map[int32]time.Time{}; ctx.Err() == nil; {
		lock := unix.Flock_t{Type: unix.F_WRLCK}
		if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
			return false, fmt.Errorf("query the locks of %s: %w", r.lockFile, err)
		}
		now := time.Now()
		if lock.Type != unix.F_UNLCK {
			firstTimesByPID[lock.Pid] = cmp.Or(firstTimesByPID[lock.Pid], now)
			if now.Sub(firstTimesByPID[lock.Pid]) >= r.minLockSpan {
				return true, nil
			}
		}
		if !now.Before(deadline) {
			return false, nil
		}
		_ = unix.Nanosleep(&pollInterval, nil) // A signal only shortens the interval.
	}
	return false, ctx.Err()
}
