# The time until a node is ready, and a cold start

**Problem.** In [the check of shared rounds](promise-check-rounds.md), stale and emptied nodes needed 16 to 23 s to become ready under load, and plain restarts 2 to 5 s.

**Method.** Three 4-core virtual machines on busy hosts, with 8 shards, 40 monitors and 3,000 submissions/s. The receipts were not verified.

## Copying the tails

No timeout was the cause. An emptied member must copy the unsealed tail of every shard, 360 to 520 MB here, and a restarted one only what it missed.
One chunk of 2 MiB was in flight per member, so its transfer, verification and fsync never overlapped. [That limit](takeover-latency.md) protected the commits.
Each fast chunk now lets one more shard copy, up to four. A slow chunk or slow commits reset the limit to one.

| Shards at once | MB/s | Until an emptied node is ready, s | Longest write gap in each return, s | The same node 70 ms away, s |
|---|---|---|---|---|
| 1 | 25 to 39 | 10.9, 13.3, 15.8 | 0.10, 0.27, 0.46 | over 30 |
| **Up to 4** | 40 to 64 | 7.4, 6.6, 12.4 | 0.17, 0.12, 0.40 | 12.1, with a fixed limit of 4 |

Neither variant lost a submission within one site. The remaining time is the volume: only smaller segments would shorten the tails.

At 70 ms, commits take over 220 ms, so they often counted as slow and halved the copy. A node that had been paused for 3 s then sometimes still lagged 5 s later,
and 6 of 22 failovers at that moment took 2.3 to 4 s, by the logs waiting for its copy. The threshold now excludes the distance. That change was not measured alone.

## Verifying the WAL

With an empty page cache, as after a reboot, verifying the WAL took 3 to 21 s, because each read is as small as one shard's batch.
Verifying 8 shards at once took 0.3 to 2.2 s, against 2.2 to 5.2 s in alternating restarts on a quieter host (six each).

## A cold start

All nodes were killed at 3,000/s, lost their page caches, and started a second later. The variants alternated.

| Variant | Reading the lock's WAL, ms | From launch until all shards have a receipt, s | Verdict |
|---|---|---|---|
| One file at a time | 323 to 499, mean 430 | 2.51, 2.47 | |
| **Its four files in parallel** | 226 to 493, mean 326 | 2.59, 2.19 | Kept for its 0.1 s, which the totals are too noisy to show |
| That, on a quieter host | 142 to 243 | 1.83, 1.48 | |
| That, and starting while the node opens its own WAL (commit 83a4573) | 236 to 475 | 1.61, 2.30 | Removed: both reads only became slower |

In one trace, the slowest node had opened its data after 0.8 s. The lock was founded after 1.3 s, had a majority after 1.7 s, and the takeover ended after 1.8 s.
The clients retry once a second, and their attempts compete for the processors throughout.
