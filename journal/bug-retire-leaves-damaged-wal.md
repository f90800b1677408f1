# Retirement left a shard's damaged WAL on a host

- **Found by:** An independent tester of the core, by reading. There is no script.
- **Symptom:** After the second `shard retire`, a node that had once replaced the shard's WAL still had `wal/SHARD.damaged`, with its entries.
- **Cause:** The node deleted only `wal/SHARD`.
- **Fix:** It deletes both. A shard's name has no dot, so the second is no other shard's directory.
- **Elsewhere:** Damaged segments are inside the log's directory in the segment store.
- **Test:** `TestRetirementDeletesTheDamagedWALOfItsShard` found the directory before.
