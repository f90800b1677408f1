package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Class is a kind of traffic. Each has its own TCP connection to a peer, so
// bulk transfers never queue ahead of a commit.
type Class uint8

// The traffic classes.
const (
	Commit Class = iota
	Submit
	Read
	Repair
	classCount
)

const (
	idleTimeout      = time.Minute
	handshakeTimeout = 10 * time.Second
)

// Pool holds this node's outgoing connections. It is safe for concurrent use.
type Pool struct {
	// RedialInterval is the longest time between two attempts to connect to a peer.
	// It may be changed only before the first call.
	RedialInterval time.Duration

	identity *Credentials

	// distance is in nanoseconds.
	distance        atomic.Int64
	distanceRefresh rate.Sometimes

	mutex   sync.RWMutex
	targets map[topology.NodeName]target // nil after Close
}

type target struct {
	address     string
	connections [classCount]*grpc.ClientConn // nil until first use
	links       map[LinkService]*Link
}

func (t target) closeConnections() {
	for _, link := range t.links {
		link.close()
	}
	for _, connection := range t.connections {
		if connection != nil {
			// Close waits for a GOAWAY frame to be written, for seconds if the peer is silent.
			go connection.Close()
		}
	}
}

// NewPool returns a pool that knows no addresses yet.
func NewPool(identity *Credentials) *Pool {
	return &Pool{
		RedialInterval: defaultRedialInterval, identity: identity, targets: map[topology.NodeName]target{},
		distanceRefresh: rate.Sometimes{Interval: distanceInterval},
	}
}

// SetAddress records the host:port of a node. Calls in flight to another address fail.
func (p *Pool) SetAddress(name topology.NodeName, address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.targets[name]; p.targets != nil && previous.address != address {
		previous.closeConnections()
		p.targets[name] = target{address: address, links: map[LinkService]*Link{}}
	}
}

// Close closes every connection. Later calls fail.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.targets {
		target.closeConnections()
	}
	p.targets = nil
}

// Conn returns a handle that stays valid across reconnections and address
// changes. It performs no I/O. While the peer refuses connections, calls fail at
// once with codes.Unavailable, unless they pass grpc.WaitForReady.
func (p *Pool) Conn(name topology.NodeName, class Class) grpc.ClientConnInterface {
	return handle{pool: p, name: name, class: class}
}

// Link returns the link to a node's current address. It performs no I/O.
func (p *Pool) Link(name topology.NodeName, service LinkService) *Link {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.targets[name]
	if target.address == "" {
		return &Link{name: name, failure: errors.New("no address is known")}
	}
	if target.links[service] == nil {
		target.links[service] = &Link{pool: p, name: name, address: target.address, service: service}
	}
	return target.links[service]
}

type handle struct {
	pool  *Pool
	name  topology.NodeName
	class Class
}

func (h handle) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	connection, err := h.pool.getConnection(h.name, h.class)
	if err != nil {
		return err
	}
	return connection.Invoke(ctx, method, request, response, options...)
}

func (h handle) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	connection, err := h.pool.getConnection(h.name, h.class)
	if err != nil {
		return nil, err
	}
	return connection.NewStream(ctx, description, method, options...)
}

func (p *Pool) getConnection(name topology.NodeName, class Class) (*grpc.ClientConn, error) {
	p.mutex.RLock()
	connection := p.targets[name].connections[class]
	p.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.targets[name]
	if target.address == "" {
		return nil, status.Errorf(codes.Unavailable, "no address is known for node %q", name)
	}
	if target.connections[class] == nil {
		connection, err := p.Dial(name, target.address)
		if err != nil {
			return nil, err
		}
		target.connections[class] = connection
		p.targets[name] = target
	}
	return target.connections[class], nil
}

// Dial returns a lazy connection, outside the pool, to the named node at
// address. The caller closes it.
func (p *Pool) Dial(name topology.NodeName, address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithAuthority(pki.NodeDNSName(name)),
		grpc.WithTransportCredentials(clientTransport{credentials.NewTLS(nil), p.identity}),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialStaggered(ctx, address, p.RedialInterval)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: firstRedialDelay, Multiplier: 1.6, Jitter: 0.2, MaxDelay: p.RedialInterval},
			MinConnectTimeout: handshakeTimeout,
		}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
	)
}
