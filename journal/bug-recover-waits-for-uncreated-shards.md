# `recover` spent 30 s on each uncreated shard

- **Found by:** Independent testers of membership and of the operator's tools.
- **Symptom:** The live shard stayed unavailable for another 60 s, and the command failed.
- **Cause:** Shards were recovered in turn, and the refusal of an uncreated one was retried.
- **Fix:** Shards are recovered concurrently. Without arguments, one that the lock and the storage nodes prove absent is skipped.
- **Elsewhere:** A missing lock record alone proves nothing, so a wiped lock is still rebuilt.
- **Cost:** All evidence is printed before the results.
- **Test:** `TestRecoverSkipsUncreatedShards`.
