package inject

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

const (
	// syncOperations are the writes of the data, the file system's journal and its commit record.
	syncOperations = 3
	// operationBytes is the largest write that cloud volumes count as one operation.
	operationBytes = 256 << 10
)

// DiskSpeed limits a SlowDisk. The zero value is no limit.
type DiskSpeed struct {
	// SyncDelay is added to each fsync, however many are concurrent.
	SyncDelay time.Duration
	// OperationsPerSecond serves all fsyncs from one queue. Each takes syncOperations, and one
	// for each operationBytes that the process has written since the previous one.
	OperationsPerSecond int
}

// SlowDisk delays the fsyncs of one unmodified program. Reads and buffered writes keep their speed.
// It is safe for concurrent use.
type SlowDisk struct {
	mutex        sync.Mutex
	process      procfs.Proc
	speed        DiskSpeed
	writtenBytes uint64
	queueEnd     time.Time
}

// StartProcess intercepts the fsyncs of the process that start creates. That must live about as long as this one.
func (disk *SlowDisk) StartProcess(start func() (*process.Process, error)) (started *process.Process, err error) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	var thread sync.WaitGroup
	thread.Go(func() {
		// The child inherits the filter from this thread, which ends with the goroutine.
		runtime.LockOSThread()
		var listener int
		// Without this flag, each of the Go runtime's signals would restart an fsync, and count it again.
		if listener, err = installSyncFilter(unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV); err != nil {
			return
		}
		go serveSyncs(listener, func() unix.Errno {
			time.Sleep(disk.enqueueSync())
			return 0
		})
		if started, err = start(); err == nil {
			disk.process, err = procfs.NewProc(started.PID())
		}
	})
	thread.Wait()
	return started, err
}

// SetSpeed applies to the fsyncs that start later.
func (disk *SlowDisk) SetSpeed(speed DiskSpeed) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	disk.speed = speed
	disk.queueEnd = time.Time{}
	disk.takeWrittenBytes()
}

func (disk *SlowDisk) takeWrittenBytes() uint64 {
	transfers, _ := disk.process.IO() // A process that has exited writes nothing more.
	previous := disk.writtenBytes
	disk.writtenBytes = max(previous, transfers.WriteBytes)
	return disk.writtenBytes - previous
}

func (disk *SlowDisk) enqueueSync() time.Duration {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.speed.OperationsPerSecond == 0 {
		return disk.speed.SyncDelay
	}
	operationCount := syncOperations + float64(disk.takeWrittenBytes())/operationBytes
	delay := max(time.Until(disk.queueEnd), 0) + time.Duration(operationCount*float64(time.Second))/time.Duration(disk.speed.OperationsPerSecond)
	disk.queueEnd = time.Now().Add(delay)
	return delay + disk.speed.SyncDelay
}
