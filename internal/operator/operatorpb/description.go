// Package operatorpb defines the wire formats of operators' calls.
package operatorpb

import "time"

// NodeDescription is what a node says about itself, as the JSON of a Document.
type NodeDescription struct {
	// Version is the release of the running process.
	Version string `json:"version,omitempty"`
	// Waiting is empty exactly when the node is serving. It is ready if Unverified is empty too.
	Unverified        []string  `json:"unverified,omitempty"`
	Waiting           []string  `json:"waiting,omitempty"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// LogIDs and WriteSetSize are from the configuration that the node started with.
	LogIDs       [][]byte `json:"log_ids,omitempty"`
	WriteSetSize int      `json:"write_set_size,omitempty"`
	// EvidenceSourceCount counts the witnesses and the mirror. Only a sequencer node sets it.
	EvidenceSourceCount *int `json:"evidence_source_count,omitempty"`
	// LaggingEvidence describes the witnesses and mirrors that the node fails to keep current.
	LaggingEvidence []string `json:"lagging_evidence,omitempty"`
}
