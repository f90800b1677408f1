package fence

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// lockRange is a byte range that a running log locks for writing at least once per checkpoint interval.
type lockRange struct {
	path string
	// A length of 0 extends to the end of the file.
	offset, length int64
	// A holder must be seen at two times minSpan apart, if short-lived processes also lock the range.
	minSpan time.Duration
}

func getPublicationLock(storageDirectory string) lockRange {
	return lockRange{path: filepath.Join(storageDirectory, ".state", "publish.lock")}
}

// findWriteLock returns the lock of a write transaction in an SQLite database in WAL mode. An open connection does not hold it.
func findWriteLock(databaseFile string) (lockRange, error) {
	const writeLockOffset = 120 // https://www.sqlite.org/walformat.html#wal_locks
	path, err := filepath.EvalSymlinks(databaseFile)
	return lockRange{path: path + "-shm", offset: writeLockOffset, length: 1, minSpan: time.Second}, err
}

// checkUnshared refuses a file with several hard links: a lock belongs to the inode, which a copy then shares.
func (l lockRange) checkUnshared() error {
	var stat unix.Stat_t
	if err := unix.Lstat(l.path, &stat); err != nil {
		return fmt.Errorf("stat %s: %w", l.path, err)
	} else if stat.Nlink > 1 {
		return fmt.Errorf("%s has %d hard links, so this path may belong to a copy, whose import would fork the log; "+
			"name the files that the log uses, and delete the other links to that file", l.path, stat.Nlink)
	}
	return nil
}

// listHolders returns the IDs of the other processes that it sees with the lock. It polls for minDuration, and then
// until it has seen one or deadline has passed. It takes no lock. An ID below 1 is not in this PID namespace.
func (l lockRange) listHolders(ctx context.Context, minDuration time.Duration, deadline time.Time) (processIDs []int, _ error) {
	// A log can hold its lock for less than the resolution of time.Sleep.
	pollInterval := unix.NsecToTimespec((20 * time.Microsecond).Nanoseconds())
	file, err := os.OpenFile(l.path, os.O_RDONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	for start, firstTimesByPID := time.Now(), map[int]time.Time{}; ctx.Err() == nil; {
		lock := unix.Flock_t{Type: unix.F_RDLCK, Start: l.offset, Len: l.length}
		if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil {
			return nil, fmt.Errorf("query the locks of %s: %w", l.path, err)
		}
		now := time.Now()
		if processID := int(lock.Pid); lock.Type != unix.F_UNLCK && !slices.Contains(processIDs, processID) {
			firstTimesByPID[processID] = cmp.Or(firstTimesByPID[processID], now)
			if now.Sub(firstTimesByPID[processID]) >= l.minSpan {
				processIDs = append(processIDs, processID)
			}
		}
		if len(processIDs) > 0 && now.Sub(start) >= minDuration || !now.Before(deadline) {
			return processIDs, nil
		}
		_ = unix.Nanosleep(&pollInterval, nil) // A signal only shortens the interval.
	}
	return nil, ctx.Err()
}
