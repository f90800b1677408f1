# A restored lock cleared the halt of a forked shard

**Found by.** An independent tester of membership.

**Symptom.** `recover --checkpoint` halted a shard permanently. After the external etcd was restored from a snapshot, the shard returned receipts
again.

**Cause.** Only the lock record and the sequencers' memory held the restriction, although the fault model allows any rollback of the lock.

**Fix.** Sequencers send the restriction to every member, which stores it in its WAL and reports it in polls and fences. It has a MAC, so a storage
node cannot halt a shard. `recover` confirms a halt only once a majority has stored it.

**Alternatives and other code.** The signed proof of a rollback was kept in the same way. A tester suspected that the embedded lock could also lose
that proof, when it prefers a failed proposal with a later head. The members' copies cover both.

**Cost.** An optional WAL field, which the previous release ignores. While most members run that release, `recover` halts the shard in the lock but
does not confirm it.

**Tests.** `TestRestrictionOutlastsLockRollbackAndEachDisk` and `TestRestrictionWithInvalidMACHaltsNothing`. The tester's script passes.
