# The submit node completes the publication

**Problem.** From outside the sequencer's site, a receipt took four round trips: half to forward, one each to append, swap and publish, and half to answer.
At 70 ms the p50 was 312 ms there, and 240 ms in the sequencer's site. The goal is 3.5 round trips everywhere.

**Options.**

| Option | Result |
|---|---|
| Members acknowledge the publication to the submit node | Not built. It needs messages between every member and every submit node, and majority counting outside the sequencer. |
| **The answer carries the publication for the caller's own member** | Chosen. The sequencer counts as before, and only the last acknowledgement is local to the caller. |

The request names the member's boot ID, so a restarted member refuses it, and the caller then discards the outcomes. The simulation draws callers for half of its
submissions, and a mutation without the majority test fails. The Spin models have no publication step.

**Gain by itself.** Three 4-core machines, 70 ms apart, 3,000/s, one run each. The build also had the new admission window, which does not affect a steady second.

| | p50 by site, ms | p50 / p99 of the median second |
|---|---|---|
| Before | 240, 312, 312 | 306 / 331 |
| After | 245, 250, 250 | 245 / 271 |
| After, five nodes in sites of two, two and one | 250 to 255 | 250 / 277 |
| After, without the submit node's batching and with a flush interval of 2 ms | 245, 245, 245 | 245 / 266 |

The last row was within the noise, so the intervals stayed. There is no gain where the sequencer's site and the caller are not a majority together.

**Roofline.** Three round trips are 210 ms. The rest is half a round interval (18 ms), the client's 3 ms, two fsyncs and the flush intervals.

**The write gap at 70 ms remains 1.8 s.** Detection takes 0.4 s, the election about four round trips, the takeover seven, and the first receipt three: 1.4 s.
The goal of 1 s needs a takeover with fewer steps, which was not attempted.
