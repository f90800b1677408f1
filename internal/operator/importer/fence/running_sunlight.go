package fence

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// sunlightExitTimeout spans Sunlight's next commit, and the 10 s for which it then finishes requests.
const sunlightExitTimeout = 30 * time.Second

// runningSunlight distinguishes Sunlight's database from a replica: Sunlight writes it, and exits when it finds the marker.
type runningSunlight struct {
	databaseFile string
	// markerPrefix is followed by the IDs of the database's writers before the fence, as one line of JSON.
	markerPrefix string
	exitTimeout  time.Duration
}

// NewRunningSunlight corresponds to NewSunlightFence, for a cutover to the cluster clusterID.
func NewRunningSunlight(databaseFile string, clusterID []byte) RunningSource {
	return newRunningSunlight(databaseFile, clusterID, sunlightExitTimeout)
}

func newRunningSunlight(databaseFile string, clusterID []byte, exitTimeout time.Duration) RunningSource {
	s := runningSunlight{databaseFile, formatPendingMarker(clusterID) + ", with the writer processes ", exitTimeout}
	return RunningSource{
		ApplyFence: s.applyFence, marker: s.markerPrefix, readCommitRecord: s.readRow,
		listLockHolders: func(ctx context.Context, deadline time.Time) ([]int, error) { return s.listWriters(ctx, 0, deadline) },
	}
}

func (s runningSunlight) readRow(ctx context.Context, log *ct.Log) ([]byte, error) {
	body, err := querySunlightRow(ctx, s.databaseFile, log, "")
	if err != nil {
		return nil, fmt.Errorf("lock database %s: %w", s.databaseFile, err)
	}
	return body, nil
}

func (s runningSunlight) listWriters(ctx context.Context, minDuration time.Duration, deadline time.Time) ([]int, error) {
	lock, err := findWriteLock(s.databaseFile)
	if err != nil {
		return nil, err
	}
	processIDs, err := requireLockHolders(ctx, lock, minDuration, deadline)
	if err != nil {
		return nil, err
	} else if slices.Min(processIDs) < 1 {
		return nil, fmt.Errorf("a process of another PID namespace writes %s, so its exit would not be visible; run the command in that namespace, or on the host", s.databaseFile)
	}
	// Only an exit after the fence is evidence. A kernel that cannot report one fails here, before the fence.
	processIDs = slices.DeleteFunc(processIDs, func(processID int) bool {
		hasExited, checkErr := checkExited(processID)
		err = errors.Join(err, checkErr)
		return hasExited
	})
	if len(processIDs) == 0 {
		return nil, fmt.Errorf("%s: %w", lock.path, errNoLockHolder)
	}
	return processIDs, err
}

// findWriters returns the processes that write the database, or that wrote it before an unfinished cutover.
func (s runningSunlight) findWriters(ctx context.Context, log *ct.Log) (processIDs []int, _ error) {
	row, err := s.readRow(ctx, log)
	if err != nil {
		return nil, err
	}
	if list, isPending := bytes.CutPrefix(row, []byte(s.markerPrefix)); isPending {
		err := json.NewDecoder(bytes.NewReader(list)).Decode(&processIDs)
		return processIDs, err
	}
	// A backup tool, or the Sunlight of other logs, may write the database too.
	return s.listWriters(ctx, observationDuration, time.Now().Add(DefaultMinCheckpointAge))
}

func (s runningSunlight) applyFence(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
	processIDs, err := s.findWriters(ctx, log)
	if err != nil {
		return FinalTree{}, err
	}
	list, _ := json.Marshal(processIDs) // Integers have an encoding.
	final, err := newSunlightFence(s.databaseFile, fmt.Sprintf("%s%s\n", s.markerPrefix, list))(ctx, log, source, verify)
	if err != nil {
		return FinalTree{}, err
	}
	if hasExited, err := waitForAnyExit(ctx, processIDs, s.exitTimeout); hasExited || err != nil {
		return final, err
	}
	// A later exit must not admit a repetition.
	_, err = markSunlightLock(ctx, s.databaseFile, log, Marker)
	return FinalTree{}, errors.Join(fmt.Errorf("none of the processes %v that write %s has exited within %v of the fence, as Sunlight does, so that file may be a replica, "+
		"whose import would fork the log; repeat the command with the files that the log uses, or stop the log and add --final-checkpoint", processIDs, s.databaseFile, s.exitTimeout), err)
}

// waitForAnyExit reports whether one of the processes has exited within timeout.
func waitForAnyExit(ctx context.Context, processIDs []int, timeout time.Duration) (bool, error) {
	const pollInterval = 10 * time.Millisecond
	for deadline := time.Now().Add(timeout); wait.Sleep(ctx, pollInterval); {
		isExpired := !time.Now().Before(deadline)
		for _, processID := range processIDs {
			if hasExited, err := checkExited(processID); hasExited || err != nil {
				return hasExited, err
			}
		}
		if isExpired {
			return false, nil
		}
	}
	return false, ctx.Err()
}

// checkExited needs no permission on the process, and counts a zombie as exited.
func checkExited(processID int) (bool, error) {
	descriptor, err := unix.PidfdOpen(processID, 0)
	if errors.Is(err, unix.ESRCH) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("open process %d: %w", processID, err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	if err != nil && !errors.Is(err, unix.EINTR) {
		return false, fmt.Errorf("poll process %d: %w", processID, err)
	}
	return readyCount > 0, nil
}
