package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	idleTimeout = 10 * time.Second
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
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // It fails only for an invalid argument.
	return max(1, min((lastPort-firstPort)*portPercent, int(descriptors.Cur)*descriptorPercent/endpointCount)/100)
}

// growDescriptorTable makes room for all connections in advance. Each time that Linux doubles the table, it blocks every
// new socket for tens of milliseconds, and the open loop reacts by opening yet more.
func growDescriptorTable() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	if highest, err := unix.FcntlInt(os.Stderr.Fd(), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur-1, maxPendingSubmissions))); err == nil {
		_ = unix.Close(highest)
	}
}

// pool holds the connections to one address.
type pool struct {
	dial func(deadline time.Time) (*connection, error)
	// slots has an element for each request in progress.
	slots chan struct{}

	mutex sync.Mutex
	// idle holds up to idleLimit connections for each instance, in the order of release.
	idle      [][]*connection
	idleLimit int
}

// acquireConnection skips the connections that the server has closed, as net/http does. The caller holds a slot.
func (p *pool) acquireConnection(instance int, deadline time.Time) (*connection, error) {
	for {
		newest := p.takeNewest(instance)
		if newest == nil {
			return p.dial(deadline)
		}
		if time.Since(newest.releaseTime) < idleTimeout && !newest.isClosedByServer() {
			return newest, nil
		}
		newest.abort()
	}
}

func (p *pool) takeNewest(instance int) (newest *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if idle := p.idle[instance]; len(idle) > 0 {
		newest, p.idle[instance] = idle[len(idle)-1], idle[:len(idle)-1]
	}
	return newest
}

// releaseConnection also closes the instance's oldest idle connection if that has expired or exceeds the limit.
func (p *pool) releaseConnection(instance int, released *connection) {
	released.releaseTime = time.Now()
	p.mutex.Lock()
	p.idle[instance] = append(p.idle[instance], released)
	if idle := p.idle[instance]; len(idle) > p.idleLimit || released.releaseTime.Sub(idle[0].releaseTime) > idleTimeout {
		p.idle[instance] = idle[1:]
		defer idle[0].abort()
	}
	p.mutex.Unlock()
}

// connection is reset by abort, or when a context ends.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	socket      *net.TCPConn
	detach      func() bool
	releaseTime time.Time
}

// dialConnection leaves the TLS handshake to the first write.
func (r *run) dialConnection(ctx context.Context, target *url.URL, deadline time.Time) (*connection, error) {
	socket, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return nil, err
	}
	r.connectionCount.Add(1)
	result := &connection{Conn: socket, socket: socket.(*net.TCPConn), detach: context.AfterFunc(ctx, func() { _ = socket.Close() })}
	// An orderly close would occupy the local port for another minute. If this fails, so does the first write.
	_ = result.socket.SetLinger(0)
	if target.Scheme == "https" {
		config := cmp.Or(r.options.TLS, new(tls.Config)).Clone()
		config.ServerName = cmp.Or(config.ServerName, target.Hostname())
		result.Conn = tls.Client(socket, config)
	}
	return result, nil
}

func (c *connection) abort() {
	c.detach()
	_ = c.socket.Close() // An error means that the connection is already closed.
}

func (c *connection) isClosedByServer() bool {
	raw, _ := c.socket.SyscallConn() // It fails only for a nil connection.
	readyCount := 0
	err := raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	})
	return err != nil || readyCount > 0
}
