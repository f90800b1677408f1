package operatorpb

import (
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/traffic"
)

// Observations is what a diagnosis needs from a node beyond its NodeDescription.
type Observations struct {
	// Shards is in the order of NodeDescription.LogIDs.
	Shards      []ShardDescription `json:"shards,omitempty"`
	Submissions traffic.Report     `json:"submissions,omitzero"`
	Reads       traffic.Report     `json:"reads,omitzero"`
	// UnreachableLockPorts has the lock address of each voter to which the node cannot connect.
	UnreachableLockPorts map[topology.NodeName]string `json:"unreachable_lock_ports,omitempty"`
	// HasHealthCheck means that a trusted proxy has checked the node in this boot.
	HasHealthCheck bool `json:"has_health_check,omitempty"`
	// HealthCheckAge counts from the start of the boot if there was no check. It is zero without a public listener.
	HealthCheckAge time.Duration `json:"health_check_age_nanoseconds,omitempty"`
	// UnplannedBootCount counts the recent starts that followed no requested stop.
	UnplannedBootCount int `json:"unplanned_boot_count,omitempty"`
	// RootsErrors has the error of each failing step in updating the accepted roots.
	RootsErrors []string `json:"roots_errors,omitempty"`
}

// ShardDescription is what a node knows of a shard without asking another node.
type ShardDescription struct {
	Name ct.ShardName `json:"name"`
	// HeadTimestamp, WriteSet, NextWriteSet and MirrorMode are those of the node's own head, if it has one.
	HeadTimestamp ct.Timestamp        `json:"head_timestamp,omitempty"`
	WriteSet      protocol.WriteSet   `json:"write_set,omitempty"`
	NextWriteSet  protocol.WriteSet   `json:"next_write_set,omitempty"`
	MirrorMode    protocol.MirrorMode `json:"mirror_mode,omitempty"`
	// IsRecovered means that the node has accepted a head since its start.
	IsRecovered bool `json:"is_recovered,omitempty"`
	// IsStale means that the node's replica is empty, or was found to be copied or damaged.
	IsStale bool `json:"is_stale,omitempty"`
	// HasDifferentSettings compares the node's file with the replicated settings.
	HasDifferentSettings bool `json:"has_different_settings,omitempty"`
	// Only a node with the sequencer role sets the remaining fields.
	TakeoverError       string         `json:"takeover_error,omitempty"`
	TakeoverReason      verdict.Reason `json:"takeover_reason,omitempty"`
	LacksClockAgreement bool           `json:"lacks_clock_agreement,omitempty"`
	MirrorStatus
	// Mirrored is set if the node knows of no creation or import of the shard, although the mirror has it.
	Mirrored *MirroredShard `json:"mirrored,omitempty"`
	// IsMirrorUnread means that Mirrored may yet be set, because the mirror has not answered this node.
	IsMirrorUnread bool `json:"is_mirror_unread,omitempty"`
}

// MirrorStatus is known only to a shard's serving sequencer.
type MirrorStatus struct {
	// EntryObstacle says why a shard that should be synchronous is not yet.
	EntryObstacle string `json:"mirror_entry_obstacle,omitempty"`
	// IsBucketComplete is nil unless commits wait for the mirror. True means that the bucket has every committed entry.
	IsBucketComplete *bool `json:"bucket_complete,omitempty"`
}

// IsBucketIncomplete is false if the bucket's state is unknown.
func (s MirrorStatus) IsBucketIncomplete() bool {
	return s.IsBucketComplete != nil && !*s.IsBucketComplete
}
