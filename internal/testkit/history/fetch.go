package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// MaxResponseBytes bounds a response body after decompression.
	MaxResponseBytes = 256 << 20
	// UserAgent includes a URL because some logs throttle clients without one.
	UserAgent = "tilelog-load (+https://navarretrust.example/tilelog)"

	requestTimeout  = 10 * time.Second
	fetchTimeout    = 30 * time.Second
	endpointBackoff = 5 * time.Second
	retryInterval   = 100 * time.Millisecond
)

var errNotFound = errors.New("status 404")

// JoinURL appends path to a prefix with or without a trailing slash.
func JoinURL(prefix, path string) string {
	return strings.TrimSuffix(prefix, "/") + "/" + path
}

// fetcher downloads one log's final tree, spreading requests over the
// endpoints that answer.
type fetcher struct {
	client       *http.Client
	servers      []server
	result       *Result
	requestCount atomic.Int64
}

// server is an endpoint and its latest failure, which concurrent downloads share.
type server struct {
	Endpoint

	mutex sync.Mutex
	// The server is tried last until skipUntil, and gets no request before retryTime.
	skipUntil, retryTime time.Time
	lastError            error
}

func newFetcher(client *http.Client, endpoints []Endpoint, result *Result) *fetcher {
	servers := make([]server, len(endpoints))
	for i, endpoint := range endpoints {
		servers[i].Endpoint = endpoint
	}
	return &fetcher{client: client, servers: servers, result: result}
}

// checkAvailable returns the server's latest error if it must get no request in this round.
func (s *server) checkAvailable(round int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now := time.Now(); now.Before(s.retryTime) || round == 0 && now.Before(s.skipUntil) {
		return s.lastError
	}
	return nil
}

func (s *server) recordFailure(err error, elapsed time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastError = err
	s.skipUntil = time.Now().Add(endpointBackoff + 10*elapsed)
	if refusal, isRefusal := errors.AsType[*statusError](err); isRefusal && refusal.retryAfter > time.Until(s.retryTime) {
		s.retryTime = time.Now().Add(refusal.retryAfter)
	}
}

// statusError is a response with a status other than 200 and 404.
type statusError struct {
	status     int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	if e.retryAfter > 0 {
		return fmt.Sprintf("status %d with a Retry-After of %v", e.status, e.retryAfter)
	}
	return fmt.Sprintf("status %d", e.status)
}

// isPermanent reports whether err is a client error that a repeated request would get too.
func isPermanent(err error) bool {
	refusal, isRefusal := errors.AsType[*statusError](err)
	return isRefusal && refusal.status < http.StatusInternalServerError &&
		!slices.Contains([]int{http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests}, refusal.status)
}

// fetchPublished downloads a path that must exist. Each 404 is a violation, and
// the error is errNotFound if no endpoint then supplies the path.
func (f *fetcher) fetchPublished(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	first := int(f.requestCount.Add(1))
	permanentFailures := map[*server]bool{}
	var lastErr error
	for round := 0; ; round++ {
		missing := false
		for offset := range f.servers {
			server := &f.servers[(first+offset)%len(f.servers)]
			if permanentFailures[server] {
				continue
			}
			if err := server.checkAvailable(round); err != nil {
				lastErr = err
				continue
			}
			start := time.Now()
			body, err := f.fetchFrom(ctx, server.Endpoint, path)
			switch lastErr = err; {
			case err == nil:
				return body, nil
			case errors.Is(err, errNotFound):
				missing = true
				f.result.addViolation(RuleTileAvailable, "%v", err)
			default:
				server.recordFailure(err, time.Since(start))
			}
			if isPermanent(err) {
				permanentFailures[server] = true
			}
		}
		if missing {
			return nil, errNotFound
		}
		if len(permanentFailures) == len(f.servers) || !wait.Sleep(ctx, time.Duration(round)*retryInterval) {
			return nil, fmt.Errorf("no endpoint served %s: %w", path, errors.Join(lastErr, ctx.Err()))
		}
	}
}

func (f *fetcher) fetchFrom(ctx context.Context, endpoint Endpoint, path string) ([]byte, error) {
	url := JoinURL(endpoint.MonitoringPrefix, path)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", UserAgent)
	response, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(http.MaxBytesReader(nil, response.Body, MaxResponseBytes))
	case http.StatusNotFound:
		return nil, fmt.Errorf("GET %s: %w", url, errNotFound)
	default:
		retryAfter, _ := ParseRetryAfter(response.Header.Get("Retry-After"), response.Header.Get("Date"))
		return nil, fmt.Errorf("GET %s: %w", url, &statusError{status: response.StatusCode, retryAfter: retryAfter})
	}
}
