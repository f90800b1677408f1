# A sequencer that is slow only part of the time keeps its shards

**Found by** an independent tester of histories. With 15% packet loss on the sequencer's link, the intact nodes refused 11 to 31% of attempts. A slow disk with an occasional fast fsync has the same effect.

**Cause.** The straggler detector uses the least latency, so that a node's own work does not count as slowness. One fast sample ends the comparison.

**Not tried yet.** Comparing the share of late probes with a peer's needs far more than one probe a second. A probe waits for the faster of two peers, so by calculation only about 8% are late at that loss.

**Test.** `TestNodeThatIsOftenMuchSlowerThanItsPeersIsSlow` is an expected failure.

**Fixed** later by [the peer monitor](peer-monitor.md), which uses the root mean square of real calls. The test has moved there, and passes.
