// Package dirlock gives one process exclusive use of a directory.
package dirlock

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
)

// releaseTimeout is how long a process that was just killed may take to exit.
const releaseTimeout = 2 * time.Second

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("in use by another process")

// Acquire creates directory if needed and locks it until the result is closed,
// or the process exits or calls exec. The lock is on the directory itself, so no
// lock file can be deleted or restored from under its holder.
func Acquire(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(releaseTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return file, nil
		}
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			break
		}
		err = ErrLocked
	}
	file.Close()
	return nil, fmt.Errorf("lock directory %s: %w", directory, err)
}
