# The documented rebuild failed with an external lock

Found by an independent tester of migration.

**Symptom.** After the loss of every disk, the import answered "the shard exists already".

**Cause.** The surviving etcd records the shard. The refusal is correct, but the procedure did not mention the lock.

**Fix.** The procedure and the error now ask for a new, empty etcd.

**Related code, cost and limits.** The importer still never replaces a shard.

**Test.** `TestRebuildWithSurvivingExternalLockNamesTheRemedy`.
