# `apply` trusted another external lock, and a wiped one

- **Found by:** A review of the guards of `apply`; the test then showed the first case.
- **Symptom:** `external_lock.endpoints` could be changed to another etcd cluster while nodes ran. By reading, `retired: true` was accepted for an active shard after the lock was wiped.
- **Cause:** Only the kind of lock was compared, and a missing record counted as a shard that was never created.
- **Fix:** All old and new endpoints that answer must have one cluster ID. A shard without a record counts as uncreated only if no answering node stores a head of it.
- **Rejected:** Requiring a common endpoint would have led operators to list both clusters.
- **Elsewhere:** The second rule also covers a changed origin and a shard that is no longer listed.
- **Cost and limits:** Silent endpoints are accepted, because a lost etcd cluster must be replaceable. `--confirm SHARD` overrides the second rule, for a shard that cannot be recovered.
- **Test:** `TestApplyDoesNotTrustAnotherOrWipedExternalLock`.
