package network

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Each direction of a connection buffers at most chunkSize*queueLength bytes.
const (
	chunkSize   = 64 << 10
	queueLength = 256
)

// Proxy forwards the connections of one advertised address.
type Proxy struct {
	network  *Network
	server   Host
	backend  string
	listener net.Listener
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
}

// StartProxy forwards connections from address to backend, on which server listens.
func (network *Network) StartProxy(server Host, address, backend string) (*Proxy, error) {
	listener, err := net.Listen("tcp4", address)
	if err != nil {
		return nil, err
	}
	// Without sock_diag, partitions would silently have no effect.
	if _, err := findSocketInode(listener.Addr().(*net.TCPAddr), &net.TCPAddr{}); err != nil {
		_ = listener.Close()
		return nil, fmt.Errorf("network faults require sock_diag: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	proxy := &Proxy{network: network, server: server, backend: backend, listener: listener, cancel: cancel}
	proxy.tasks.Go(func() {
		for ctx.Err() == nil {
			if connection, err := listener.Accept(); err == nil {
				proxy.tasks.Go(func() { proxy.serveConnection(ctx, connection) })
			}
		}
	})
	return proxy, nil
}

// Close stops listening and closes every connection.
func (proxy *Proxy) Close() {
	proxy.cancel()
	_ = proxy.listener.Close()
	proxy.tasks.Wait()
}

func (proxy *Proxy) serveConnection(ctx context.Context, client net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer client.Close()
	getClient := sync.OnceValue(func() Host { return proxy.network.findClient(client) })
	responses := flow{getClient: getClient, server: proxy.server, address: proxy.listener.Addr().String()}
	requests := responses
	requests.fromClient = true
	// A TCP handshake needs both directions.
	if proxy.network.waitUntilOpen(ctx, requests) != nil || proxy.network.waitUntilOpen(ctx, responses) != nil {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", proxy.backend)
	if err != nil {
		return
	}
	defer server.Close()
	proxy.tasks.Go(func() { defer cancel(); proxy.forwardBytes(ctx, requests, client, server) })
	proxy.tasks.Go(func() { defer cancel(); proxy.forwardBytes(ctx, responses, server, client) })
	<-ctx.Done()
}

// forwardBytes returns once the end of source has crossed the link. Reading and
// writing overlap, so a delay adds latency without limiting throughput.
func (proxy *Proxy) forwardBytes(ctx context.Context, flow flow, source, destination net.Conn) {
	type chunk struct {
		data     []byte
		received time.Time
	}
	queue := make(chan chunk, queueLength)
	proxy.tasks.Go(func() {
		defer close(queue)
		buffer := make([]byte, chunkSize)
		for {
			length, err := source.Read(buffer)
			select {
			case queue <- chunk{bytes.Clone(buffer[:length]), time.Now()}:
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	})
	for chunk := range queue {
		_, delay, _ := proxy.network.getState(flow)
		time.Sleep(time.Until(chunk.received.Add(delay)))
		if proxy.network.waitUntilOpen(ctx, flow) != nil {
			return
		}
		// The opposite flow reports a failed destination, once its link is open.
		_, _ = destination.Write(chunk.data)
	}
}
