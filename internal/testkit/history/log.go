// Package history defines the record of a load test's requests and responses,
// and checks such records against a log's promises. It shares no tree or
// protocol code with the server.
package history

import "time"

// Log describes one static-ct-api log (one shard).
type Log struct {
	Name string `json:"name"`
	// Origin is the first line of the log's checkpoints. If it is empty, the
	// checker takes it from the final checkpoint.
	Origin string `json:"origin"`
	// PublicKey is a DER SubjectPublicKeyInfo.
	PublicKey     []byte     `json:"public_key"`
	NotAfterStart time.Time  `json:"not_after_start"`
	NotAfterLimit time.Time  `json:"not_after_limit"`
	Endpoints     []Endpoint `json:"endpoints"`
}

// Endpoint is one node or load balancer that serves a log.
type Endpoint struct {
	Name             string `json:"name"`
	SubmissionPrefix string `json:"submission_prefix"`
	MonitoringPrefix string `json:"monitoring_prefix"`
}

// Gap is an interval in which a new valid submission to a log was pending and
// none received a receipt.
type Gap struct {
	Log     string    `json:"log"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`
}
