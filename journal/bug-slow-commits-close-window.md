# Open: commits slower than 750 ms cause refusals despite spare capacity

**Found by** a review of the admission window.

**Cause.** The window admits as many entries as were committed in the last 750 ms, plus 8. If every commit takes longer, for example on slow disks, it stops doubling and grows by only a few credits per commit.
A smaller window cannot shorten such a delay.

**A fix needs** to distinguish a fixed delay from queueing, for example by testing whether a larger window raises the rate. That was not built: one slow first commit, as in a failover, would pass for a fixed delay and open the window to a flood.

**Failed attempt.** With a target of 1.25 s or 2 s, the test below still had 2,301 and 2,046 refusals against a limit of 2,000. A simulated path that is really overloaded then served 514 and 438 of its 1,000 requests a second in time.

**Test.** `TestSlowCommitsWithSpareCapacityAdmitMostRequests` is an expected failure. At 400 precertificates/s for one node and shard, with simulated commits of 1 s, about 80% of the first 20 s are refused.
At 50/s, about 14% are.
