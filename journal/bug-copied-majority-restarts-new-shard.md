# A copied majority and a lock from the shard's creation signed an empty tree

**Found by** `TestRandomFaults` at seed 8004681, among 7,500 new seeds. It is beyond the fault model, but the nodes had evidence of the rollback, and should have halted.

**Symptom.** One member failed just after the creation. The other two logged an entry, and were then restored from file copies without the shard. The shard halted,
until the lock was also restored to its first record. It then signed size 0 after size 1.

**Cause.** With that record and no entries, a cold start took the shard for an interrupted creation, and ignored the copy markers. That exemption lets an operator create a shard on moved directories.

**Fix.** Only `shard create`, a cutover and `recover` have the exemption. Remembering the lock's tree on the members was rejected, because it helps only if a takeover runs before the lock's restore.

**Cost and limits.** An interrupted creation on a majority of copied directories needs `recover`. Directories that were emptied instead, or rolled back at block level, leave no marker, so only outside evidence detects those.

**Tests.** `TestMajorityAndLockRestoredToTheCreationSignNothing` forked before, and the seed now passes. `TestOperatorCompletesACreationOnCopiedDirectories` interrupts a creation at each step. Neither case was run on real processes.
