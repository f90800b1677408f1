# Commits when each step is slow

**Problem.** The pipeline's depth followed only the distance, so it was 3 within a site. With fsyncs of 150 ms, batches waited for a free slot, and the goal of about 600 ms was missed.

**Design.** The depth is always 8. Rounds are a quarter of the slowest step's duration apart, beyond the distance, and between 14 and 100 ms. Half of the depth is thus spare, and one adaptive rule remains of two.

**Method.** `worst-day --short all-fsync`: five nodes 30 ms apart on three cores, 300/s, every fsync 150 ms longer. Each figure is one run, and all receipts were verified.

| Variant | p50, ms | p99 | 503s | Mean swap after the first 4 s |
|---|---|---|---|---|
| 645fc7f | 956 | Over 2 s | 33 | 627 |
| **Depth 8** | 798 | 1,370 | 0 | 496 |
| One swap at a time | 865 | 1,370 | 3 | 538 |
| That, and no hedged swaps | 694 | 1,122 | 0 | 357 |
| That, and etcd's database committed every 100 s | 667 | 1,036 | 0 | 323 |
| Depth 8, three nodes, 600/s | 975 | 1,290 | 0 | |
| With the lock's adaptive hedge delay, for 20 s: **depth 8** | 752, 798 | 1,168, 1,191 | 0, 0 | 424, 477 |
| The same with one swap at a time (1b7e1c9) | 815, 783 | 1,455, 1,426 | 32, 8 | 464, 453 |

**The goal is missed, in etcd.** The wait for a round takes 50 ms, the append 255 and the publication 15, as expected of group commit. The swap takes about three fsyncs. etcd's loop does nothing during an fsync, so a proposal probably waits for
one on the leader, one on the follower and one before it is applied. Sending one swap at a time avoids that only if nothing else writes, and it doubles each outlier. It was removed.
In the simulation, whose lock takes one fsync, every commit takes under 600 ms.

Once, while other programs saturated the real disk, commits stopped for 17 s, with appends of 2.4 s. It did not recur with the data in memory.
In the same minutes, another run of `pause` on three nodes stopped for 11 s, with publications of 10 s beside normal appends and swaps, and kept no logs. That fits a control link that was silent until its timeout.
One repetition at 3,000/s did not show it, so its cause is unknown. It ended after the 10 s at which a link replaces a silent connection, so the control link now does that once a publication has expired, after 2 s.

## Publication by site

With the sequencer in a site of two of five members, a caller that is a member already needs three round trips: the two local members and its own are a majority. At 12,000/s and 30 ms, p50 was 117 ms and p99 149.
Delegating to all members of the caller's site would save the fourth round trip only for callers that are no members, or while the sequencer is alone in its site. It needs a signature check
on those members, because a submit node may not publish. It was not built.
