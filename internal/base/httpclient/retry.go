package httpclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"

	"navarretrust.example/tilelog/internal/base/wait"
)

const (
	// MaxRetryAfter is the longest delay for which a client waits.
	MaxRetryAfter = 5 * time.Minute

	minBackoff, maxBackoff = 250 * time.Millisecond, 4 * time.Second
	maxErrorBodyBytes      = 4 << 10
)

// StatusError is an unexpected response.
type StatusError struct {
	Code int
	// RetryAfter is zero without a valid Retry-After field.
	RetryAfter time.Duration
	Body       []byte
}

// NewStatusError reads the start of the response's body.
func NewStatusError(response *http.Response) *StatusError {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status is the error.
	return &StatusError{Code: response.StatusCode, RetryAfter: parseRetryAfter(response.Header), Body: body}
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("status %d: %.300q", e.Code, bytes.TrimSpace(e.Body))
}

// parseRetryAfter reads both forms of RFC 9110, section 10.2.3. A date is relative to the server's clock, if the response has a Date.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	serverTime, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		serverTime = time.Now()
	}
	return max(retryTime.Sub(serverTime), 0)
}

// GetRetryAfter returns the RetryAfter of the first StatusError in err, or zero.
func GetRetryAfter(err error) time.Duration {
	if refused, isRefused := errors.AsType[*StatusError](err); isRefused {
		return refused.RetryAfter
	}
	return 0
}

// IsPermanent reports whether a repetition of the request that failed with err would fail too.
func IsPermanent(err error) bool {
	refused, isRefused := errors.AsType[*StatusError](err)
	if !isRefused {
		return errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(*http.MaxBytesError)) || errors.Is(err, http.ErrSchemeMismatch)
	}
	switch refused.Code {
	case http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests:
		return false
	case http.StatusNotImplemented, http.StatusHTTPVersionNotSupported:
		return true
	default:
		return refused.Code < http.StatusInternalServerError
	}
}

// Retry repeats operation, with exponential backoff and never before Retry-After, until it returns nil or isFinal. It fails at once
// if Retry-After exceeds MaxRetryAfter or the deadline of ctx. If ctx ends, the result wraps the last error that operation reached by itself.
func Retry(ctx context.Context, operation func() (isFinal bool, err error)) error {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = minBackoff, maxBackoff
	var lastError error
	for {
		isFinal, err := operation()
		if err == nil || isFinal {
			return err
		}
		if lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		retryAfter := GetRetryAfter(err)
		if deadline, hasDeadline := ctx.Deadline(); retryAfter > MaxRetryAfter || hasDeadline && retryAfter > max(time.Until(deadline), 0) {
			return fmt.Errorf("%w; the server permits a retry only after %v", err, retryAfter)
		}
		if !wait.Sleep(ctx, max(delays.NextBackOff(), retryAfter)) {
			return fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}
