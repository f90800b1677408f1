# A drain ignored the shards that the operator directory lacked

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `node drain` succeeded while the node had 17 of its 17 segments of a newer shard.
- **Cause:** Every guard iterates over the shards in `operator.yaml`.
- **Fix:** The command is refused if a node reports another log ID.
- **Elsewhere:** `node remove`, `node add`, `status` and `recover` apply the same check.
- **Cost:** Operators need a current directory after a shard is added.
- **Test:** `TestOperatorDirectoryWithoutAShardIsRefused`.
