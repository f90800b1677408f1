package operatorpb

import (
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/sequencer/verdict"
	"navarretrust.example/tilelog/internal/format/ct"
)

// SourcesDescription is what the witnesses and the mirror of one node hold of a shard.
type SourcesDescription struct {
	Evidence verdict.Evidence `json:"evidence"`
	// Error names the sources that did not answer. IsPartial means that it is a verdict.ErrPartialEvidence.
	Error     string `json:"error,omitempty"`
	IsPartial bool   `json:"is_partial,omitempty"`
	// Ring is nil if the mirror has none, or if RingError is set.
	Ring      *RingDescription `json:"ring,omitempty"`
	RingError string           `json:"ring_error,omitempty"`
}

// RingDescription is the end of a mirror's ring.
type RingDescription struct {
	ID protocol.RingID `json:"id,string"`
	// EncodedHead was authenticated by the node.
	EncodedHead []byte               `json:"head"`
	Restriction protocol.Restriction `json:"restriction"`
	// RestoreEvidence, unless empty, says why the bucket appears to have been restored.
	RestoreEvidence string `json:"restore_evidence,omitempty"`
	// IsComplete means that the bucket holds every entry of the head.
	IsComplete bool `json:"is_complete"`
}

// MirroredShard is what the mirror holds of a shard that a node does not know as created.
type MirroredShard struct {
	TreeSize ct.TreeSize `json:"tree_size"`
	// IsWritable means that the ring is open and complete, so that `tilelog recover --from-mirror` applies.
	IsWritable bool `json:"is_writable"`
}

// FindMirroredShard returns nil unless a cluster has written the shard to the mirror. A
// checkpoint alone does not show that, because it may be that of a log which will be imported.
func (d SourcesDescription) FindMirroredShard() *MirroredShard {
	var shard *MirroredShard
	if mirror := d.Evidence.Mirror; mirror != nil && (mirror.Generation.Number > 0 || mirror.Signed.Timestamp > 0) {
		shard = &MirroredShard{TreeSize: max(mirror.Signed.Size, mirror.Complete.Size)}
	}
	if head := d.Ring.GetHead(); head.Exists() && (shard == nil || head.Size >= shard.TreeSize) {
		shard = &MirroredShard{TreeSize: head.Size, IsWritable: head.Mirror.Mode == protocol.Synchronous && d.Ring.IsComplete}
	}
	return shard
}

// GetHead returns no head for a nil r, or for a head that this release cannot parse.
func (r *RingDescription) GetHead() (head protocol.Head) {
	if r != nil {
		head, _ = protocol.ParseHead(r.EncodedHead)
	}
	return head
}
