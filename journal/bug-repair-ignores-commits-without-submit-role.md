# A node without the `submit` role did not slow its repairs for commits

[The scheduler](scheduler.md) has since replaced this pacing.

- **Found by:** The developers, as a limit of [repair pacing](repair-pacing.md).
- **Cause:** The pacers follow the latency of receipts, which such a node does not see.
- **Fix:** It uses the latency of its WAL's fsyncs instead, with the same baseline and slowdown.
- **Rejected:** The age of a checkpoint includes the error of two clocks. The distance between the timestamps of the head and the checkpoint has no baseline, so it would always slow a cluster with distant sites.
- **Elsewhere:** Index builds, verification and bulk reads on that node use the same estimate.
- **Cost and limits:** An fsync shows contention for the disk and the processors, but not for a link. The effect on a running cluster was not measured.
- **Test:** `TestNodeWithoutSubmitRoleSlowsRepairForItsWAL`.
