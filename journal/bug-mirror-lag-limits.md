# The mirror's lag has no limit (open)

**Found by** two scripts that follow public reports about other logs.

**How it shows.** If monitors read the bucket and it refuses writes, the log keeps issuing receipts beyond its merge delay: 19 in 10 s of one run. If the service allows one write per key and second,
the checkpoint was not replaced for up to 9.9 s.

**Cause.** No receipt depends on the mirror. Uploads start a second apart, so with varying latency about half of them arrive too early.

**Why it is open.** [Commits that wait for the mirror](mirror-commits.md) replace the order of uploads, and give the sequencer the state that a refusal needs.

**Tests.** `TestNoReceiptWhileTheMonitoredMirrorExceedsTheMergeDelay` and `TestCheckpointsReachTheMirrorAtLeastASecondApart` are expected failures. The second replaces the whole mirror, so it would not notice a fix inside that package.
