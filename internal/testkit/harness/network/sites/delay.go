package sites

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	delayDevice = "delay"
	// packetBytes holds the largest IP packet and its virtio header.
	packetBytes       = 65 << 10
	maxDelayedPackets = 8192
	// tolerance is how early a packet may leave, so that one wakeup serves several.
	tolerance = 250 * time.Microsecond
	// lateLimit is how much longer than the delay a packet may take without counting as late.
	lateLimit = 5 * time.Millisecond
)

// DelayLine returns each packet that is routed to a TUN device to the router, after a constant delay.
type DelayLine struct {
	packetCount, byteCount, lateCount atomic.Int64
}

type packet struct {
	buffer   [packetBytes]byte
	length   int
	deadline time.Time
}

func startDelayLine(delay time.Duration) (*DelayLine, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(delayDevice) // It fails only for a long name.
	// With offloads, a packet is up to 64 KiB of one stream, and needs no checksum.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := errors.Join(unix.IoctlIfreq(device, unix.TUNSETIFF, request), unix.IoctlSetInt(device, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)); err != nil {
		return nil, fmt.Errorf("create a TUN device: %w", err)
	}
	line := new(DelayLine)
	queue, packets := make(chan *packet, maxDelayedPackets), sync.Pool{New: func() any { return new(packet) }}
	// A failed read or write is a lost packet, which TCP sends again.
	go func() {
		for {
			next := packets.Get().(*packet)
			if next.length, _ = unix.Read(device, next.buffer[:]); next.length > 0 {
				next.deadline = time.Now().Add(delay)
				queue <- next
			}
		}
	}()
	go func() {
		// The process may have a larger timer slack. If this fails, packets are that much later.
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(tolerance), 0, 0, 0)
		for next := range queue {
			// Go's timers have a resolution of 1 ms.
			for remaining := time.Until(next.deadline); remaining > tolerance; remaining = time.Until(next.deadline) {
				_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(remaining))), nil)
			}
			_, _ = unix.Write(device, next.buffer[:next.length])
			line.packetCount.Add(1)
			line.byteCount.Add(int64(next.length))
			if time.Since(next.deadline) > lateLimit {
				line.lateCount.Add(1)
			}
			packets.Put(next)
		}
	}()
	return line, nil
}

// String describes the traffic so far.
func (line *DelayLine) String() string {
	packetCount := line.packetCount.Load()
	return fmt.Sprintf("%d packets with %d MB between sites, %.2f%% of them over %v late",
		packetCount, line.byteCount.Load()/1e6, 100*float64(line.lateCount.Load())/float64(max(packetCount, 1)), lateLimit)
}
