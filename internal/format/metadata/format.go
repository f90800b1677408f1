// Package metadata builds the JSON files in which an operator describes its logs to
// browsers: Chrome's log_schema_v2.json and operator_list_schema_v1.json.
package metadata

import "time"

const (
	// LogPath is the path of a Log below its shard's prefix.
	LogPath = "log.v3.json"
	// OperatorListPath is the path of the OperatorList below a node's URL.
	OperatorListPath = "operator-list.json"

	// StaticAPI is the value of Log.Specification for c2sp.org/static-ct-api.
	StaticAPI = "static-ct-api"
)

// Status says whether a log accepts submissions.
type Status string

// The statuses.
const (
	Active   Status = "active"
	ReadOnly Status = "readonly"
	Inactive Status = "inactive"
)

// OperatorList lists the URLs of an operator's Log files.
type OperatorList struct {
	Schema       string   `json:"$schema"`
	OperatorName string   `json:"operator_name"`
	Logs         []string `json:"logs"`
	// ShardNames is an extension, with the ShardName of each element of Logs.
	ShardNames []string `json:"tilelog_shard_names,omitempty"`
}

// Log describes one shard.
type Log struct {
	Schema string `json:"$schema"`
	ID     []byte `json:"log_id"`
	// Key is a DER SubjectPublicKeyInfo.
	Key                  []byte          `json:"key"`
	FriendlyName         string          `json:"friendly_name"`
	Specification        string          `json:"log_spec"`
	MaxMergeDelaySeconds int             `json:"mmd_seconds"`
	IntendedUse          string          `json:"intended_use"`
	IsTLSOnly            bool            `json:"tls_only"`
	Interval             Interval        `json:"temporal_interval"`
	Status               Status          `json:"status,omitempty"`
	StatusTime           time.Time       `json:"status_timestamp,omitzero"`
	PlannedChanges       []PlannedChange `json:"planned_changes,omitempty"`
	Submission           Endpoint        `json:"submission_endpoint"`
	Monitoring           Endpoint        `json:"monitoring_endpoint"`
	FinalTreeHead        *TreeHead       `json:"final_tree_head,omitempty"`
	Software             Software        `json:"log_software"`
	// ShardName is an extension. Every node serves the shard at /ShardName/, whatever its origin.
	ShardName string `json:"tilelog_shard_name,omitempty"`
	// IsNotCreated is an extension. It distinguishes an Inactive shard that awaits its creation from a retired one.
	IsNotCreated bool `json:"tilelog_not_created,omitempty"`

	// These repeat fields under their names in browsers' version 3 log lists, which monitors read.
	Description   string `json:"description"`
	SubmissionURL string `json:"submission_url"`
	MonitoringURL string `json:"monitoring_url"`
	MaxMergeDelay int    `json:"mmd"`
}

// PlannedChange announces a later Status.
type PlannedChange struct {
	Status Status    `json:"new_status"`
	Time   time.Time `json:"effective_date"`
}

// Interval is the range of NotAfter values that a log accepts.
type Interval struct {
	Start time.Time `json:"start_inclusive"`
	End   time.Time `json:"end_exclusive"`
}

// Contains reports whether instant is in [Start, End).
func (i Interval) Contains(instant time.Time) bool {
	return !instant.Before(i.Start) && instant.Before(i.End)
}

// Endpoint is a submission or monitoring prefix.
type Endpoint struct {
	URL string `json:"url"`
}

// TreeHead is the tree of a log that accepts no more entries.
type TreeHead struct {
	Root []byte `json:"sha256_root_hash"`
	Size uint64 `json:"tree_size"`
}

// Software names the server.
type Software struct {
	Name string `json:"name"`
}
