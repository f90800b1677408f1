package node

import (
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. After each wakeup of the process, the Go runtime's monitor thread
// polls every 20 µs, which takes a fifth of a node's CPU time. Go's own timers
// already have a resolution of 1 ms. See journal/idle-cost.md.
const timerSlack = time.Millisecond

// RaiseTimerSlack re-executes the program unless it already has timerSlack. An unprivileged thread can set
// only its own value, which new threads inherit, and the monitor thread starts before main. Call it before
// installing signal handlers, since the new program would not know of a handled signal.
func RaiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasTimerSlack() {
		return
	}
	err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	// The kernel ignores the value under a real-time scheduling policy.
	if err == nil && hasTimerSlack() {
		err = restartProcess()
	}
	if err != nil {
		slog.Warn("cannot raise the timer slack, so the node will use more CPU time", "error", err)
	}
}

func hasTimerSlack() bool {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanoseconds) >= timerSlack
}
