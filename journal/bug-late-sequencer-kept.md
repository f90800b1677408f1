# A sequencer that was always late kept its shards

**Found by** an independent tester of the core, in two ways. With repeated pauses that grew to 0.65 s, 85% of attempts on the intact nodes failed, against none on f1036ee.
With only the sequencer's link at 3 Mbit/s, 78 to 88% failed. No release had either cause.

**Cause.** [Two changes for saturated links](slow-node-detection.md) assumed that a successor would be as slow. Each late answer lengthened the standbys' timeouts, so a faulty
node renewed its own tolerance. The straggler detector also discounted queueing on the link.

**Fix.** Both are undone, also for the lock's leader. Neither had a clear gain in throughput or in write gaps. Ending the backoff after 10 s was considered, but that is 10 s of outage which f1036ee did not have.

**Cost.** By the earlier measurements, equally saturated links of 50 Mbit/s again cause a takeover in about five of seven runs.

**Tests.** `TestSequencerWithGrowingPausesIsReplaced` and `TestOnlyAHighMinimumIsSlow/saturated_link` failed before. They replace the tests that required the two changes.
