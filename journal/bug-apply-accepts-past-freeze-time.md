# `apply` froze a live shard after a dry run or a restore

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** A `freeze_at` that was previewed, and applied after it had passed, froze the shard at once.
- **Cause:** The previous value came from `operator.yaml`, which every run rewrites and the key backup omits.
- **Fix:** `apply` compares with the hosts and the lock, also after the confirmation. `init` keeps the previous values in `log-keys/shard-settings` too. After the restore of a backup without that file, only `apply` can refuse.
- **Elsewhere:** NotAfter ranges follow the same rule.
- **Cost:** `init --confirm` no longer confirms a later `apply`.
- **Test:** `TestApplyComparesShardsWithTheCluster`, `TestRestoredDirectoryRefusesHarmfulChanges`.
