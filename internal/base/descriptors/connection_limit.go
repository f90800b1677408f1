package descriptors

import (
	"math"
	"net"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

const (
	// Each of the three internal ports gets 1/connectionDivisor of the descriptors, and the public port half.
	connectionDivisor = 16
	// maxConnections lets every node of the largest cluster start a handshake at once.
	maxConnections = 4096
)

// GetLimit returns the number of descriptors that the process may open.
func GetLimit() uint64 {
	var limits unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limits) // It fails only for an invalid argument.
	return limits.Cur
}

// ConnectionLimit bounds the unauthenticated connections of one port. It closes the oldest,
// because refusing the newest would let idle connections exclude the cluster's own.
type ConnectionLimit struct {
	maxCount    int
	mutex       sync.Mutex
	connections *simplelru.LRU[net.Conn, struct{}]
}

// NewConnectionLimit derives the limit from GetLimit.
func NewConnectionLimit() *ConnectionLimit {
	connections, _ := simplelru.NewLRU[net.Conn, struct{}](math.MaxInt, nil) // It fails only for a size below 1.
	return &ConnectionLimit{maxCount: int(min(maxConnections, 1+GetLimit()/connectionDivisor)), connections: connections}
}

// Add counts connection as the newest, until Remove. Call it before the port accepts the next one.
func (l *ConnectionLimit) Add(connection net.Conn) {
	var oldest net.Conn
	l.mutex.Lock()
	if l.connections.Add(connection, struct{}{}); l.connections.Len() > l.maxCount {
		oldest, _, _ = l.connections.RemoveOldest()
	}
	l.mutex.Unlock()
	if oldest != nil {
		_ = oldest.Close() // Its owner gets the error.
	}
}

// Remove is for a connection that is authenticated or closed. It is idempotent.
func (l *ConnectionLimit) Remove(connection net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections.Remove(connection)
}
