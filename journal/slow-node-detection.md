# Telling a slow node from distance and from a saturated link

**Problem.** [The check of shared rounds](promise-check-rounds.md) had takeovers without a fault. Among five nodes in three sites, the sequencer was alone in its site.
The straggler detector compared round trips to the *nearest* peer, 70 ms against under 1 ms, and handed over. On links of 50 Mbit/s, the shards also moved although all nodes were equally limited.
[The one-minute report of overload](flow-control.md) could only prevent a second handover, and had never been measured alone. It is removed.

The subtraction of the mean excess and the backoff were later [undone](bug-late-sequencer-kept.md), and [the peer monitor](peer-monitor.md) replaced the detector.

**Method.** Five 4-core virtual machines, with 8 shards, 40 monitors, and 1,000 to 3,000 submissions/s for 18 to 22 s. Clients gave up after 3 s. The receipts were not verified.

## The straggler detector

It now times the round trip to a majority, as a commit does, which is equal in all three sites. For saturated links:

| Rule | Handovers | Verdict |
|---|---|---|
| None: the least round trip | None in five runs at 50 Mbit/s, where the peers are slow too. One in one run at 100 Mbit/s. | Not enough |
| The peers must send the bytes that this node sends in half its round trip (commit 93f8117) | None in two runs | **Harmful:** 100 and 208 receipts/s at 50 Mbit/s, against 858 and 466 |
| **Subtract the round trips' mean excess from their minimum** | None in nine runs at 50 Mbit/s and one at 100 | Kept. A queue varies, and a distance does not. |

**Wrong guess.** The padded probe seemed to cost about 150 kB a second. But every node was slightly slow and asked all four peers, which lengthened the round trips and so the padding, up to 4 MB a probe.
It passed its unit tests, and was on the main branch for 50 minutes before it ran on a slow link.

The gain of the kept rule rests on one pair of runs. Its cost is that a sequencer whose link alone is too narrow now keeps its shards, until `tilelog shard move`.

## Failure detection

Most takeovers at 50 Mbit/s were not handovers. The sequencer's link drops packets, and two retransmissions make its node silent for 600 ms. The allowance does not cover that,
because it follows the *least* delay to any peer. A standby now adds up to 250 ms to its timeouts for each answer of the sequencer's node that took 200 ms or more.
The sum is at most 1 s, and halves in 3 s. A lock member does the same for its leader's messages.

| At 50 Mbit/s | Runs with a takeover | Lock elections per run | Receipts/s | Longest gap of a shard, s |
|---|---|---|---|---|
| No backoff | 5 of 7 | 1 to 8 | 466 to 926 | 1.7 to 5.9 |
| Standbys only | 0 of 3 | 4 to 6 | 544, 776, 1,002 | 7.0, 4.4, 1.5 |
| **Standbys and lock members** | 0 of 4 | 0 | 842, 742, 1,013, 796 | 4.3, 2.3, 2.5, 2.0 |

The takeovers and elections are gone, but **throughput and the gaps did not clearly improve,** so the links' queues and losses cause those.
The cost is that a failure just after late answers is detected up to 1 s later.
