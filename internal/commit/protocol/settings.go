package protocol

import (
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Revision orders versions of the cluster's configuration.
type Revision uint64

// UnixSeconds is a time with the resolution of a certificate's validity period.
type UnixSeconds int64

// Settings is the configuration that affects a shard's history. The settings in force are
// those of its latest head; a node's file only proposes them.
type Settings struct {
	Revision Revision
	// WriteSetSize is 2f+1.
	WriteSetSize int
	// No entry has the timestamp FreezeTime or a later one, unless it is zero.
	FreezeTime ct.Timestamp
	// WaitsForMirror is the mode that the shard should have. Head.Mirror has the one in force.
	WaitsForMirror bool
	// The remaining fields say which certificates the shard accepts.
	NotAfterStart, NotAfterLimit     UnixSeconds
	RejectExpired, RequireServerAuth bool
}

// Exists distinguishes settings from the zero value, which heads of format version 1 have.
func (s Settings) Exists() bool { return s.WriteSetSize != 0 }

// SelectSettings returns the values that a majority of writeSet proposes, or else current. Their
// revision is the highest that such a majority has reached: not every revision restarts the nodes.
// A proposal of an earlier revision than current comes from a restored file, and does not count.
func SelectSettings(current Settings, writeSet WriteSet, reports Reports) Settings {
	for _, member := range writeSet {
		candidate := reports.Get(member).ProposedSettings
		supportsCandidate := func(other topology.NodeName) bool {
			proposed := reports.Get(other).ProposedSettings
			proposed.Revision = min(proposed.Revision, candidate.Revision)
			return proposed == candidate
		}
		if candidate.Exists() && candidate.Revision >= current.Revision && writeSet.Count(supportsCandidate) >= writeSet.Majority() {
			current = candidate
		}
	}
	return current
}

// Encode converts to the wire form.
func (s Settings) Encode() *protocolpb.Settings {
	if !s.Exists() {
		return nil
	}
	return &protocolpb.Settings{
		Revision: uint64(s.Revision), WriteSetSize: uint32(s.WriteSetSize), FreezeTime: uint64(s.FreezeTime),
		NotAfterStart: int64(s.NotAfterStart), NotAfterLimit: int64(s.NotAfterLimit), RejectExpired: s.RejectExpired, RequireServerAuth: s.RequireServerAuth,
		WaitsForMirror: s.WaitsForMirror,
	}
}

func parseSettings(message *protocolpb.Settings) Settings {
	return Settings{
		Revision: Revision(message.GetRevision()), WriteSetSize: int(message.GetWriteSetSize()), FreezeTime: ct.Timestamp(message.GetFreezeTime()),
		NotAfterStart: UnixSeconds(message.GetNotAfterStart()), NotAfterLimit: UnixSeconds(message.GetNotAfterLimit()),
		RejectExpired: message.GetRejectExpired(), RequireServerAuth: message.GetRequireServerAuth(), WaitsForMirror: message.GetWaitsForMirror(),
	}
}
