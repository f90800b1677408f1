# `apply` hung after `retired: true` was deleted

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** `apply --confirm SHARD` restarted one node, and waited for it without end. The node waited for the shard's other members.
- **Cause:** The returning shard has a cold start, but `apply` restarts the next node only after the previous one serves.
- **Fix:** If a host has a created shard as retired, and no majority of a write set's size runs with it, `apply` is refused before any change, and names `--allow-outage`. The manual and the error of `shard retire` name it too.
- **Elsewhere:** `apply` refuses to drop a created shard that is not retired, and a new shard is created only after the restarts. The tester also read, but did not run, that a restored external lock lets a shard with deleted storage return. That is unchanged; `apply` stops at the first node that does not start.
- **Cost:** The return of a shard may interrupt the other shards.
- **Test:** `TestReturnOfARetiredShardRequiresAllowOutage`.
