// Package network partitions and delays TCP traffic between local processes,
// without privileges. Each process advertises a proxy's address in place of its
// own, and the proxy asks the kernel which process opened each connection.
package network

import (
	"context"
	"sync"
	"time"
)

// Host is one machine of the simulated network. Implementations must be comparable.
type Host interface {
	OwnsSocket(inode uint32) bool
}

// Link describes the path from one host to another. The zero value is healthy.
// Blocked bytes are delivered when the link heals, as TCP retransmission does,
// and no close or reset crosses a blocked link.
type Link struct {
	// BlockPackets stops the bytes that the source sends, on any connection.
	BlockPackets bool
	// BlockConnections stops both directions of the connections that the source
	// opened, as a stateful firewall does.
	BlockConnections bool
	// BlockedAddress is BlockConnections for one advertised address of the destination.
	BlockedAddress string
	// Delay is added to the bytes that the source sends.
	Delay time.Duration
}

type route struct{ source, destination Host }

// Network holds the state of all links. It is safe for concurrent use.
type Network struct {
	mutex   sync.Mutex
	hosts   []Host
	links   map[route]Link // only unhealthy links
	changed chan struct{}  // closed and replaced at each change of links
}

// New returns a network without hosts.
func New() *Network {
	return &Network{links: map[route]Link{}, changed: make(chan struct{})}
}

// AddHost subjects a host's connections to links. Other processes are unaffected.
func (network *Network) AddHost(host Host) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.hosts = append(network.hosts, host)
}

// SetLink replaces the state of the path from source to destination.
func (network *Network) SetLink(source, destination Host, link Link) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if link == (Link{}) {
		delete(network.links, route{source, destination})
	} else {
		network.links[route{source, destination}] = link
	}
	close(network.changed)
	network.changed = make(chan struct{})
}

// flow is one direction of a connection.
type flow struct {
	getClient  func() Host
	server     Host
	address    string
	fromClient bool
}

// getState identifies the client only while a link is unhealthy, because that
// costs a system call per file descriptor of each host.
func (network *Network) getState(flow flow) (blocked bool, delay time.Duration, changed <-chan struct{}) {
	network.mutex.Lock()
	healthy := len(network.links) == 0
	network.mutex.Unlock()
	if healthy {
		return false, 0, nil
	}
	client := flow.getClient()
	network.mutex.Lock()
	defer network.mutex.Unlock()
	outbound := network.links[route{client, flow.server}]
	link := outbound
	if !flow.fromClient {
		link = network.links[route{flow.server, client}]
	}
	return link.BlockPackets || outbound.BlockConnections || outbound.BlockedAddress == flow.address, link.Delay, network.changed
}

func (network *Network) waitUntilOpen(ctx context.Context, flow flow) error {
	for {
		blocked, _, changed := network.getState(flow)
		if !blocked {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
