package process

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/base/wait"
)

// NoFileSizeLimit removes the limit that LimitFileSize set.
const NoFileSizeLimit = unix.RLIM_INFINITY

// Process is a started process. Signals go through a pidfd, so they cannot
// reach another process that reuses the PID.
type Process struct {
	handle    *os.Process
	done      chan struct{}
	exitError error // set before done is closed
}

// Adopt tracks a descendant that another process started. Its exit status is unavailable.
func Adopt(pid int) (*Process, error) {
	handle, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil, fmt.Errorf("open process %d: %w", pid, err)
	}
	process := &Process{handle: handle, done: make(chan struct{})}
	go func() {
		defer close(process.done)
		defer unix.Close(descriptor)
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	}()
	return process, nil
}

// PID returns the process ID.
func (process *Process) PID() int { return process.handle.Pid }

// IsAlive reports whether the process, which may be nil or paused, exists.
func (process *Process) IsAlive() bool {
	if process == nil {
		return false
	}
	select {
	case <-process.done:
		return false
	default:
		return true
	}
}

// Stop sends signal and returns the process's exit error.
func (process *Process) Stop(ctx context.Context, signal os.Signal) error {
	if err := process.handle.Signal(signal); err != nil {
		return err
	}
	return process.Wait(ctx)
}

// Wait returns the process's exit error.
func (process *Process) Wait(ctx context.Context) error {
	select {
	case <-process.done:
		return process.exitError
	case <-ctx.Done():
		return fmt.Errorf("process %d is still running: %w", process.PID(), ctx.Err())
	}
}

// Kill sends SIGKILL to all processes, then waits for their exit. It is an
// error if one had already exited.
func Kill(processes ...*Process) error {
	var failures []error
	for _, process := range processes {
		failures = append(failures, process.handle.Kill())
	}
	for _, process := range processes {
		<-process.done
	}
	return errors.Join(failures...)
}

// Pause sends SIGSTOP and waits until no thread can modify a file.
func (process *Process) Pause() error {
	if err := process.handle.Signal(unix.SIGSTOP); err != nil {
		return err
	}
	for {
		threads, err := procfs.AllThreads(process.PID())
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(threads, isRunning) {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
}

func isRunning(thread procfs.Proc) bool {
	stat, err := thread.Stat()
	return err == nil && stat.State != "T" && stat.State != "Z"
}

// Resume reverses Pause.
func (process *Process) Resume() error { return process.handle.Signal(unix.SIGCONT) }

// Throttle lets the process run for only share of each period, as a busy hypervisor does, until ctx ends.
func (process *Process) Throttle(ctx context.Context, share float64, period time.Duration) {
	running := time.Duration(share * float64(period))
	// A signal fails only after the process's exit.
	for isActive := wait.Sleep(ctx, rand.N(period)); isActive; isActive = wait.Sleep(ctx, running) {
		_ = process.handle.Signal(unix.SIGSTOP)
		wait.Sleep(ctx, period-running)
		_ = process.Resume()
	}
}

// LimitFileSize makes the kernel fail the process's writes to regular files at
// offsets from limit on. A write that crosses limit is partial.
func (process *Process) LimitFileSize(limit uint64) error {
	return unix.Prlimit(process.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil)
}

// LimitDescriptors sets the soft limit on open files, and returns the previous one.
func (process *Process) LimitDescriptors(limit uint64) (previous uint64, err error) {
	var limits unix.Rlimit
	if err := unix.Prlimit(process.PID(), unix.RLIMIT_NOFILE, nil, &limits); err != nil {
		return 0, err
	}
	return limits.Cur, unix.Prlimit(process.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limits.Max}, nil)
}

// Usage is a process's resource use since its start.
type Usage struct {
	CPUSeconds        float64
	PeakResidentBytes uint64
	// WakeupCount counts the waits of the live threads, WriteCount the write system calls to files and
	// sockets, WriteBytes their bytes, and DiskBytes what was sent to storage.
	WakeupCount, WriteCount, WriteBytes, DiskBytes uint64
	// ResidentBytes and DescriptorCount are current values.
	ResidentBytes   uint64
	DescriptorCount int
}

// ReadUsage measures a live process.
func (process *Process) ReadUsage() (Usage, error) {
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return Usage{}, err
	}
	stat, statError := entry.Stat()
	status, statusError := entry.NewStatus()
	descriptorCount, countError := entry.FileDescriptorsLen()
	usage := Usage{CPUSeconds: stat.CPUTime(), PeakResidentBytes: status.VmHWM, ResidentBytes: status.VmRSS, DescriptorCount: descriptorCount}
	transfers, transferError := entry.IO()
	usage.WriteCount, usage.WriteBytes, usage.DiskBytes = transfers.SyscW, transfers.WChar, transfers.WriteBytes
	threads, threadError := procfs.AllThreads(process.PID())
	for _, thread := range threads {
		threadStatus, _ := thread.NewStatus() // A thread may have ended.
		usage.WakeupCount += threadStatus.VoluntaryCtxtSwitches
	}
	return usage, errors.Join(statError, statusError, countError, transferError, threadError)
}

// OwnsSocket reports whether the process holds the socket with the given inode.
func (process *Process) OwnsSocket(inode uint32) bool {
	if !process.IsAlive() {
		return false
	}
	entry, err := procfs.NewProc(process.PID())
	if err != nil {
		return false
	}
	targets, err := entry.FileDescriptorTargets()
	return err == nil && slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode))
}
