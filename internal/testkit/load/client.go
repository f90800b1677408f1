package load

import (
	"bufio"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"navarretrust.example/tilelog/internal/testkit/history"
)

const maxDetailBytes = 200

// client makes HTTP/1.1 requests, one per connection at a time, or HTTP/2 requests.
// It never retries or follows a redirect by itself.
type client struct {
	start     time.Time
	newPool   func(target *url.URL) *pool
	onConnect func()
	// pools maps an origin, and each prefix that has been used, to its *pool.
	pools sync.Map
	// transports has an element for each instance, and replaces pools, if the client speaks HTTP/2.
	transports []*http.Transport
}

type origin struct{ scheme, host string }

// call describes a request. It is encoded only once it has a connection, so that a backlog takes little memory.
type call struct {
	prefix, path string
	timeout      time.Duration
	// abandonment, if positive, is the offset from the start of the run at which the request ends, even while it waits for a slot.
	abandonment time.Duration
	// instance selects the idle connections.
	instance int
	// completeRequest, if set, adds to a GET request without a body.
	completeRequest func(*fasthttp.Request)
}

// writeBufferBytes lets an ordinary submission take one system call.
const writeBufferBytes = 16 << 10

var (
	readers = sync.Pool{New: func() any { return bufio.NewReader(nil) }}
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}
)

// newClient returns a client whose connections close when ctx ends. instanceCount is as Options.Instances.
func (r *run) newClient(ctx context.Context, instanceCount int) *client {
	endpointCount := len(r.logs[0].Endpoints)
	slotCount := computeConnectionLimit(endpointCount)
	idleLimit := slotCount
	if instanceCount > 0 {
		// Other instances' idle connections occupy ports too. They get at most half.
		idleLimit = min((idleConnectionsPerInstance+endpointCount-1)/endpointCount, slotCount/2/instanceCount)
		slotCount -= (instanceCount - 1) * idleLimit
	}
	c := &client{start: r.start, onConnect: func() {}}
	c.newPool = func(target *url.URL) *pool {
		return &pool{
			slots: make(chan struct{}, slotCount), isCA: instanceCount > 0, instances: make([]instanceConnections, max(instanceCount, 1)), idleLimit: idleLimit,
			dial: func(deadline time.Time) (*connection, error) {
				opened, err := r.dialConnection(ctx, target, deadline)
				if err == nil {
					c.onConnect()
				}
				return opened, err
			},
		}
	}
	if r.options.HTTP2 {
		c.transports = r.newTransports(ctx, max(instanceCount, 1), func() { c.onConnect() })
	}
	return c
}

func (c *client) getPool(prefix string) *pool {
	found, isFound := c.pools.Load(prefix)
	if !isFound {
		target, _ := url.Parse(prefix) // checkEndpoints has parsed it.
		found, _ = c.pools.LoadOrStore(origin{target.Scheme, target.Host}, c.newPool(target))
		c.pools.Store(prefix, found)
	}
	return found.(*pool)
}

// roundTrip sends request and fills in the event's times, status and error detail. It reports whether the
// status is 200. A wait for a slot precedes event.Start and the timeout, and counts in a submission's latency.
func (c *client) roundTrip(event *history.Event, request call, response *fasthttp.Response) bool {
	send := c.sendHTTP2Request
	if c.transports == nil {
		connections := c.getPool(request.prefix)
		connections.slots <- struct{}{}
		defer func() { <-connections.slots }()
		send = connections.sendRequest
	}
	event.Start = time.Since(c.start)
	if request.abandonment > 0 {
		request.timeout = min(request.timeout, request.abandonment-event.Start)
	}
	err := os.ErrDeadlineExceeded
	if request.timeout > 0 {
		err = send(request, response)
	}
	event.End = time.Since(c.start)
	if err != nil {
		event.Detail = truncateDetail([]byte(err.Error()))
		return false
	}
	if event.Status = response.StatusCode(); event.Status != http.StatusOK {
		if event.RetryAfter = string(response.Header.Peek("Retry-After")); event.RetryAfter != "" {
			event.Date = string(response.Header.Peek("Date"))
		}
		event.Detail = truncateDetail(response.Body())
	}
	return event.Status == http.StatusOK
}

func (p *pool) sendRequest(request call, response *fasthttp.Response) error {
	deadline := time.Now().Add(request.timeout)
	acquired, err := p.acquireConnection(request.instance, deadline)
	if err != nil {
		return err
	}
	if err = cmp.Or(acquired.SetDeadline(deadline), request.writeTo(acquired)); err == nil {
		reader := readers.Get().(*bufio.Reader)
		reader.Reset(acquired)
		err = response.ReadLimitBody(reader, history.MaxResponseBytes)
		readers.Put(reader)
	}
	if err != nil || response.ConnectionClose() {
		acquired.abort()
	} else {
		p.releaseConnection(request.instance, acquired)
	}
	return err
}

func (c call) writeTo(output *connection) error {
	request, writer := fasthttp.AcquireRequest(), writers.Get().(*bufio.Writer)
	defer fasthttp.ReleaseRequest(request)
	defer writers.Put(writer)
	c.encodeRequest(request)
	writer.Reset(output)
	return cmp.Or(request.Write(writer), writer.Flush())
}

func (c call) encodeRequest(request *fasthttp.Request) {
	request.SetRequestURI(history.JoinURL(c.prefix, c.path))
	request.Header.SetUserAgent(history.UserAgent)
	request.URI().DisablePathNormalizing = true
	if c.completeRequest != nil {
		c.completeRequest(request)
	}
}

func truncateDetail(detail []byte) string { return string(detail[:min(len(detail), maxDetailBytes)]) }
