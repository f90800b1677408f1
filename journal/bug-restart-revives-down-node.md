# After a cold start, each restarted node took a drained and stopped node for live

- **Found by:** An independent tester of the operator's tools.
- **Symptom:** For 10 s after a rolling restart, `fsck` reported a refused connection to that node, and failed.
- **Cause:** Nobody wrote the stopped node's record into the new lock, and a node without one is `recovering` for the first 10 s of each process.
- **Fix:** The lock nodes [write the record of a drained node](bug-stale-node-cancels-drain.md) that does not register in time.
- **Limits:** A stopped node that is not drained still has no record. Writing it would let a stale cache restore removed nodes.
- **Test:** `TestDrainOutlastsColdStartWithEmptyDisk` requires the record.
