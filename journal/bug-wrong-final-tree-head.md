# `log.v3.json` published a final tree that was not final

**Found by** an independent tester of the commit path, during a freeze under load.

**Cause.** `Describe` combined the lifecycle of the latest accepted head with the last published checkpoint.

**Fix.** A shard counts as frozen once a frozen head is in the lock or has a signed checkpoint, and the checkpoint has its root. A node remembers that
head, and asks the lock while it sees only an accepted one.

**Rejected or wrong.** Comparing roots does not suffice: a takeover can discard an uncommitted freeze, and the tree then grows.

**Elsewhere.** `GetCommittedHead` compared only roots. `shard retire` and `status` use `Describe`, and are corrected with it.

**Cost and limits.** A node that first sees a frozen shard while the lock is unreachable and a batch is in flight does not yet report it as frozen.

**Test.** `TestShardIsFrozenOnlyOnceFrozenHeadIsCommitted`.

**Second fix.** Each head now states the lifecycle that was committed when it was written, as it does the size. The limit remains only for batches that were cut before the
freeze's own commit, and for sequencers of earlier releases. `TestFrozenShardIsReportedWithoutTheLock` was an expected failure, and its head has the new field.
`TestHeadsReportAFreezeOnlyAfterItsCommit` covers the sequencer.
