package machine

import (
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
)

// isLockRestored reports whether a lock without the shard's record is a snapshot from before its creation. It is not the
// wrong lock if this process has read the record there, and was not wiped if it has the record of another shard.
func (t *takeover) isLockRestored() bool {
	if !t.hasReadRecord || t.latestHead.Epoch.Counter == 0 || !t.latestHead.Membership.HasMajority(t.isRecovered) {
		return false
	}
	return slices.ContainsFunc(t.machine.shards, func(other *shard) bool {
		if other == t.shard || t.err != nil {
			return false
		}
		encoded, readErr := awaitResult(t, func(callback func([]byte, error)) { t.env.GetRecord(other.signer.ID, callTimeout, callback) })
		record, err := protocol.VerifyLockRecord(other.signer, encoded)
		return readErr == nil && err == nil && record.Exists()
	})
}
