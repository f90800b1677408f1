# `fsck` passed a member with a damaged WAL

Found by an independent tester of migration.

**Symptom.** It reported 0 problems for a damaged snapshot, entry or issuer file, and for a deleted `wal/`.

**Cause.** It read through the serving path, which uses open files and no snapshot, and retried until the member had repaired itself.

**Fix.** Before it reads entries, `fsck` has each member verify its snapshot, journal, entries and issuers, without a retry. The check triggers no restart, which would lose the tail if every member's files were deleted.

**Related code, cost and limits.** Segments were already checked first. Compaction waits while the snapshot and journal are scanned. A member of an earlier release lacks the call, and is reported as not verifiable.

**Test.** `TestFsckNamesMemberWithDamagedWAL`.
