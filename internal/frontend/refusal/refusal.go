// Package refusal writes and counts the error responses of the public API.
//
// CT clients treat 500, 502 and 504 as final, so those are never sent: an error
// that is not known to be the client's is 503 with Retry-After: 1.
package refusal

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/format/ct"
)

// Cause is the stable name of a refusal, in the response body and in metrics.
type Cause string

// Endpoint is the metric label of a group of URLs, such as "add-chain".
type Endpoint string

// OtherEndpoint labels the URLs that belong to no API.
const OtherEndpoint Endpoint = "other"

// Kind is a cause with its HTTP status.
type Kind struct {
	Status int
	Cause  Cause
}

// The kinds of refusal, apart from those of chain validation. docs/api.md
// describes each.
var (
	MalformedRequest = Kind{http.StatusBadRequest, "malformed_request"}
	ShardFrozen      = Kind{http.StatusForbidden, "shard_frozen"}
	UnknownShard     = Kind{http.StatusNotFound, "unknown_shard"}
	UnknownEndpoint  = Kind{http.StatusNotFound, "unknown_endpoint"}
	NotFound         = Kind{http.StatusNotFound, "not_found"}
	MethodNotAllowed = Kind{http.StatusMethodNotAllowed, "method_not_allowed"}
	RequestTimeout   = Kind{http.StatusRequestTimeout, "request_timeout"}
	BodyTooLarge     = Kind{http.StatusRequestEntityTooLarge, "body_too_large"}
	ClientLimit      = Kind{http.StatusTooManyRequests, "client_limit"}
	RateLimit        = Kind{http.StatusTooManyRequests, "rate_limit"}
	HeaderTooLarge   = Kind{http.StatusRequestHeaderFieldsTooLarge, "header_too_large"}

	MemoryLimit          = Kind{http.StatusServiceUnavailable, "memory_limit"}
	ConnectionLimit      = Kind{http.StatusServiceUnavailable, "connection_limit"}
	QueueDelay           = Kind{http.StatusServiceUnavailable, "queue_delay"}
	Canceled             = Kind{http.StatusServiceUnavailable, "canceled"}
	RoleMissing          = Kind{http.StatusServiceUnavailable, "role_missing"}
	IndexUnavailable     = Kind{http.StatusServiceUnavailable, "index_unavailable"}
	DuplicateUnverified  = Kind{http.StatusServiceUnavailable, "duplicate_unverified"}
	SequencerUnavailable = Kind{http.StatusServiceUnavailable, "sequencer_unavailable"}
	SequencerOverloaded  = Kind{http.StatusServiceUnavailable, "sequencer_overloaded"}
	ShardNotCreated      = Kind{http.StatusServiceUnavailable, "shard_not_created"}
	ShardSuspended       = Kind{http.StatusServiceUnavailable, "shard_suspended"}
	MirrorStale          = Kind{http.StatusServiceUnavailable, "mirror_stale"}
	NoMajority           = Kind{http.StatusServiceUnavailable, "no_majority"}
	Unavailable          = Kind{http.StatusServiceUnavailable, "unavailable"}
)

// SetHeader adds the caching and retry fields of this kind to header.
func (k Kind) SetHeader(header http.Header) {
	header.Set("Cache-Control", "no-store")
	if k.Status == http.StatusServiceUnavailable || k.Status == http.StatusTooManyRequests {
		header.Set("Retry-After", "1")
	}
}

// Error is an error that determines its HTTP response.
type Error struct {
	Kind
	detail error
}

// Wrap returns a refusal of this kind that wraps detail.
func (k Kind) Wrap(detail error) error { return &Error{Kind: k, detail: detail} }

// Errorf returns a refusal of this kind. Quote client input with %q.
func (k Kind) Errorf(format string, arguments ...any) error {
	return k.Wrap(fmt.Errorf(format, arguments...))
}

func (e *Error) Error() string { return e.detail.Error() }
func (e *Error) Unwrap() error { return e.detail }

// GetKind returns Unavailable for an err that wraps no *Error.
func GetKind(err error) Kind {
	if refused, ok := errors.AsType[*Error](err); ok {
		return refused.Kind
	}
	return Unavailable
}

// NewUnknownShard refuses a shard that is not configured.
func NewUnknownShard(shard ct.ShardName) error {
	return UnknownShard.Errorf("this log has no shard %.200q", shard)
}

// NewTimeout refuses a request of which part did not arrive by deadline. A deadline
// that is noticed late implicates the node, which may have been paused.
func NewTimeout(part string, deadline time.Time) error {
	const maxTimerDelay = 250 * time.Millisecond
	if time.Since(deadline) > maxTimerDelay {
		return Unavailable.Errorf("the node stalled while reading the request %s", part)
	}
	return RequestTimeout.Errorf("the request %s did not arrive in time", part)
}

// RequireMethod refuses any method but allowed. GET implies HEAD.
func RequireMethod(response http.ResponseWriter, request *http.Request, allowed string) error {
	if request.Method == allowed || allowed == http.MethodGet && request.Method == http.MethodHead {
		return nil
	}
	if allowed == http.MethodGet {
		allowed = "GET, HEAD"
	}
	response.Header().Set("Allow", allowed)
	return MethodNotAllowed.Errorf("method is %q, expected %s", request.Method, allowed)
}

// Writer sends refusals.
type Writer struct{ refusals *prometheus.CounterVec }

// NewWriter registers tilelog_http_refusals_total.
func NewWriter(registerer prometheus.Registerer) *Writer {
	return &Writer{refusals: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "tilelog_http_refusals_total",
		Help: "Error responses of the public API.",
	}, []string{"endpoint", "code", "cause"})}
}

// Count records a refusal, and returns its kind and the message "cause: detail".
func (w *Writer) Count(endpoint Endpoint, err error) (kind Kind, message string) {
	kind = GetKind(err)
	w.refusals.WithLabelValues(string(endpoint), strconv.Itoa(kind.Status), string(kind.Cause)).Inc()
	return kind, string(kind.Cause) + ": " + err.Error()
}

// Write counts a refusal and sends its message as plain text.
func (w *Writer) Write(response http.ResponseWriter, endpoint Endpoint, err error) {
	kind, message := w.Count(endpoint, err)
	kind.SetHeader(response.Header())
	http.Error(response, message, kind.Status)
}
