# Adding a shard hung on four or more storage nodes

- **Found by:** An independent tester of membership.
- **Symptom:** With the names ct1 to ct5, the first node waited for a survey forever.
- **Cause:** Its three surveyors would get the shard only after it served.
- **Fix:** A node without the shard answers with its own status code, after which the caller surveys by itself.
- **Elsewhere:** See bug-coordinator-lacks-shard.md.
- **Cost:** Surveyors of earlier releases still block.
- **Test:** `TestFirstNodeWithANewShardBecomesReady`.
