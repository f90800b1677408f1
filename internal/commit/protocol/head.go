package protocol

import (
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const headDomain = "head"

// Lifecycle says whether a shard accepts new entries.
type Lifecycle uint32

// The lifecycle states. The values are stored, and a shard's state only increases.
const (
	Active Lifecycle = iota
	Frozen
	// Retired is Frozen with permission to delete the shard's storage. Its lock record stays.
	Retired
)

// Importing marks the genesis head of a shard whose key belongs to another log's
// tree. No other head has it. The value is stored.
const Importing Lifecycle = 3

// Head describes the whole log after one batch. A sequencer authenticates it with
// a MAC, which is no signature: it proves nothing outside the cluster.
type Head struct {
	ct.TreeHead
	// Epoch wrote the head. It is zero in the genesis head, which only the lock holds.
	Epoch Epoch
	// Checksum covers all entry bytes, including those outside the leaf hashes.
	Checksum Checksum
	// CommittedSize was already committed when the head was written.
	CommittedSize ct.TreeSize
	Membership    Membership
	Lifecycle     Lifecycle
	// CommittedLifecycle was already committed when the head was written.
	CommittedLifecycle Lifecycle
	// StatusTimestamp is when the shard was created or imported, or else frozen. It is zero if an earlier release has written a head since.
	StatusTimestamp ct.Timestamp
	Settings        Settings
	Generation      Generation
	// IsGenerationInterrupted means that a cold start wrote the head to complete an earlier claim of
	// Generation. The head is never committed, and a takeover that adopts it must claim a new generation.
	IsGenerationInterrupted bool
	MirrorRequirement       MirrorRequirement
	Mirror                  MirrorState
	// MonitoredLocation is the last bucket in which a sequencer has seen a checkpoint for monitors, or zero. An earlier release drops it.
	MonitoredLocation LocationDigest
	// SuspendsSubmissions refuses new entries, from this head's batch on, until an operator resumes them.
	SuspendsSubmissions bool
	// PinnedCheckpoint, if it has a note, is the only checkpoint that the shard serves, and
	// it signs none. The tree was imported without proof that the log had ended there.
	PinnedCheckpoint ct.Checkpoint
	// AcceptedTimestamps has, for each member of Membership.Current, the timestamp of
	// the last head of Epoch that it had fsynced, or zero. It may be empty.
	AcceptedTimestamps []ct.Timestamp
	// JoiningMembers had acknowledged no head as members of Membership.Current. Such a node may have been
	// restored and become ready outside the write set, so an empty or older tail on it proves no loss.
	JoiningMembers WriteSet
	// Encoded is the authenticated form of the other fields, or nil for no head.
	Encoded []byte
}

// ParseHead decodes a head without authenticating it. No bytes give no head.
func ParseHead(encoded []byte) (Head, error) {
	if len(encoded) == 0 {
		return Head{}, nil
	}
	var message protocolpb.Head
	if err := parseEnvelope(encoded, &message); err != nil {
		return Head{}, fmt.Errorf("head: %w", err)
	}
	if len(message.Root) != ct.HashSize || len(message.WriteSet) == 0 {
		return Head{}, fmt.Errorf("head has a root of %d bytes and %d members", len(message.Root), len(message.WriteSet))
	}
	if mode := MirrorMode(message.Mirror.GetMode()); mode > Detaching {
		return Head{}, fmt.Errorf("head has the unknown mirror mode %d", mode)
	}
	return Head{
		TreeHead:      ct.TreeHead{Size: ct.TreeSize(message.Size), Root: ct.Hash(message.Root), Timestamp: ct.Timestamp(message.Timestamp)},
		Epoch:         ParseEpoch(message.Epoch),
		Checksum:      Checksum(message.Checksum),
		CommittedSize: ct.TreeSize(message.CommittedSize),
		Membership: Membership{
			Current: convertStrings[topology.NodeName](message.WriteSet),
			Next:    convertStrings[topology.NodeName](message.NextWriteSet),
		},
		Lifecycle:          Lifecycle(message.Lifecycle),
		CommittedLifecycle: Lifecycle(message.CommittedLifecycle),
		StatusTimestamp:    ct.Timestamp(message.StatusTimestamp),
		Generation:         parseGeneration(message.Generation),
		PinnedCheckpoint:   ParseCheckpoint(message.PinnedCheckpoint),
		AcceptedTimestamps: convertIntegers[ct.Timestamp](message.AcceptedTimestamps),
		JoiningMembers:     convertStrings[topology.NodeName](message.JoiningMembers),
		Settings:           parseSettings(message.Settings),
		Mirror:             parseMirrorState(message.Mirror),
		Encoded:            encoded,

		SuspendsSubmissions:     message.SuspendsSubmissions,
		MonitoredLocation:       LocationDigest(message.MonitoredLocationDigest),
		IsGenerationInterrupted: message.IsGenerationInterrupted,
		MirrorRequirement:       MirrorRequirement{MinTimestamp: ct.Timestamp(message.MirrorMinTimestamp), StartTimestamp: ct.Timestamp(message.MirrorStartTimestamp)},
	}, nil
}

// Authenticate returns the head with Encoded computed from the other fields.
func (h Head) Authenticate(signer *ct.Signer) Head {
	var pinned *protocolpb.Checkpoint
	if h.IsPinned() {
		pinned = EncodeCheckpoint(h.PinnedCheckpoint)
	}
	h.Encoded = encodeVersionedEnvelope(signer, headDomain, h.getEnvelopeVersion(), &protocolpb.Head{
		Epoch: h.Epoch.Encode(), Size: uint64(h.Size), Root: h.Root[:], Timestamp: uint64(h.Timestamp),
		Checksum: uint32(h.Checksum), CommittedSize: uint64(h.CommittedSize), Lifecycle: uint32(h.Lifecycle),
		WriteSet: convertStrings[string](h.Membership.Current), NextWriteSet: convertStrings[string](h.Membership.Next),
		JoiningMembers: convertStrings[string](h.JoiningMembers), CommittedLifecycle: uint32(h.CommittedLifecycle), StatusTimestamp: uint64(h.StatusTimestamp),
		AcceptedTimestamps: convertIntegers[uint64](h.AcceptedTimestamps), Settings: h.Settings.Encode(), SuspendsSubmissions: h.SuspendsSubmissions,
		Generation: h.Generation.encode(), IsGenerationInterrupted: h.IsGenerationInterrupted, PinnedCheckpoint: pinned,
		MirrorMinTimestamp: uint64(h.MirrorRequirement.MinTimestamp), MirrorStartTimestamp: uint64(h.MirrorRequirement.StartTimestamp), Mirror: h.Mirror.encode(),
		MonitoredLocationDigest: uint64(h.MonitoredLocation),
	})
	return h
}

// getEnvelopeVersion makes an earlier release refuse a head with a field that it would ignore.
func (h Head) getEnvelopeVersion() byte {
	if h.Mirror.Mode == Asynchronous && !h.SuspendsSubmissions {
		return envelopeVersion
	}
	return mirrorEnvelopeVersion
}

// IsAuthentic reports whether a holder of the log key wrote the head.
func (h Head) IsAuthentic(signer *ct.Signer) bool {
	return verifyEnvelope(signer, headDomain, h.Encoded)
}

// Exists distinguishes a head from the zero value.
func (h Head) Exists() bool { return h.Encoded != nil }

// IsCreated reports whether the head exists and is more than an import's reservation.
func (h Head) IsCreated() bool { return h.Exists() && h.Lifecycle != Importing }

// GetNextStatusTimestamp returns the StatusTimestamp of the head that follows h with lifecycle and timestamp.
func (h Head) GetNextStatusTimestamp(lifecycle Lifecycle, timestamp ct.Timestamp) ct.Timestamp {
	if h.Epoch.Counter == 0 || h.Lifecycle == Active && lifecycle != Active {
		return timestamp
	}
	return h.StatusTimestamp
}

// IsPinned reports whether the head has a PinnedCheckpoint.
func (h Head) IsPinned() bool { return h.PinnedCheckpoint.Note != nil }

// SignCheckpoint returns what a sequencer publishes once the head is committed. For a
// pinned head it has no note, and only tells the members of the commit.
func (h Head) SignCheckpoint(signer *ct.Signer) (ct.Checkpoint, error) {
	if h.IsPinned() {
		return ct.Checkpoint{TreeHead: h.TreeHead}, nil
	}
	return signer.SignCheckpoint(h.TreeHead)
}

// IsAfter orders heads by epoch and then by timestamp, which increases with every
// batch. Any head is after no head.
func (h Head) IsAfter(other Head) bool {
	if h.Epoch.Counter != other.Epoch.Counter {
		return h.Epoch.Counter > other.Epoch.Counter
	}
	return h.Timestamp > other.Timestamp || h.Exists() && !other.Exists()
}

// Covers reports whether h can be a successor of earlier, or equal to it. Every
// head covers the zero TreeHead.
func (h Head) Covers(earlier ct.TreeHead) bool {
	return h.Timestamp >= earlier.Timestamp && (earlier.Size == 0 || h.Size > earlier.Size || h.Size == earlier.Size && h.Root == earlier.Root)
}

// provesRollback reports whether h records that the reporting member had accepted a
// later head than it now holds. A member never replaces its head by an earlier one.
func (h Head) provesRollback(report Report) bool {
	index := slices.Index(h.Membership.Current, report.Member)
	if index < 0 || index >= len(h.AcceptedTimestamps) || h.AcceptedTimestamps[index] == 0 {
		return false
	}
	return Head{Epoch: h.Epoch, TreeHead: ct.TreeHead{Timestamp: h.AcceptedTimestamps[index]}}.IsAfter(report.Head)
}

func convertIntegers[To, From ~uint64](values []From) []To {
	converted := slices.Grow([]To(nil), len(values))
	for _, value := range values {
		converted = append(converted, To(value))
	}
	return converted
}

func convertStrings[To, From ~string](values []From) (converted []To) {
	for _, value := range values {
		converted = append(converted, To(value))
	}
	return converted
}
