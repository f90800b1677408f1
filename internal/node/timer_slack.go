package node

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep. After each wakeup of the process, the Go runtime's monitor thread
// polls every 20 µs, which takes a quarter of a lightly loaded node's CPU. Go's own timers
// already have a resolution of 1 ms. See journal/idle-cost.md.
const timerSlack = time.Millisecond

// raiseTimerSlack re-executes the program unless it already has timerSlack. An unprivileged
// thread can set only its own value, which new threads inherit, and the monitor thread starts before main.
func raiseTimerSlack() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	hasTimerSlack := func() bool {
		nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && time.Duration(nanoseconds) >= timerSlack
	}
	if hasTimerSlack() {
		return nil
	}
	// The kernel ignores the value under a real-time scheduling policy.
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0); err != nil || !hasTimerSlack() {
		return err
	}
	return restartProcess()
}
