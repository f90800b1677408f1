package descriptors

import (
	"os"

	"golang.org/x/sys/unix"
)

// GrowTable makes room for count descriptors in advance. Each time that Linux doubles the table, it blocks
// every new socket and file of the process for tens of milliseconds.
func GrowTable(count int) {
	if highest, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, int(min(GetLimit()-1, uint64(count)))); err == nil {
		_ = unix.Close(highest) // It was only a duplicate.
	}
}
