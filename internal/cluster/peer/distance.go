package peer

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	distanceInterval = time.Second
	// maxDistanceSamples bounds the system calls in a large cluster.
	maxDistanceSamples = 15
)

// GetDistance returns the median, over the linked peers, of the shortest round trip that the kernel
// has recently measured. Unlike the duration of a call, it does not rise with the load of either node.
func (p *Pool) GetDistance() time.Duration {
	p.distanceRefresh.Do(func() { p.distance.Store(int64(p.measureDistance())) })
	return time.Duration(p.distance.Load())
}

func (p *Pool) measureDistance() time.Duration {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var samples []time.Duration
	for _, target := range p.targets {
		var roundTrips []time.Duration
		for _, link := range target.links {
			if roundTrip, isKnown := link.readMinRoundTrip(); isKnown {
				roundTrips = append(roundTrips, roundTrip)
			}
		}
		if len(roundTrips) > 0 {
			samples = append(samples, slices.Min(roundTrips))
		}
		if len(samples) == maxDistanceSamples {
			break
		}
	}
	if slices.Sort(samples); len(samples) == 0 {
		return 0
	}
	return samples[len(samples)/2]
}

func (l *Link) readMinRoundTrip() (roundTrip time.Duration, isKnown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.session == nil || l.session.socket == nil {
		return 0, false
	}
	// These fail only for a closed connection.
	_ = l.session.socket.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, isKnown = time.Duration(info.Min_rtt)*time.Microsecond, true
		}
	})
	return roundTrip, isKnown
}
