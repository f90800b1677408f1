package history

import (
	"net/http"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history/stream"
)

var recordFormat = stream.Format{Name: "history", Version: 1}

// Header begins a record.
type Header struct {
	// Start is the wall clock time to which all event times are relative.
	Start time.Time
	Logs  []Log
}

// Kind is the type of a request.
type Kind uint8

// The request kinds. A client reads an issuer only after a receipt that needs it.
const (
	KindSubmission Kind = iota + 1
	KindCheckpoint
	KindTile
	KindIssuer
)

// Class is the type of a submission.
type Class uint8

// The submission classes.
const (
	ClassPrecertificate Class = iota
	ClassCertificate
	ClassOld
	ClassDuplicate
	ClassInvalid
)

// ClassNames is indexed by Class.
var ClassNames = [...]string{"precertificate", "certificate", "old", "duplicate", "invalid"}

// Event is one HTTP request and its response. Field names are part of the record format.
type Event struct {
	Kind Kind
	// Log indexes Header.Logs, and Endpoint that log's Endpoints.
	Log, Endpoint int
	// Start precedes the request and End follows the response, on a monotonic clock.
	Start, End time.Duration
	// Status is zero after a transport error or timeout.
	Status     int
	RetryAfter string
	// Date is the response's Date value, if it has a RetryAfter.
	Date string
	// Detail is a transport error, a decoding error or the start of an error response.
	Detail string

	Class Class
	// Scheduled and FirstStart are the planned and actual times of a submission's
	// first attempt. They are set, with Last, only on its last attempt.
	// FirstStart equals Start unless the attempt is a retry.
	Scheduled, FirstStart time.Duration
	Last                  bool
	// Key and ChainDigest identify the submitted entry (see DigestEntry).
	Key, ChainDigest []byte
	Receipt          *Receipt

	// Path locates a tile or issuer under the monitoring prefix.
	Path string
	// Content is a checkpoint, or the SHA-256 of a decompressed tile or issuer.
	Content []byte
}

// Receipt is the response of add-chain and add-pre-chain.
type Receipt struct {
	Version    uint8  `json:"sct_version"`
	LogID      []byte `json:"id"`
	Timestamp  uint64 `json:"timestamp"`
	Extensions []byte `json:"extensions"`
	Signature  []byte `json:"signature"`
}

// CreateRecord starts a new record. Events should be written roughly in order of End.
func CreateRecord(path string, header Header) (*stream.Writer[Event], error) {
	return stream.Create[Event](path, recordFormat, header)
}

// OpenRecord reads the header of a record. The caller must close the reader.
func OpenRecord(path string, header *Header) (*stream.Reader[Event], error) {
	return stream.Open[Event](path, recordFormat, header)
}

// IsRefusal reports whether the response has a status that CT clients retry.
func (event *Event) IsRefusal() bool {
	return event.Status == http.StatusServiceUnavailable || event.Status == http.StatusTooManyRequests ||
		event.Status == http.StatusRequestTimeout
}

// GetRetryDelay returns the delay after End that the response's Retry-After states.
func (event *Event) GetRetryDelay() (delay time.Duration, isValid bool) {
	return ParseRetryAfter(event.RetryAfter, event.Date)
}

// IsFinalError reports whether the response is an error that CT clients do not retry.
func (event *Event) IsFinalError() bool {
	return event.Status != 0 && event.Status != http.StatusOK && !event.IsRefusal()
}

// isFreezeError reports whether the log declared itself read-only.
func (event *Event) isFreezeError() bool {
	return event.Status == http.StatusForbidden && strings.HasPrefix(event.Detail, "shard_frozen")
}
