# Commits slower than 750 ms caused refusals despite spare capacity (partly fixed)

**Found by** a review of the admission window. A tester also saw almost no receipts at 800/s with fsyncs of 150 ms on all nodes.

**Cause.** The window admits as many entries as were committed in the last 750 ms, plus 8. If every commit takes longer, it shrinks to a few dozen, although that cannot shorten the delay.
The refusals then outnumber the receipts ten times, so [the throttle](bug-overload-drops-connections.md) also drops the connections of a client that never retries.

**Fix.** A submit node times an fsync twice a second while it gets submissions. The part above 50 ms earns credits, as distance does: 400 at 150 ms. A faster disk changes nothing.

**Result.** Three nodes, with `strace` delaying each fsync, shared two cores of a machine at a load average of 60 to 100, so the runs are noisy. The client did not retry.

| Fsync, offered rate | Receipts before | Now |
|---|---|---|
| 105 ms, 400/s for 18 s | 549; 1,686 | 4,730; 2,543, with 4 s of none |
| 150 ms, 800/s for 20 s, on one core | 481 | 5,398 with half the credits; 3 |
| 150 ms, 300/s for 18 s | 1,422 | 840 |
| The same through HAProxy, with retries | 98 | 93 |

**Open.** A commit took six to ten times as long as an fsync, probably because its pipelined steps also wait for each other's fsyncs. At 150 ms it is therefore near the deadline of 1.5 s, and **no gain was shown there**.
HAProxy's attempts of 600 ms cannot outlast such a commit either. A slow lock, or slow disks only on other nodes, earn no credits.

**Cost.** A node whose own disk alone is slow admits up to 1,000 more entries per shard, which lengthens commits under overload.

**Failed attempts.**

- With a target of 1.25 s or 2 s, the expected failure below still had 2,301 and 2,046 refusals against a limit of 2,000. A simulated path that is really overloaded then served 514 and 438 of its 1,000 requests a second in time.
- Shortening the window's queue as commits slow down changed nothing in a model.
- Credits for the commits' own latency were not built. They would grow under overload, and [did so before](connection-throttle.md#the-window).

**Tests.** `TestSlowDisksWithSpareCapacityAdmitEveryRequest` had 6,381 refusals of 8,000 before. `TestSlowCommitsWithSpareCapacityAdmitMostRequests`, in which the node's own disk is fast, is an expected failure.
