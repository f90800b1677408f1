# `apply` trusted `retired: true`

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** The field took an active shard out of service.
- **Cause:** `checkShards` did not read the lock for such a shard.
- **Fix:** The lock must show a tombstone, a fork or no creation. `--confirm` suffices only for a shard without a commit for a minute.
- **Elsewhere:** The drain guard does not trust the field either.
- **Cost:** That change needs a reachable lock.
- **Test:** `TestApplyComparesShardsWithTheCluster`.
