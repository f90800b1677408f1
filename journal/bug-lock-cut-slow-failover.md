# Failover exceeds 1.5 s when only the sequencer loses the lock

**Found by** the project's failover measurements.

**Cause.** The sequencer sends heartbeats for 800 ms after the lock stops answering, and a standby then waits another 700 ms. The timeouts alone use the promised 1.5 s.

**A fix needs** shorter timeouts, which would replace working sequencers on busy nodes, or a report of the stall that lets a standby with a working lock start at once. Neither was tried.

**Test.** `TestWritesResumeInTimeAfterOnlyTheSequencerLosesTheLock` is an expected failure. The simulated gap was 1.46 to 1.58 s over eight phases of the polls. An election of the lock, or distance, is not simulated.

**Fixed** later by [shorter timeouts that follow the lock's latency](peer-monitor.md#losing-only-the-lock). The test now requires a gap under 1 s.
