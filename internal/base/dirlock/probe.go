package dirlock

import (
	"errors"
	"os"
	"syscall"
)

// IsLocked reports whether a process holds the lock of Acquire. It does not create directory.
func IsLocked(directory string) (bool, error) {
	file, err := os.Open(directory)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return true, nil
	}
	return false, err
}
