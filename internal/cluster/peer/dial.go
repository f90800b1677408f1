package peer

import (
	"context"
	"net"
	"time"
)

const (
	firstRedialDelay      = 20 * time.Millisecond
	defaultRedialInterval = 100 * time.Millisecond
	// SlowRedialInterval is for nodes that no commit waits for. Thousands of them
	// must not flood a peer that is down or slow with connection attempts.
	SlowRedialInterval = 2 * time.Second
	connectTimeout     = time.Second
)

// dialStaggered starts a TCP connection attempt every redialInterval and returns
// the first result. The kernel repeats a lost SYN only after a second, which
// would delay recovery from a partition by as much.
func dialStaggered(ctx context.Context, address string, redialInterval time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	type result struct {
		connection net.Conn
		err        error
	}
	results := make(chan result)
	for {
		go func() {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					connection.Close()
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(redialInterval):
		}
	}
}
