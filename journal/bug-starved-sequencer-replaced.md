# Open: a shortage of CPU time replaces live sequencers

**Found by** [`tilelog-harness saturate`](failure-detection.md) on 2 cores, where writes stopped for seconds.

**Cause.** A standby takes over after 400 ms of silence. It extends that timeout only while all its peers answer late, so hosts that starve in turn replace each other, although none is better.

**A fix needs** evidence that the successor would do better. Extending the timeout after each late answer was tried, and [undone](bug-late-sequencer-kept.md), because a faulty sequencer then kept its shards.

**Test.** `TestEquallyStarvedHostsCauseNoTakeover` is an expected failure. It shows the takeovers but not the write gap, because the simulation has no CPU cost.

**Partly fixed** later. A standby adds [its own recurring stalls](peer-monitor.md) to its timeouts, which a faulty sequencer cannot influence; `TestHostsThatKeepStallingInTurnCauseNoFurtherTakeover` passes.
**No fix exists for the first stalls.** Until it ends, a first pause of 700 ms looks exactly like a permanent one, which must be replaced within 550 ms (`TestSilentSequencerIsReplacedBeforeHeartbeatTimeout`).
