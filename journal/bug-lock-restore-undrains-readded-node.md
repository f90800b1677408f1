# A restore of the external lock cancelled the drain of a node that was added again

- **Found by:** An independent tester of membership.
- **Symptom:** After `node remove`, a snapshot of etcd, `node add`, `node drain` and a restore of the snapshot, the node was in service.
- **Cause:** The restored tombstone had the live record's `RemovalCount`, and `mergeDecisions` kept it. The node then registered with the tombstone's flag.
- **Fix:** A record with a drain replaces a tombstone with the same count, which the node can have only after it has joined again.
- **Elsewhere:** A record without a drain needs no such rule, because its node registers again. A seed that was edited after its removal has the tombstone's count, but no drain.
- **Cost:** None.
- **Test:** `TestRestoredTombstoneKeepsLaterDrain`.
