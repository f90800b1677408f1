package load

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const maxDetailBytes = 200

// client makes HTTP/1.1 requests, one per connection at a time, and never
// retries or follows a redirect by itself.
type client struct {
	start   time.Time
	newPool func(target *url.URL) *pool
	// pools maps an origin to its *pool.
	pools sync.Map
}

type origin struct{ scheme, host string }

var buffers = sync.Pool{New: func() any { return bufio.NewReadWriter(bufio.NewReader(nil), bufio.NewWriter(nil)) }}

// newClient returns a client whose connections close when ctx ends.
func (r *run) newClient(ctx context.Context) *client {
	connectionLimit := computeConnectionLimit(len(r.logs[0].Endpoints))
	return &client{start: r.start, newPool: func(target *url.URL) *pool {
		return &pool{
			slots: make(chan struct{}, connectionLimit),
			dial:  func(deadline time.Time) (*connection, error) { return r.dialConnection(ctx, target, deadline) },
		}
	}}
}

func (c *client) getPool(target *fasthttp.URI) *pool {
	key := origin{string(target.Scheme()), string(target.Host())}
	found, isFound := c.pools.Load(key)
	if !isFound {
		found, _ = c.pools.LoadOrStore(key, c.newPool(&url.URL{Scheme: key.scheme, Host: key.host}))
	}
	return found.(*pool)
}

// roundTrip sends request and fills in the event's times, status and error detail. It reports whether the
// status is 200. A wait for a slot precedes event.Start and timeout, and counts in a submission's latency.
func (c *client) roundTrip(event *history.Event, request *fasthttp.Request, response *fasthttp.Response, timeout time.Duration) bool {
	request.Header.SetUserAgent(history.UserAgent)
	request.URI().DisablePathNormalizing = true
	connections := c.getPool(request.URI())
	connections.slots <- struct{}{}
	event.Start = time.Since(c.start)
	err := sendRequest(connections, request, response, time.Now().Add(timeout))
	event.End = time.Since(c.start)
	<-connections.slots
	if err != nil {
		event.Detail = truncateDetail([]byte(err.Error()))
		return false
	}
	if event.Status = response.StatusCode(); event.Status != http.StatusOK {
		event.RetryAfter = string(response.Header.Peek("Retry-After"))
		event.Detail = truncateDetail(response.Body())
	}
	return event.Status == http.StatusOK
}

func sendRequest(connections *pool, request *fasthttp.Request, response *fasthttp.Response, deadline time.Time) error {
	acquired, err := connections.acquireConnection(deadline)
	if err != nil {
		return err
	}
	buffer := buffers.Get().(*bufio.ReadWriter)
	defer buffers.Put(buffer)
	buffer.Reader.Reset(acquired)
	buffer.Writer.Reset(acquired)
	if err = cmp.Or(acquired.SetDeadline(deadline), request.Write(buffer.Writer), buffer.Flush()); err == nil {
		err = response.ReadLimitBody(buffer.Reader, history.MaxResponseBytes)
	}
	if err != nil || response.ConnectionClose() {
		acquired.abort()
	} else {
		connections.releaseConnection(acquired)
	}
	return err
}

func truncateDetail(detail []byte) string { return string(detail[:min(len(detail), maxDetailBytes)]) }
