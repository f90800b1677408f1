// Package topology describes the nodes of a cluster: names, roles, failure
// domains and states. It performs no I/O.
package topology

import (
	"encoding/binary"
	"slices"
	"time"
)

// NodeName identifies a node across restarts and address changes.
type NodeName string

// Role is a job that a node is configured and certified to do.
type Role string

// The roles. Only RoleSubmit and RoleSequencer hold log keys.
const (
	RoleSubmit    Role = "submit"
	RoleSequencer Role = "sequencer"
	RoleStorage   Role = "storage"
	RoleRead      Role = "read"
	RoleLock      Role = "lock"
)

// State is a node's liveness as the cluster sees it. It never affects safety.
type State string

// The node states.
const (
	// StateReady adds to StateServing that the node has verified its disk, so another node may be restored.
	StateReady State = "ready"
	// StateServing means that the node does all of its work, so another node may be restarted.
	StateServing    State = "serving"
	StateRecovering State = "recovering"
	StateDown       State = "down"
)

// IsServing reports whether s is StateServing or StateReady.
func (s State) IsServing() bool { return s == StateServing || s == StateReady }

// Node is one row of the membership table.
type Node struct {
	Name NodeName `json:"name"`
	// Host and Zone are failure domains. Nodes with one Host count as one.
	Host  string `json:"host"`
	Zone  string `json:"zone,omitempty"`
	Roles []Role `json:"roles"`
	// Address is the advertised host:port of the peer listener.
	Address string `json:"address"`
	State   State  `json:"state"`
	// Draining nodes hand over their data and roles and receive no new ones.
	Draining bool `json:"draining,omitempty"`
	// IsRebooting is set for RebootAllowance after a node went down, unless it is draining or has a fault.
	// Each registry derives it. Use KeepsCopy to decide whether the node's data is replaced.
	IsRebooting bool `json:"-"`
	// FreeBytes is the approximate free space of the data directory.
	FreeBytes uint64 `json:"free_bytes,omitempty"`
	// Fault is what a down node, whose process kept running, has reported that it waits for.
	Fault string `json:"fault,omitempty"`
	// LogIDPrefixes are the first 4 bytes of the log IDs in a storage node's file. They are unknown if empty.
	LogIDPrefixes []uint32 `json:"log_id_prefixes,omitempty"`
	// ArchiveDigest identifies the settings with which the node has started, if they keep old data tiles only in the bucket.
	ArchiveDigest string `json:"archive_digest,omitempty"`
	// ProtocolVersion is set only by the node itself. It is 0 if unknown: an earlier release drops
	// it from each record that it rewrites, and the node then publishes it again.
	ProtocolVersion int `json:"protocol_version,omitempty"`
}

// ProtocolVersion 1 understands the heads of synchronous and of suspended shards.
const ProtocolVersion = 1

// RebootAllowance is how long a node may be down before all of its copies are replaced.
const RebootAllowance = 10 * time.Minute

// KeepsCopy reports whether the node, which is down, still counts as a holder of a segment or an index
// partition that otherCopyCount other hosts have, which are neither down nor draining.
func (n Node) KeepsCopy(otherCopyCount int) bool {
	return n.IsRebooting && otherCopyCount >= CopyCount-1
}

// GetLogIDPrefix returns the element of Node.LogIDPrefixes for a log.
func GetLogIDPrefix(logID [32]byte) uint32 { return binary.BigEndian.Uint32(logID[:]) }

// LacksLog reports whether the node has published that its file lacks the log.
func (n Node) LacksLog(logID [32]byte) bool {
	return len(n.LogIDPrefixes) > 0 && !slices.Contains(n.LogIDPrefixes, GetLogIDPrefix(logID))
}

// HasRole reports whether the node runs role.
func (n Node) HasRole(role Role) bool { return slices.Contains(n.Roles, role) }
