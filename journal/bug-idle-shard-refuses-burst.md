# Open: an idle shard refuses a burst of old certificates

**Found by** an independent tester of the frontend, with bursts of 100 between sites 70 ms apart.

**Cause.** An idle window has 8 credits, and grows only when a commit completes. A certificate over 49 hours old waits at most 200 ms for a credit, so the rest of a burst gets 503 if a commit takes longer.
[Credits for distance](connection-throttle.md#the-window) raise the window to 148 at 70 ms. They cover the tester's burst, but neither a larger one nor slow disks.

**A fix needs** a wait of at least one commit while no higher priority waits. A larger idle window would admit floods. That was not tried.

**Tests.** `TestIdleShardAdmitsBurstOfOldCertificates` is an expected failure: with commits of 240 ms, 52 of 200 are refused between sites, and 92 of 100 within one.
`TestBurstOf100OldCertificatesIsAdmittedBetweenSites` passes. Both use the real window with simulated commits.
