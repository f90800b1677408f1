package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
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
	endpoints    []Endpoint
	result       *Result
	requestCount atomic.Int64
	// skipUntil holds, per endpoint, the Unix nanosecond until which it is tried last.
	skipUntil []atomic.Int64
}

// fetchPublished downloads a path that must exist. Each 404 is a violation, and
// the error is errNotFound if no endpoint then supplies the path.
func (f *fetcher) fetchPublished(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	first := int(f.requestCount.Add(1))
	var lastErr error
	for round := 0; ; round++ {
		missing := false
		for offset := range f.endpoints {
			index := (first + offset) % len(f.endpoints)
			if round == 0 && time.Now().UnixNano() < f.skipUntil[index].Load() {
				continue
			}
			start := time.Now()
			body, err := f.fetchFrom(ctx, f.endpoints[index], path)
			switch lastErr = err; {
			case err == nil:
				return body, nil
			case errors.Is(err, errNotFound):
				missing = true
				f.result.addViolation(RuleTileAvailable, "%v", err)
			default:
				f.skipUntil[index].Store(time.Now().Add(endpointBackoff + 10*time.Since(start)).UnixNano())
			}
		}
		if missing {
			return nil, errNotFound
		}
		if !wait.Sleep(ctx, time.Duration(round)*retryInterval) {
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
		return nil, fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
}
