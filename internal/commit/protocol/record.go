package protocol

import (
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const recordDomain = "lock record"

// LockRecord is a shard's value in the lock.
type LockRecord struct {
	// Epoch is the only epoch that may commit.
	Epoch Epoch
	// Head is the last committed head, from Epoch or an earlier one.
	Head Head
	Restriction
	// Encoded is the stored value, or nil for no record.
	Encoded []byte
}

// NewLockRecord encodes and authenticates a record without a restriction.
func NewLockRecord(signer *ct.Signer, epoch Epoch, head Head) LockRecord {
	return LockRecord{Epoch: epoch, Head: head}.Authenticate(signer)
}

// Authenticate returns the record with Encoded computed from the other fields.
func (r LockRecord) Authenticate(signer *ct.Signer) LockRecord {
	message := &protocolpb.LockRecord{Epoch: r.Epoch.Encode(), Head: r.Head.Encoded, ForkReason: []byte(r.ForkReason)}
	if r.RequiredHead != (ct.TreeHead{}) {
		message.RequiredHead = EncodeCheckpoint(ct.Checkpoint{TreeHead: r.RequiredHead})
	}
	r.Encoded = encodeEnvelope(signer, recordDomain, message)
	return r
}

// ParseLockRecord decodes a record without authenticating it. No bytes give no record.
func ParseLockRecord(encoded []byte) (LockRecord, error) {
	if len(encoded) == 0 {
		return LockRecord{}, nil
	}
	var message protocolpb.LockRecord
	if err := parseEnvelope(encoded, &message); err != nil {
		return LockRecord{}, fmt.Errorf("lock record: %w", err)
	}
	head, err := ParseHead(message.Head)
	if err != nil {
		return LockRecord{}, fmt.Errorf("lock record: %w", err)
	}
	restriction := Restriction{ForkReason: string(message.ForkReason), RequiredHead: ParseCheckpoint(message.RequiredHead).TreeHead}
	return LockRecord{Epoch: ParseEpoch(message.Epoch), Head: head, Restriction: restriction, Encoded: encoded}, nil
}

// VerifyLockRecord is ParseLockRecord for a holder of the log key.
func VerifyLockRecord(signer *ct.Signer, encoded []byte) (LockRecord, error) {
	record, err := ParseLockRecord(encoded)
	if record.Exists() && !verifyEnvelope(signer, recordDomain, encoded) {
		return LockRecord{}, errors.New("lock record has an invalid MAC: it is corrupt, or the shard was created with another origin")
	}
	return record, err
}

// Exists distinguishes a record from the zero value.
func (r LockRecord) Exists() bool { return r.Encoded != nil }
