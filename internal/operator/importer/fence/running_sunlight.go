package fence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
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
	// markerPrefix is followed by a writerRecord, as one line of JSON.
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
	} else if slices.Min(processIDs) <= 1 {
		return nil, fmt.Errorf("process 1, whose exit would kill this command, or a process of another PID namespace writes %s; run the command on the container's host", s.databaseFile)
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

// writerRecord lists the processes that wrote the database before the fence.
type writerRecord struct {
	// Namespace identifies the boot and the PID namespace in which IDs are valid.
	Namespace string `json:"namespace"`
	IDs       []int  `json:"ids"`
	HasExited bool   `json:"has_exited,omitempty"`
}

func readNamespace() (string, error) {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, err := os.Readlink("/proc/self/ns/pid")
	return fmt.Sprintf("%s %s", bytes.TrimSpace(bootID), namespace), errors.Join(bootErr, err)
}

func (s runningSunlight) formatMarker(writers writerRecord) string {
	encoded, _ := json.Marshal(writers) // Strings and integers have an encoding.
	return fmt.Sprintf("%s%s\n", s.markerPrefix, encoded)
}

// findWriters returns the processes that write the database, or that wrote it before an unfinished cutover.
func (s runningSunlight) findWriters(ctx context.Context, log *ct.Log) (writers writerRecord, _ error) {
	namespace, namespaceErr := readNamespace()
	row, err := s.readRow(ctx, log)
	if err := errors.Join(namespaceErr, err); err != nil {
		return writers, err
	}
	encoded, isPending := bytes.CutPrefix(row, []byte(s.markerPrefix))
	if !isPending {
		// A backup tool, or the Sunlight of other logs, may write the database too.
		processIDs, err := s.listWriters(ctx, observationDuration, time.Now().Add(DefaultMinCheckpointAge))
		return writerRecord{Namespace: namespace, IDs: processIDs}, err
	}
	if err := json.NewDecoder(bytes.NewReader(encoded)).Decode(&writers); err != nil || writers.HasExited || writers.Namespace == namespace {
		return writers, err
	}
	// The IDs mean nothing here, so only the absence of every writer shows the exit.
	processIDs, err := s.listWriters(ctx, 0, time.Now().Add(observationDuration))
	if writers.HasExited = errors.Is(err, errNoLockHolder); writers.HasExited {
		return writers, nil
	}
	return writers, cmp.Or(err, fmt.Errorf("a cutover in another PID namespace or boot has not seen Sunlight exit, and the processes %v still write %s, so that file may be a replica; "+
		"if it is the log's own, stop them and repeat the command", processIDs, s.databaseFile))
}

func (s runningSunlight) applyFence(ctx context.Context, log *ct.Log, source staticlog.Source, verify Verifier) (FinalTree, error) {
	writers, err := s.findWriters(ctx, log)
	if err != nil {
		return FinalTree{}, err
	}
	final, err := newSunlightFence(s.databaseFile, s.formatMarker(writers))(ctx, log, source, verify)
	if err != nil || writers.HasExited {
		return final, err
	}
	if writers.HasExited, err = waitForAnyExit(ctx, writers.IDs, s.exitTimeout); err != nil {
		return FinalTree{}, err
	} else if writers.HasExited {
		_, err = markSunlightLock(ctx, s.databaseFile, log, s.formatMarker(writers))
		return final, err
	}
	// A later exit must not admit a repetition.
	_, err = markSunlightLock(ctx, s.databaseFile, log, Marker)
	return FinalTree{}, errors.Join(fmt.Errorf("none of the processes %v that write %s has exited within %v of the fence, as Sunlight does, so that file may be a replica, "+
		"whose import would fork the log; repeat the command with the files that the log uses, or stop the log and add --final-checkpoint", writers.IDs, s.databaseFile, s.exitTimeout), err)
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
