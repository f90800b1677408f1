# Open: a failover between distant sites can exceed 1.5 s

**Found by** [a check of the promises](promise-check-rounds.md), which measured 2.27 s between sites 70 ms apart.

**Cause.** A failover is about ten round trips in series, after 400 ms of silence. [The shortest ones](distant-failover.md) take 1 s. Queueing on the links lengthens each round trip, and also the timeouts, by eight times its delay.
Whether that caused the 2.27 s is unknown.

**Simulation.** A paused sequencer cost 1.0 to 1.2 s at 70 ms, a restarted one 1.2 to 1.46 s, and a paused one with 30 ms of queueing 1.56 to 1.9 s. The simulation also delays a node's calls to itself,
and has neither TCP's windows nor a lock leader on another node.

**Fix.** None was attempted. The remaining round trips are those that earlier attempts could not remove safely.

**Test.** `TestWritesResumeInTimeBetweenDistantSitesWithBusyLinks` is an expected failure. It takes the worst of five phases of the polls, with 30 and 40 ms of queueing.

**Shortened** later. [The monitor's allowance](peer-monitor.md) is twice the shared delay instead of eight times, and the test's worst gap is 1.62 s. At its round trip of 110 ms, the assumed election ends after 0.84 s, and seven round trips follow.
