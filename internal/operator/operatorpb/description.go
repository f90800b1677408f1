// Package operatorpb defines the wire formats of operators' calls.
package operatorpb

import (
	"time"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

// NodeDescription is what a node says about itself, as the JSON of a Document.
type NodeDescription struct {
	// Version is the release of the running process.
	Version string `json:"version,omitempty"`
	// Waiting is empty exactly when the node is serving. It is ready if Unverified is empty too.
	Unverified        []string  `json:"unverified,omitempty"`
	Waiting           []string  `json:"waiting,omitempty"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// LogIDs and WriteSetSize are from the configuration that the node runs.
	LogIDs       [][]byte `json:"log_ids,omitempty"`
	WriteSetSize int      `json:"write_set_size,omitempty"`
	// EvidenceSourceCount counts the witnesses and the mirror. Only a sequencer node sets it.
	EvidenceSourceCount *int `json:"evidence_source_count,omitempty"`
	// LaggingEvidence describes the witnesses and mirrors that the node fails to keep current.
	LaggingEvidence []string `json:"lagging_evidence,omitempty"`
	// ArchivedSegmentCount, ArchiveDamage and ArchiveProblems are the node's archive.Status.
	ArchivedSegmentCount uint64   `json:"archived_segment_count,omitempty"`
	ArchiveDamage        []string `json:"archive_damage,omitempty"`
	ArchiveProblems      []string `json:"archive_problems,omitempty"`
	// MirroredLossCount is the number of the node's lost segments that only the bucket may have.
	MirroredLossCount uint64 `json:"mirrored_loss_count,omitempty"`
	// RestartDigest is that of the configuration that the node runs.
	RestartDigest config.RestartDigest `json:"restart_digest,omitempty"`
	// ReloadState is zero for a release that loads its shards only when it starts.
	ReloadState config.ReloadState `json:"reload_state,omitzero"`
	// UnconfiguredShards are not in the configuration that the node runs, but have a head or a promise on its disk.
	UnconfiguredShards []ct.ShardName `json:"unconfigured_shards,omitempty"`
	// ReloadError says why the node does not run the file that it has now.
	ReloadError string `json:"reload_error,omitempty"`
	// ShardDigests identifies what the node advertises about each shard.
	ShardDigests map[ct.ShardName]config.ShardDigest `json:"shard_digests,omitempty"`
	// ClockTime is the node's wall clock. Earlier releases do not set it.
	ClockTime time.Time `json:"clock_time,omitzero"`
	// AmbiguousRootsRevision is the highest revision of the roots, if other files of unknown order apply too.
	AmbiguousRootsRevision config.Revision `json:"ambiguous_roots_revision,omitempty"`
	// PublicCertificateExpiry is zero without public_tls. Earlier releases do not set PublicCertificateStart.
	PublicCertificateExpiry time.Time `json:"public_certificate_expiry,omitzero"`
	PublicCertificateStart  time.Time `json:"public_certificate_start,omitzero"`
	// ACMEOrderError says why the node's last order has not replaced the certificate that it serves.
	ACMEOrderError string `json:"acme_order_error,omitempty"`
}
