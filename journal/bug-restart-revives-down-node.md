# After a cold start, each restarted node took a drained and stopped node for live

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** For 10 s after a rolling restart, `fsck` reported a refused connection to that node, and failed.
- **Cause:** Nobody wrote the stopped node's record into the new lock, and a node without one is `recovering` for the first 10 s of each process.
- **Fix:** The lock nodes [write the record of a drained node](bug-stale-node-cancels-drain.md) that does not register in time.
- **Second fix:** A stopped node that is not drained still has no record, because writing it would let a stale cache restore removed nodes. If the cache file lists it as down, it is now down as soon as
  the lock turns out to lack its record, and until it registers.
- **Limits:** A node without a cache file still waits 10 s. After a cold start, a node that was down before counts as down until it has registered.
- **Tests:** `TestDrainOutlastsColdStartWithEmptyDisk` requires the record. `TestRestartedNodeKeepsADownNodeWithoutARecordDown` saw `recovering` before the second fix.
