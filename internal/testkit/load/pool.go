package load

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/descriptors"
)

const (
	idleTimeout = 10 * time.Second
	// instanceIdleTimeout is Boulder's.
	instanceIdleTimeout = 90 * time.Second
	// idleConnectionsPerInstance is Boulder's limit. It is divided among the endpoints, which a CA sees as one address.
	idleConnectionsPerInstance = 100
	// portPercent stays below half of the ephemeral ports. Linux tries every even
	// port before an odd one, so each further connect(2) would scan them all.
	portPercent = 45
	// descriptorPercent leaves the rest to readers and files.
	descriptorPercent = 90
)

// computeConnectionLimit returns how many connections this machine can hold to each of endpointCount addresses.
func computeConnectionLimit(endpointCount int) int {
	firstPort, lastPort := 32768, 60999
	// Linux's default applies if the file is unreadable.
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(content), &firstPort, &lastPort)
	return max(1, min((lastPort-firstPort)*portPercent, int(descriptors.GetLimit())*descriptorPercent/endpointCount)/100)
}

// pool holds the connections to one address.
type pool struct {
	dial func(deadline time.Time) (*connection, error)
	// slots has an element for each request in progress, and for each dial that can outlast its request.
	slots chan struct{}
	// isCA makes requests wait for connections as net/http's do.
	isCA bool

	mutex     sync.Mutex
	instances []instanceConnections
	idleLimit int
}

type instanceConnections struct {
	// idle holds up to idleLimit connections, in the order of release.
	idle []*connection
	// waiters is in the order of arrival, and may include served ones.
	waiters []*waiter
}

// waiter is a request without a connection. Whoever sets isServed may send its result.
type waiter struct {
	isServed atomic.Bool
	result   chan dialResult
}

type dialResult struct {
	connection *connection
	err        error
}

func (w *waiter) offerResult(result dialResult) bool {
	isFirst := w.isServed.CompareAndSwap(false, true)
	if isFirst {
		w.result <- result
	}
	return isFirst
}

// acquireConnection skips the connections that the server has closed, as net/http does. The caller holds a slot.
func (p *pool) acquireConnection(instance int, deadline time.Time) (*connection, error) {
	for newest := p.takeNewest(instance); newest != nil; newest = p.takeNewest(instance) {
		if !p.hasExpired(newest) && !newest.isClosedByServer() {
			return newest, nil
		}
		newest.abort()
	}
	// Separate dials stop while half of the slots are in use, which leaves those to requests.
	if p.isCA && len(p.slots) < cap(p.slots)/2 {
		p.slots <- struct{}{}
		return p.waitForConnection(instance, deadline)
	}
	return p.dial(deadline)
}

// waitForConnection starts a dial, and takes its connection or any that the instance releases earlier.
// A handshake outlasts the request, and its connection then serves another. The dial releases a slot.
func (p *pool) waitForConnection(instance int, deadline time.Time) (*connection, error) {
	w := &waiter{result: make(chan dialResult, 1)}
	p.mutex.Lock()
	own := &p.instances[instance]
	for len(own.waiters) > 0 && own.waiters[0].isServed.Load() {
		own.waiters = own.waiters[1:]
	}
	own.waiters = append(own.waiters, w)
	p.mutex.Unlock()
	go func() {
		defer func() { <-p.slots }()
		opened, err := p.dial(deadline)
		if err == nil {
			err = opened.completeHandshake()
		}
		if !w.offerResult(dialResult{opened, err}) && err == nil {
			p.releaseConnection(instance, opened)
		}
	}()
	defer time.AfterFunc(time.Until(deadline), func() { w.offerResult(dialResult{err: os.ErrDeadlineExceeded}) }).Stop()
	result := <-w.result
	return result.connection, result.err
}

func (p *pool) hasExpired(idle *connection) bool {
	if p.isCA {
		return time.Since(idle.releaseTime) > instanceIdleTimeout
	}
	return time.Since(idle.releaseTime) > idleTimeout
}

func (p *pool) takeNewest(instance int) (newest *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if own := &p.instances[instance]; len(own.idle) > 0 {
		newest, own.idle = own.idle[len(own.idle)-1], own.idle[:len(own.idle)-1]
	}
	return newest
}

// releaseConnection also closes the instance's oldest idle connection if that has expired or exceeds the limit.
func (p *pool) releaseConnection(instance int, released *connection) {
	released.releaseTime = time.Now()
	if surplus := p.storeConnection(&p.instances[instance], released); surplus != nil {
		surplus.abort()
	}
}

func (p *pool) storeConnection(own *instanceConnections, released *connection) (surplus *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; len(own.waiters) > 0; own.waiters = own.waiters[1:] {
		if own.waiters[0].offerResult(dialResult{connection: released}) {
			return nil
		}
	}
	if own.idle = append(own.idle, released); len(own.idle) > p.idleLimit || p.hasExpired(own.idle[0]) {
		surplus, own.idle = own.idle[0], own.idle[1:]
	}
	return surplus
}
