# `apply` stopped a node with a deleted shard

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** After `retired: true` was deleted, the first node exited at its start.
- **Cause:** Added shards were not compared with the lock.
- **Fix:** A shard that the lock or a host has as retired is refused, unless the lock shows it in service.
- **Elsewhere:** The check also covers a shard that was deleted from the cluster file in between.
- **Cost:** Serving a retired shard again needs `--confirm`.
- **Test:** `TestApplyRefusesAnotherLockAndADeletedShard`.
