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
		if listener, err = installSyncFilter(); err != nil {
			return fmt.Errorf("install the seccomp filter for fsync: %w", err)
		}
	}
	go injector.serveSyncs(listener)
	return os.Setenv(listenerVariable, strconv.Itoa(listener))
}

func installSyncFilter() (listener int, err error) {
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
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	descriptor, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFD, 0) // Clear close-on-exec.
	return int(descriptor), err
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

func (injector *Injector) serveSyncs(listener int) {
	for {
		var call notification
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
		switch {
		case errno == 0:
			go injector.answerSync(listener, call.id)
		case !errors.Is(errno, unix.EINTR) && !errors.Is(errno, unix.ENOENT):
			log.Fatalf("receive a seccomp notification: %v", errno)
		}
	}
}

func (injector *Injector) answerSync(listener int, id uint64) {
	injector.waitWhileStalled()
	answer := response{id: id}
	switch injector.faults.Load().Disk {
	case NoSpace:
		answer.negatedErrno = -int32(unix.ENOSPC)
	case IOError, FailedSync:
		answer.negatedErrno = -int32(unix.EIO)
	case Slow:
		time.Sleep(SlowSyncDelay)
		fallthrough
	default:
		answer.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	// ENOENT means that a signal interrupted the caller, which then calls again.
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}
