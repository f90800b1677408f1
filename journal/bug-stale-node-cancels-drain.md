# Open: a power cut with one stale disk loses a drain

**Found by** an independent tester of the core. The drained node returned empty, and was in service again. If another node returns stale instead, only that node forgets the drain.

**Cause.** A cold start empties the table. The node's registration is then a single change, which [the merge of decisions](bug-lock-restore-reverts-membership.md) trusts, and nobody writes a stopped node's record.

**Not tried yet.** Merging a new boot's registration too, and restoring drains as tombstones are restored.

**Test.** `TestDrainOutlastsColdStartWithEmptyDisk` is an expected failure.
