// Package inject implements clock and disk faults inside a node's process. The
// harness controls them through a file, so they persist across restarts.
package inject

import (
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
)

// FileVariable is the environment variable that names the control file.
const FileVariable = "TILELOG_FAULT_FILE"

const pollInterval = 20 * time.Millisecond

// DiskFault is a failure mode of the file system.
type DiskFault string

// The disk faults.
const (
	// NoSpace fails file creation, writes and fsync with ENOSPC.
	NoSpace DiskFault = "enospc"
	// IOError fails reads, writes and fsync with EIO.
	IOError DiskFault = "eio"
	// FailedSync fails fsync with EIO. The unsynced bytes stay readable.
	FailedSync DiskFault = "failed-fsync"
	// TornWrite stores the first half of each write and returns EIO.
	TornWrite DiskFault = "torn-append"
	// Slow adds SlowSyncDelay to each fsync.
	Slow DiskFault = "slow-disk"
	// Stall blocks writes and fsync until the fault is removed.
	Stall DiskFault = "stall"
)

// SlowSyncDelay is about 100 times the duration of a healthy fsync.
const SlowSyncDelay = 130 * time.Millisecond

// Faults is the content of the control file. The zero value is healthy.
type Faults struct {
	ClockOffset time.Duration
	Disk        DiskFault
	// UnreadablePaths are files whose reads fail as on a bad sector.
	UnreadablePaths []string
}

// WriteFile atomically replaces the control file at path, and gives its
// injector time to read it.
func (faults Faults) WriteFile(path string) error {
	content, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	defer time.Sleep(2 * pollInterval)
	return renameio.WriteFile(path, content, 0o600)
}

// Injector applies the faults in a control file.
type Injector struct {
	faults atomic.Pointer[Faults]
}

// Watch follows the control file at path for the life of the process. A missing
// file means no faults.
func Watch(path string) (*Injector, error) {
	injector := new(Injector)
	injector.faults.Store(new(Faults))
	if err := injector.loadFile(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	go func() {
		for range time.Tick(pollInterval) {
			_ = injector.loadFile(path) // A failed read keeps the previous faults.
		}
	}()
	return injector, nil
}

func (injector *Injector) loadFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	faults := new(Faults)
	if err := json.Unmarshal(content, faults); err != nil {
		return err
	}
	injector.faults.Store(faults)
	return nil
}

// Now returns the faulty wall clock.
func (injector *Injector) Now() time.Time {
	return time.Now().Round(0).Add(injector.faults.Load().ClockOffset)
}
