# Open: a restored external lock stops the shards that were created after its snapshot

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The older shards resumed in seconds. The newer one answered 503 until `tilelog recover`, although the runbook promised no action. No data was lost.
- **Cause:** A missing record always counts as a wiped or wrong lock.
- **Not fixed:** Trusting a lock that has other shards' records was considered, and not tried. One `shard create` or `recover SHARD` on a wrong lock would then move every other shard to it without an operator's check.
- **Test:** `TestShardResumesAfterLockIsRestoredFromBeforeItsCreation` is an expected failure, and shows that `recover` resumes the shard.
