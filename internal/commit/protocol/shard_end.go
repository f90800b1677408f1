package protocol

// HasEnded reports whether the shard is retired or has forked, so that no write set needs its members any more.
func (r LockRecord) HasEnded() bool { return r.Head.Lifecycle == Retired || r.ForkReason != "" }

// PermitsRemoval reports whether running nodes may drop the shard. All nodes can receive a wrong
// file at the same moment, and a dropped shard returns only with a restart and a cold start.
func (r LockRecord) PermitsRemoval() bool { return !r.Head.Exists() || r.HasEnded() }
