# An outage must not close the admission window

**Problem.** On [separate machines](worst-day-at-full-size.md), every outage lasted several seconds longer for clients than for the log. After a stall of 5 s, the nodes served 150, 531 and 4,210 of 24,000 submissions in the three seconds after the takeover,
and refused the rest with `queue_delay`, although they were idle. A sequencer that resumed from a pause refused 23,000 submissions, and `leastconn` sent it more, because refusals are fast.

**Cause.** Each call that timed out scaled the [window](admission.md) to the entries still in flight. A load balancer stops sending in an outage, so that number falls to zero, and the window to one entry.
It then grows by 250 ms of work per round trip. That is a factor of 9 at a latency of 30 ms, but only 1.7 with a synchronous mirror, so 2,000 entries take 5 s.

The load model had missed this, because its clients kept sending through the outage, and so kept entries in flight. My first test had the same flaw, and passed on the old code.

## Options

| Option | Why not |
|---|---|
| The sequencer's client marks the calls that span a takeover | It misses a pause of the node itself, and a stall without a takeover. |
| Timeouts do not count while no call is answered | A queue that is longer than the timeout answers nothing either, so an overload would never end. Reasoned, not built. |
| Any good sample ends a limit that only timeouts have set | An overload with a queue that no node measures would oscillate. Reasoned, not built. |
| An outage is a silence of 500 ms | With commits of 900 ms, the start of a flood looked like one. The model then served 4,090 of 5,000/s instead of 4,952. |
| **An outage is a silence of 250 ms beyond the last answered call's latency** | Kept |

## The rule

Timeouts still set a limit. The first answer after an outage removes it, and the calls that began before that answer are no samples.
An outage counts only if the window had no limit in the 2 s before it. An overload can therefore be excused once, and the calls of the next round trip close the window.

| Lost issuance seconds after the outage, in the load model at 24,000/s and 350 ms | Before | After |
|---|---|---|
| The commit path stops for 1.5 s | 0 | 0 |
| For 3 s | 1.16 | 0 |
| All nodes are paused for 1.5 s | 0.95 | 0 |
| For 5 s | 1.31 | 0 |

## A backlog that drains

The second run on machines showed a related fault. A successor's backlog has a real queue delay, and with a synchronous mirror its calls end in bursts. Each of them set the size to the entries still in flight,
so the size followed the backlog down to nothing, and the successor refused 25,000 submissions after it had caught up. The size is now set that way at most once per round trip.
In the model, a burst followed by a pause of 1.25 s cost 0.89 s afterwards, and now costs nothing.

A node also refused all of its held requests once the sequencer had been missing for 1.5 s, even those that had just arrived. Now only new calls are refused. That change was not measured alone.

## Checks

The model's five overloads gave the same figures as before, within 1%. On real processes these changes were measured only together with [those of the balancer](balancer-in-a-failover.md).
