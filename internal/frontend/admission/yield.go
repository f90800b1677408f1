package admission

import (
	"encoding/binary"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// events holds eventfd(2) files, which the garbage collector closes.
var events sync.Pool

var increment = binary.NativeEndian.AppendUint64(nil, 1)

// YieldToNetwork returns once the runtime has polled every connection that was
// ready at the call, or at once if no file descriptor is available.
//
// runtime.Gosched does not do that: the scheduler prefers any runnable goroutine to
// the network, so a backlog forms in epoll's list, where messages of peers wait
// behind all clients. This call waits for an event at the end of that list.
func YieldToNetwork() {
	event, _ := events.Get().(*os.File)
	if event == nil {
		descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		if err != nil {
			return
		}
		event = os.NewFile(uintptr(descriptor), "eventfd")
	}
	defer events.Put(event)
	raw, _ := event.SyscallConn() // It fails only for a nil file.
	isSignaled := false
	// The poller is edge-triggered, and each write is an edge, so the counter is never read.
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		isSignaled = true
		_, err := unix.Write(int(descriptor), increment)
		return err != nil
	})
}
