// Package ports reserves loopback TCP ports for processes that bind them later,
// and repeatedly. Port 0 cannot do that: the kernel may give a stopped node's
// ephemeral port to any outgoing connection.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// BlockSize is the number of ports in a block, its lock port included.
const BlockSize = 100

// The range ends below 16384, where the ephemeral range of some systems starts.
const (
	firstPort  = 12000
	blockCount = 43
)

// Allocator owns blocks of ports. It excludes other allocators, in any process,
// by listening on the first port of each block. The zero value is usable.
type Allocator struct {
	locks       []net.Listener
	next, limit int
}

// FormatAddress returns the loopback address of port.
func FormatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// Reserve returns the first of count consecutive ports.
func (allocator *Allocator) Reserve(count int) (int, error) {
	if count >= BlockSize {
		return 0, fmt.Errorf("port count %d exceeds %d", count, BlockSize-1)
	}
	if allocator.next+count > allocator.limit {
		if err := allocator.lockBlock(); err != nil {
			return 0, err
		}
	}
	allocator.next += count
	return allocator.next - count, nil
}

func (allocator *Allocator) lockBlock() error {
	var err error
	for _, block := range rand.Perm(blockCount) {
		port := firstPort + block*BlockSize
		var lock net.Listener
		if lock, err = net.Listen("tcp", FormatAddress(port)); err == nil {
			allocator.locks = append(allocator.locks, lock)
			allocator.next, allocator.limit = port+1, port+BlockSize
			return nil
		}
	}
	return fmt.Errorf("all %d port blocks from %d are in use: %w", blockCount, firstPort, err)
}

// Close releases every port.
func (allocator *Allocator) Close() {
	for _, lock := range allocator.locks {
		_ = lock.Close()
	}
	*allocator = Allocator{}
}
