package inject

import (
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listenerVariable passes the seccomp listener across execve, which keeps the filter.
const listenerVariable = "TILELOG_FAULT_LISTENER"

// InterceptSyncs applies the disk faults to every fsync and fdatasync of this
// process, through seccomp_unotify(2). That includes etcd's, which has no
// injectable file system.
func (injector *Injector) InterceptSyncs() error {
	listener, err := strconv.Atoi(os.Getenv(listenerVariable))
	if err != nil {
		if listener, err = installSyncFilter(unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH); err != nil {
			return fmt.Errorf("install the seccomp filter for fsync: %w", err)
		}
		// Clear close-on-exec.
		if _, err := unix.FcntlInt(uintptr(listener), unix.F_SETFD, 0); err != nil {
			return err
		}
	}
	go serveSyncs(listener, injector.applyToSync)
	return os.Setenv(listenerVariable, strconv.Itoa(listener))
}

// installSyncFilter affects only the calling thread, unless flags says otherwise.
func installSyncFilter(flags uintptr) (listener int, err error) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the system call number
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	runtime.LockOSThread() // PR_SET_NO_NEW_PRIVS applies to the calling thread.
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	flags |= unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(descriptor), nil
}

// notification is struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// response is struct seccomp_notif_resp.
type response struct {
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// serveSyncs calls apply concurrently for each fsync, which then fails with its result, or runs if that is zero.
func serveSyncs(listener int, apply func() unix.Errno) {
	for {
		var call notification
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
		switch {
		case errno == 0:
			go func() { answerSync(listener, call.id, apply()) }()
		case errors.Is(errno, unix.ENOENT) && hasHungUp(listener):
			return
		case !errors.Is(errno, unix.EINTR) && !errors.Is(errno, unix.ENOENT):
			log.Fatalf("receive a seccomp notification: %v", errno)
		}
	}
}

// hasHungUp reports that all threads with the listener's filter have exited. Each receive then fails at once.
func hasHungUp(listener int) bool {
	descriptors := []unix.PollFd{{Fd: int32(listener)}}
	_, _ = unix.Poll(descriptors, 0) // After a failure, the caller asks again.
	return descriptors[0].Revents&unix.POLLHUP != 0
}

func (injector *Injector) applyToSync() unix.Errno {
	injector.waitWhileStalled()
	switch injector.faults.Load().Disk {
	case NoSpace:
		return unix.ENOSPC
	case IOError, FailedSync:
		return unix.EIO
	case Slow:
		time.Sleep(SlowSyncDelay)
	}
	return 0
}

func answerSync(listener int, id uint64, failure unix.Errno) {
	answer := response{id: id, negatedErrno: -int32(failure)}
	if failure == 0 {
		answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	// ENOENT means that a signal interrupted the caller, which then calls again.
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}
