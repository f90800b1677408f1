package protocol

import (
	"cmp"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const restrictionDomain = "restriction"

// Restriction is what signed checkpoints have proved about a shard. The lock record holds it,
// so it binds every node. The members store it too, so it outlasts a rollback of the lock.
type Restriction struct {
	// ForkReason, unless empty, forbids every later commit.
	ForkReason string
	// RequiredHead forbids adopting a tail that does not cover it. A commit clears it in the lock.
	RequiredHead ct.TreeHead
}

// Merge returns the stricter value of each field.
func (r Restriction) Merge(other Restriction) Restriction {
	r.ForkReason = cmp.Or(r.ForkReason, other.ForkReason)
	if other.RequiredHead.Timestamp > r.RequiredHead.Timestamp {
		r.RequiredHead = other.RequiredHead
	}
	return r
}

// IsStricter reports whether r forbids more than other.
func (r Restriction) IsStricter(other Restriction) bool {
	return other.ForkReason == "" && other.Merge(r) != other
}

// EncodeRestriction returns the authenticated form that members store.
func EncodeRestriction(signer *ct.Signer, r Restriction) []byte {
	return encodeEnvelope(signer, restrictionDomain, &protocolpb.Restriction{
		ForkReason: []byte(r.ForkReason), RequiredHead: EncodeCheckpoint(ct.Checkpoint{TreeHead: r.RequiredHead}),
	})
}

// ParseRestriction decodes a restriction without authenticating it. Malformed input gives the zero value.
func ParseRestriction(encoded []byte) Restriction {
	var message protocolpb.Restriction
	if parseEnvelope(encoded, &message) != nil {
		return Restriction{}
	}
	return Restriction{ForkReason: string(message.ForkReason), RequiredHead: ParseCheckpoint(message.RequiredHead).TreeHead}
}

// VerifyRestriction returns the zero value unless a holder of the log key wrote encoded, so
// that a storage node cannot halt a shard.
func VerifyRestriction(signer *ct.Signer, encoded []byte) Restriction {
	if !verifyEnvelope(signer, restrictionDomain, encoded) {
		return Restriction{}
	}
	return ParseRestriction(encoded)
}
