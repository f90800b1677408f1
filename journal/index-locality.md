# Local lookups, and the index's cost at low load

## Problem

With three replicas on five nodes, two of five submissions needed a call to another node before they could be forwarded. Each replica
also read the tail four times a second, and each shard polled for lost segments as often.

## Method

Five nodes and 8 shards shared one machine with other jobs. Alternating runs at 3,000/s were useless: one binary took 5.1 to 8.1 cores. So the versions ran at
the same time, three times for 8 s. Figures are the cores of all nodes, on the commit path that pays per shard.

| Change, by itself | Load | Before | After |
|---|---|---|---|
| 2f+1 replicas | 1,500/s | 6.79, 6.22, 6.90 | 6.60, 5.93, 6.65 |
| The restorer waits for a loss | idle | 0.60, 0.76, 0.64 | 0.61, 0.75, 0.66 |
| The tail is read every 2 s, or after 64 lookups | idle | 0.61, 0.75, 0.66 | 0.59, 0.73, 0.63 |
| The same | 46/s | 1.27, 1.52, 1.48 | 1.22, 1.54, 1.48 |

**Replicas.** The gain is 130 to 190 µs per receipt, with the same p99. A failure among five nodes also causes no index builds any more.
Each of five nodes now stores 47 bytes per entry instead of 28, and needs 2 GB of page cache per billion keys instead of 1.2.
Giving every host a replica only in clusters of up to five was rejected, because replacing a machine would delete replicas and then rebuild them.

**Background work.** The guess that storage's timers were a large part of the idle cost was wrong. The profile gave the storage packages 1.5% of the idle
CPU time, and the tail 0.8% at 46/s. The slower tail saves 500 to 750 wakeups a second when idle. The restorer's change has no measurable gain; it replaces a poll by an event.
A longer interval alone could let a replica fall over 8,192 entries behind when the load jumps, so lookups end the pause.

## Hedging and pacing

Segment reads and surveys use `hedge.Read`. Index lookups keep their own loop: one call serves the keys of several partitions, whose next
replicas differ, and `hedge.Read` for each partition would make up to 16 calls per batch. That alternative was not built.

Every byte rate and key rate goes through `admission.Pacer`. `segment.Pacer` remains, because it follows the timestamps of the entries, not a fixed rate.
