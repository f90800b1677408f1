// Package peertest runs peers with real certificates on loopback, for tests.
package peertest

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
)

// Cluster is a set of peers that share a CA and know each other's addresses.
type Cluster struct {
	Peers []*Peer

	t         testing.TB
	authority *pki.Authority
	// mutex lets running nodes call Nodes during Add.
	mutex sync.Mutex
}

// Peer is one node's end of the peer network. Register services on Server, then call Start.
type Peer struct {
	topology.Node
	Credentials *peer.Credentials
	Server      *peer.Server
	Pool        *peer.Pool

	t        testing.TB
	listener net.Listener // nil after Stop
}

// New returns peerCount peers, n1, n2 and so on, with every node role and each
// on its own host. They stop when the test ends.
func New(t testing.TB, peerCount int) *Cluster {
	t.Helper()
	authority, err := pki.CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{t: t, authority: authority}
	for i := range peerCount {
		cluster.Add(topology.NodeName(fmt.Sprintf("n%d", i+1)),
			topology.RoleSubmit, topology.RoleSequencer, topology.RoleStorage, topology.RoleRead, topology.RoleLock)
	}
	return cluster
}

// Add appends a peer with the given roles. Reusing a name moves that node to a new address.
func (c *Cluster) Add(name topology.NodeName, roles ...topology.Role) *Peer {
	c.t.Helper()
	files, err := c.authority.Issue(c.t.TempDir(), name, roles...)
	if err != nil {
		c.t.Fatal(err)
	}
	credentials, err := peer.LoadCredentials(files)
	if err != nil {
		c.t.Fatal(err)
	}
	added := &Peer{
		Node:        topology.Node{Name: name, Host: string(name), Roles: roles, Address: reserveAddress(c.t), State: topology.StateReady},
		Credentials: credentials,
		Server:      peer.NewServer(credentials),
		Pool:        peer.NewPool(credentials),
		t:           c.t,
	}
	added.listen()
	c.mutex.Lock()
	c.Peers = append(c.Peers, added)
	c.mutex.Unlock()
	for _, other := range c.Peers {
		added.Pool.SetAddress(other.Name, other.Address)
		other.Pool.SetAddress(name, added.Address)
	}
	c.t.Cleanup(added.Pool.Close)
	c.t.Cleanup(func() {
		added.Stop()
		added.Server.Stop() // A server runs its workers even if it never serves.
	})
	return added
}

// Start starts every peer.
func (c *Cluster) Start() {
	for _, member := range c.Peers {
		member.Start()
	}
}

// Nodes returns the peers as a membership table in which every node is ready.
func (c *Cluster) Nodes() []topology.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var nodes []topology.Node
	for _, member := range c.Peers {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// reserveAddress binds a socket that never listens. Its port refuses connections
// while the peer is stopped, but the kernel assigns it to no other socket.
func reserveAddress(t testing.TB) string {
	t.Helper()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(socket) })
	optionErr := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	bindErr := syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	address, err := syscall.Getsockname(socket)
	if err := errors.Join(optionErr, bindErr, err); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", address.(*syscall.SockaddrInet4).Port)
}

func (p *Peer) listen() {
	listener, err := net.Listen("tcp", p.Address)
	if err != nil {
		p.t.Fatal(err)
	}
	p.listener = listener
}

// Start serves the registered services in the background.
func (p *Peer) Start() {
	if p.listener == nil {
		p.listen()
	}
	server, listener := p.Server, p.listener
	go func() { _ = server.Serve(listener) }() // Serve fails only after Stop.
}

// Stop closes the listener and every incoming connection, as a crash does, and
// replaces Server with an empty one that Start serves at the same address.
func (p *Peer) Stop() {
	p.Server.Stop()
	if p.listener != nil {
		p.listener.Close()
	}
	p.Server, p.listener = peer.NewServer(p.Credentials), nil
}
