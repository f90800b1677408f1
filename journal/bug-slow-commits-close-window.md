# Open: commits slower than 750 ms cause refusals despite spare capacity

**Found by** a review of the admission window.

**Cause.** The window admits as many entries as were committed in the last 750 ms, plus 8. If every commit takes longer, for example on slow disks, it stops doubling and grows by only a few credits per commit.
A smaller window cannot shorten such a delay.

**A fix needs** to distinguish a fixed delay from queueing, for example by testing whether a larger window raises the rate. That was not tried. A longer target would let entries pass their deadline of 1.5 s under real overload.

**Test.** `TestSlowCommitsWithSpareCapacityAdmitMostRequests` is an expected failure. At 400 precertificates/s for one node and shard, with simulated commits of 1 s, about 80% of the first 20 s are refused.
At 50/s, about 14% are.
