package fence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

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

	// marker starts the commit record after ApplyFence.
	marker string
	// listLockHolders returns errNoLockHolder if no process has taken the log's lock before deadline.
	listLockHolders  func(ctx context.Context, deadline time.Time) ([]int, error)
	readCommitRecord func(context.Context, *ct.Log) ([]byte, error)
}

// NewRunningTesseraCT corresponds to NewTesseraCTFence, for a cutover to the cluster clusterID.
func NewRunningTesseraCT(storageDirectory string, clusterID []byte) RunningSource {
	marker := formatPendingMarker(clusterID) + "\n"
	return RunningSource{
		ApplyFence: newTesseraCTFence(storageDirectory, marker), marker: marker,
		listLockHolders: func(ctx context.Context, deadline time.Time) ([]int, error) {
			return requireLockHolders(ctx, getPublicationLock(storageDirectory), 0, deadline)
		},
		readCommitRecord: func(context.Context, *ct.Log) ([]byte, error) {
			return os.ReadFile(filepath.Join(storageDirectory, ".state", "treeState"))
		},
	}
}

// formatPendingMarker does not end the marker's second line.
func formatPendingMarker(clusterID []byte) string {
	return fmt.Sprintf("%s%s%x", Marker, pendingPrefix, clusterID)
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
// has locked the log's files for writing, which no file synchronization does. It fails when first is DefaultMinCheckpointAge old.
func (r RunningSource) VerifyOriginal(ctx context.Context, log *ct.Log, source staticlog.Source, first ct.TreeHead) error {
	if record, err := r.readCommitRecord(ctx, log); err != nil || bytes.HasPrefix(record, []byte(r.marker)) {
		return err
	}
	var lockErr error
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return WaitForNextCheckpoint(ctx, log, source, first) })
	group.Go(func() error {
		// The error of a stopped log has precedence over errNoLockHolder.
		if _, lockErr = r.listLockHolders(ctx, computeAgeDeadline(first, DefaultMinCheckpointAge)); errors.Is(lockErr, errNoLockHolder) {
			return nil
		}
		return lockErr
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return lockErr
}

var errNoLockHolder = errors.New("no process keeps locking the file for writing, so it may belong to a synchronized copy, whose import would fork the log; " +
	"run the command on the old log's machine, with the files that the log uses")

// requireLockHolders is lockRange.listHolders, but returns errNoLockHolder instead of an empty list.
func requireLockHolders(ctx context.Context, lock lockRange, minDuration time.Duration, deadline time.Time) (processIDs []int, _ error) {
	err := lock.checkUnshared()
	if err == nil {
		processIDs, err = lock.listHolders(ctx, minDuration, deadline)
	}
	if err == nil && len(processIDs) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", lock.path, errNoLockHolder)
	}
	return processIDs, err
}
