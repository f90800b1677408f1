// Package s3 has a proxy that gives any S3 server the latency, the write limit and the
// outages of a remote service, and an in-memory server for measurements.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// CountsPath serves Counts.String. No bucket can have this name.
const CountsPath = "/_counts"

// Conditions describes the service that a Proxy simulates. The zero value forwards every request at once.
type Conditions struct {
	// MedianLatency and P99Latency define a log-normal delay of each request. Half of it precedes the request's effect.
	MedianLatency, P99Latency time.Duration
	// LimitsWrites answers 429 to a PUT within a second of the last one that was forwarded for its key.
	LimitsWrites bool
	// IsDown answers 503 to every request.
	IsDown bool
}

// RemoteService is the bucket that the performance goals assume.
var RemoteService = Conditions{MedianLatency: 100 * time.Millisecond, P99Latency: 400 * time.Millisecond}

// computeLatency maps a standard normal value to a delay.
func (c Conditions) computeLatency(normalValue float64) time.Duration {
	const normalP99 = 2.3263
	if c.MedianLatency <= 0 {
		return 0
	}
	sigma := math.Log(float64(max(c.P99Latency, c.MedianLatency))/float64(c.MedianLatency)) / normalP99
	return time.Duration(float64(c.MedianLatency) * math.Exp(sigma*normalValue))
}

// RequestClass groups requests. Method is LIST for a listing, and Object is a path such as "tile/data" or "mirror/ring".
type RequestClass struct{ Method, Object string }

// Count sums requests, refused ones included, and the bytes of their bodies.
type Count struct {
	Requests, ThrottledRequests, Bytes int64
	// RepeatedRequests are the PUTs with the same If-Match as the last one of their key.
	RepeatedRequests int64
}

// Counts holds the requests since the proxy's start.
type Counts map[RequestClass]Count

// SumMethod returns the total of one method.
func (counts Counts) SumMethod(method string) (total Count) {
	for class, count := range counts {
		if class.Method == method {
			total = Count{total.Requests + count.Requests, total.ThrottledRequests + count.ThrottledRequests, total.Bytes + count.Bytes, total.RepeatedRequests + count.RepeatedRequests}
		}
	}
	return total
}

// String returns one line for each class.
func (counts Counts) String() string {
	var text strings.Builder
	for _, class := range slices.SortedFunc(maps.Keys(counts), func(a, b RequestClass) int {
		return cmp.Or(cmp.Compare(a.Method, b.Method), cmp.Compare(a.Object, b.Object))
	}) {
		count := counts[class]
		fmt.Fprintf(&text, "  %-6s %-18s %9d requests %6d throttled %9.1f MB\n", class.Method, class.Object, count.Requests, count.ThrottledRequests, float64(count.Bytes)/1e6)
	}
	return text.String()
}

var objectPattern = regexp.MustCompile(`^.*/(tile/data|tile|issuer|keys|checkpoint|log\.v3\.json|mirror/[a-z]+)([/.].*)?$`)

func classifyRequest(request *http.Request) RequestClass {
	class, objectPath := RequestClass{request.Method, "other"}, request.URL.Path
	if query := request.URL.Query(); query.Has("list-type") {
		class.Method, objectPath = "LIST", query.Get("prefix")
	}
	if match := objectPattern.FindStringSubmatch(objectPath); match != nil {
		class.Object = match[1]
	}
	return class
}

// Proxy is an http.Handler. It is safe for concurrent use.
type Proxy struct {
	server http.Handler

	mutex      sync.Mutex
	conditions Conditions
	counts     Counts
	// writeTimes holds the last forwarded PUT of each key. Entries expire at nextPurge.
	writeTimes map[string]time.Time
	nextPurge  time.Time
	// expectedTags has the last If-Match of each key.
	expectedTags map[string]string
}

// NewProxy returns a proxy for server, which is a MemoryServer or the result of NewForwarder.
func NewProxy(server http.Handler, conditions Conditions) *Proxy {
	return &Proxy{server: server, conditions: conditions, counts: Counts{}, writeTimes: map[string]time.Time{}, expectedTags: map[string]string{}}
}

// NewForwarder sends each request to the server at endpoint. It keeps the Host header, which the signature covers.
func NewForwarder(endpoint string) (http.Handler, error) {
	target, err := url.Parse(endpoint)
	if err != nil {
		return nil, err
	}
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 5 * time.Second, DisableCompression: true}
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	return forwarder, nil
}

// SetConditions applies to the requests that arrive later.
func (p *Proxy) SetConditions(conditions Conditions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conditions = conditions
}

// SetDown begins or ends an outage, and keeps the other conditions.
func (p *Proxy) SetDown(isDown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conditions.IsDown = isDown
}

// GetCounts returns a copy.
func (p *Proxy) GetCounts() Counts {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.counts)
}

// ServeHTTP forwards a request that has arrived in full even if its client disconnects, as a remote service does.
func (p *Proxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == CountsPath {
		_, _ = io.WriteString(response, p.GetCounts().String())
		return
	}
	body, err := readBody(request)
	if err != nil {
		writeError(response, http.StatusBadRequest, "IncompleteBody")
		return
	}
	class := classifyRequest(request)
	conditions := p.countRequest(class, request, len(body))
	delay := conditions.computeLatency(rand.NormFloat64()) / 2
	time.Sleep(delay)
	response = &delayedResponse{ResponseWriter: response, delay: delay}
	switch {
	case conditions.IsDown:
		writeError(response, http.StatusServiceUnavailable, "ServiceUnavailable")
	case conditions.LimitsWrites && request.Method == http.MethodPut && !p.admitWrite(class, request.URL.Path):
		writeError(response, http.StatusTooManyRequests, "TooManyRequests")
	default:
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), time.Minute)
		defer cancel()
		request = request.WithContext(ctx)
		request.Body = io.NopCloser(bytes.NewReader(body))
		p.server.ServeHTTP(response, request)
	}
}

func (p *Proxy) countRequest(class RequestClass, request *http.Request, bodyBytes int) Conditions {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := p.counts[class]
	count.Requests++
	count.Bytes += int64(bodyBytes)
	if tag := request.Header.Get("If-Match"); tag != "" && request.Method == http.MethodPut {
		if p.expectedTags[request.URL.Path] == tag {
			count.RepeatedRequests++
		}
		p.expectedTags[request.URL.Path] = tag
	}
	p.counts[class] = count
	return p.conditions
}

func (p *Proxy) admitWrite(class RequestClass, key string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.After(p.nextPurge) {
		maps.DeleteFunc(p.writeTimes, func(_ string, writeTime time.Time) bool { return now.Sub(writeTime) >= time.Second })
		p.nextPurge = now.Add(time.Second)
	}
	if now.Sub(p.writeTimes[key]) < time.Second {
		count := p.counts[class]
		count.ThrottledRequests++
		p.counts[class] = count
		return false
	}
	p.writeTimes[key] = now
	return true
}

// delayedResponse sleeps before the first part of the response.
type delayedResponse struct {
	http.ResponseWriter
	delay time.Duration
}

func (r *delayedResponse) sleepOnce() {
	time.Sleep(r.delay)
	r.delay = 0
}

func (r *delayedResponse) WriteHeader(statusCode int) {
	r.sleepOnce()
	r.ResponseWriter.WriteHeader(statusCode)
}

func (r *delayedResponse) Write(content []byte) (int, error) {
	r.sleepOnce()
	return r.ResponseWriter.Write(content)
}

func readBody(request *http.Request) ([]byte, error) {
	const maxPreallocatedBytes = 64 << 20
	if request.ContentLength < 0 || request.ContentLength > maxPreallocatedBytes {
		return io.ReadAll(request.Body)
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	return body, err
}

func writeError(response http.ResponseWriter, statusCode int, code string) {
	response.Header().Set("Content-Type", "application/xml")
	response.WriteHeader(statusCode)
	fmt.Fprintf(response, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, http.StatusText(statusCode))
}
