# Partly open: a restored external lock stops the shards that were created after its snapshot

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The older shards resumed in seconds. The newer one answered 503 until `tilelog recover`, although the runbook promised no action. No data was lost.
- **Cause:** A missing record always counted as a wiped or wrong lock.
- **Rejected:** Trusting any lock that has other shards' records. One `shard create` or `recover SHARD` on a wrong lock would then move every other shard to it without an operator's check.
- **Fix:** A node rebuilds the record if the lock has another shard's, its own process has read the missing one there before, and a majority of the members has kept running. Other endpoints need a restart,
  which ends that trust. After a wipe, `recover` for one shard therefore resumes the others too.
- **Still open:** A snapshot without any shard equals a wiped lock, and a restarted node cannot tell a restored lock from a wrong one.
- **Tests:** `TestShardResumesOnARestoredLockWithAnOlderShard` failed before, and `TestShardDoesNotResumeOnAWipedOrOtherLock` covers the refusals.
  `TestShardResumesAfterLockIsRestoredFromBeforeItsCreation` is the expected failure, and shows that `recover` resumes the shard.
