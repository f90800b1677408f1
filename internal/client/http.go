package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/client/staticlog"
)

const (
	requestTimeout = 10 * time.Second
	// maxResponseBytes admits a get-roots response with thousands of roots.
	maxResponseBytes = 16 << 20
)

// statusError is a response other than 200.
type statusError struct {
	code       int
	retryAfter time.Duration
	body       []byte
}

func (e *statusError) Error() string {
	return fmt.Sprintf("status %d: %.300q", e.code, bytes.TrimSpace(e.body))
}

// isNotCreated reports whether err is tilelog's answer for a shard that awaits its creation or cutover.
func isNotCreated(err error) bool {
	refused, isRefused := errors.AsType[*statusError](err)
	return isRefused && bytes.HasPrefix(refused.body, []byte("shard_not_created:"))
}

// sendRequest makes one attempt.
func sendRequest(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", staticlog.UserAgent)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := httpclient.Default.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	if response.StatusCode != http.StatusOK {
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
		err = &statusError{response.StatusCode, time.Duration(seconds) * time.Second, content}
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL.Redacted(), err)
	}
	return content, nil
}

// retryUntilDone repeats operation until it returns nil or a permanent error. If ctx
// ends first, the result is the last error that operation reached by itself.
func retryUntilDone(ctx context.Context, operation func() (isPermanent bool, err error)) error {
	const minDelay = 250 * time.Millisecond
	var lastError error
	for {
		isPermanent, err := operation()
		if err == nil || isPermanent {
			return err
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		delay := minDelay
		if refused, isRefused := errors.AsType[*statusError](err); isRefused {
			delay = max(delay, refused.retryAfter)
		}
		if !wait.Sleep(ctx, delay) {
			return fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}
