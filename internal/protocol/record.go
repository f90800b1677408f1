package protocol

import (
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/protocol/protocolpb"
)

const recordDomain = "lock record"

// LockRecord is a shard's value in the lock.
type LockRecord struct {
	// Epoch is the only epoch that may commit.
	Epoch Epoch
	// Head is the last committed head, from Epoch or an earlier one.
	Head Head
	// Encoded is the stored value, or nil for no record.
	Encoded []byte
}

// NewLockRecord encodes and authenticates a record.
func NewLockRecord(signer *ct.Signer, epoch Epoch, head Head) LockRecord {
	message := &protocolpb.LockRecord{Epoch: epoch.Encode(), Head: head.Encoded}
	return LockRecord{Epoch: epoch, Head: head, Encoded: encodeEnvelope(signer, recordDomain, message)}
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
	return LockRecord{Epoch: ParseEpoch(message.Epoch), Head: head, Encoded: encoded}, nil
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
