# After a refused `apply`, a retired shard's metadata lacked its final tree

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `retired: true` was set too early, and `apply` refused. After `shard retire` and another `apply`, `log.v3.json` had no `final_tree_head`.
- **Cause:** The refused run had written `log-keys/SHARD.retired` with only a time, and later runs preferred it to the file of `shard retire`.
- **Fix:** That command's file takes precedence.
- **Test:** `TestFinalTreeReplacesTheRecordOfAnEarlyRetirement`.
