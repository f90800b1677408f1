package load

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const maxDetailBytes = 200

// client makes HTTP/1.1 requests, one per connection at a time, and never
// retries or follows a redirect by itself.
type client struct {
	start     time.Time
	endpoints []*fasthttp.Client
}

// newClient returns a client whose connections close when ctx ends.
func (r *run) newClient(ctx context.Context) *client {
	result := &client{start: r.start}
	for range r.logs[0].Endpoints {
		result.endpoints = append(result.endpoints, &fasthttp.Client{
			Name:                      history.UserAgent,
			TLSConfig:                 r.options.TLS,
			MaxConnsPerHost:           2 * maxPendingSubmissions,
			MaxIdemponentCallAttempts: 1,
			MaxResponseBodySize:       history.MaxResponseBytes,
			ConnPoolStrategy:          fasthttp.LIFO,
			DisablePathNormalizing:    true,
			DialTimeout: func(address string, timeout time.Duration) (net.Conn, error) {
				connection, err := dialScoped(ctx, address, timeout)
				if err != nil {
					return nil, err
				}
				// The TLS handshake runs within the first write, before fasthttp sets a read deadline.
				return connection, connection.SetReadDeadline(time.Now().Add(timeout))
			},
		})
	}
	return result
}

// roundTrip sends request to event.Endpoint and fills in the event's times,
// status and error detail. It reports whether the status is 200.
func (c *client) roundTrip(event *history.Event, request *fasthttp.Request, response *fasthttp.Response, timeout time.Duration) bool {
	pool := c.endpoints[event.Endpoint]
	event.Start = time.Since(c.start)
	err := pool.DoTimeout(request, response, timeout)
	event.End = time.Since(c.start)
	if err != nil {
		event.Detail = truncateDetail([]byte(err.Error()))
		if !errors.Is(err, fasthttp.ErrTimeout) {
			// The pool does not notice that the server closed its idle connections.
			pool.CloseIdleConnections()
		}
		return false
	}
	if event.Status = response.StatusCode(); event.Status != http.StatusOK {
		event.RetryAfter = string(response.Header.Peek("Retry-After"))
		event.Detail = truncateDetail(response.Body())
	}
	return event.Status == http.StatusOK
}

func truncateDetail(detail []byte) string { return string(detail[:min(len(detail), maxDetailBytes)]) }

// scopedConnection closes when a context ends.
type scopedConnection struct {
	net.Conn
	detach func() bool
}

func dialScoped(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return scopedConnection{connection, context.AfterFunc(ctx, func() { _ = connection.Close() })}, nil
}

func (connection scopedConnection) Close() error {
	connection.detach()
	return connection.Conn.Close()
}
