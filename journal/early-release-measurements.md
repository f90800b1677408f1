# Measurements of the first and second releases

These tables stood in the manual until the write path was redesigned, and were not repeated afterwards. "Now" is the second release (f1036ee), and the first is 7b3c1ef.
`tilelog-harness` ran them on AMD EPYC virtual machines on shared hosts, with default settings, `write_set_size: 3` and no mirror. A cell lists every run.

## Distant sites

Machines with 4 cores were in three sites. A nearby client went from no load to 3,000 submissions/s at once. The latencies are those of the median second.

| Round trip | Figure | First release | Now | Goal |
|---|---|---|---|---|
| 70 ms, three nodes | p50, ms | 381, 389, 413 | 245, 245, 250 | 3.5 round trips: met in two runs |
| | p99, ms | 580, 592, 603 | 266, 271, 271 | 4.5 round trips: met |
| | p99 of the whole run, with its start, ms | 798, 831, 815 | 359, 603, 494 | **Missed** |
| | Longest write gap without a fault, s | 0.54, 0.66, 0.41 | 0.34, 0.35, 0.34 | 6 round trips: met |
| | Write gap when the sequencer and lock leader is paused, s | 1.99, 2.24, 1.94 | 0.98, 1.06, 1.06 | 1 s: **missed** in two runs |
| 70 ms, five nodes | p50 of the whole run, ms | 494, 475, 475 | 338, 331, 318 | **Missed**, at 4.7 round trips |
| | p99, ms | 680, 628, 628 | 389, 366, 345 | **Missed**, at 5.2 round trips |
| | Longest write gap without a fault, s | 0.82, 0.70, 0.68 | 0.32, 0.37, 0.31 | Met |
| 30 ms, three nodes | p50, ms | 218, 218, 205 | 129, 119, 127 | **Missed**, at 4.2 round trips |
| | p99, ms | 331, 331, 318 | 146, 132, 146 | **Missed**, at 4.9 round trips |

Through HAProxy, three such pauses at 70 ms gave gaps of 1.17, 1.53 and 1.15 s.

## Failover

`tilelog-harness failover --nodes 5 --count 4` kills or pauses the node that is both sequencer and lock leader, at 3,000/s on 8 cores.
Neither release lost any issuance through the surviving nodes.

| Seconds | First release | Now | Goal |
|---|---|---|---|
| Worst write gap after a crash | 0.28, 0.38, 0.34 | 0.32, 0.27, 0.39 | No worse: met |
| Worst write gap after a silent failure | 0.71, 0.61, 0.57 | 0.53, 0.50, 0.54 | No worse: met |
| From launch until every shard has a sequencer, after all nodes were killed under the reference workload | 1.48, 1.10, 1.08 | 1.26, 0.96, 1.02 | 2 s: met here |

The last row's nodes had 6 cores, had run for only 12 s and kept their page cache, and its receipts were not verified. With an empty page cache, three machines needed 1.5 to 2.6 s.

## Faults

In [short checks on three and five machines](promise-check-second-release.md) at 3,000/s, none of 6.6 million receipts was lost or wrong, and no history forked.
They covered stale and full disks, clones, wrong clocks, power cuts and the upgrade from the first release. They **failed** their time limits on links of 50 Mbit/s,
and with failovers of up to 2.2 s between sites 70 ms apart, where [P4](../docs/safety.md#promises) allows 1.5 s: a [known issue](../docs/known-issues.md). They have not been repeated since the latest fixes.

The first release also had [an hour on five machines](final-check.md) with 37 faults, in which all 10.8 million receipts were verified.
That hour has not been repeated.

## Against Sunlight and TesseraCT

All processes of a log share 6 cores and receive 3,000 submissions/s. The figures for tilelog cover **all** its nodes, and the peers are unreplicated.
Only the third run of each cell had a quiet host.

| Workload | Log | Cores | p99, ms |
|---|---|---|---|
| The reference workload | tilelog, five nodes | 3.70, 3.42, 2.94 | 209, 54, 32 |
| | Sunlight v0.12.0, batches of 1 s | 4.45, 4.12, 3.85 | 1,240, 1,191, 1,122 |
| | Sunlight, batches of 200 ms | 4.75, 4.76, 4.32 | 1,925, 708, 261 |
| | TesseraCT v0.1.1 | 5.30, 5.31, 5.27 | 10,125, 1,370, 525 |
| One shard, RSA-2048 issuers, no monitors | tilelog, three nodes | 2.28, 2.21, 1.60 | 51, 45, 25 |
| | tilelog, five nodes | 2.90, 2.76, 2.08 | 42, 38, 26 |
| | Sunlight, batches of 200 ms | 2.59, 2.55, 2.15 | 345, 338, 282 |
| | TesseraCT | 3.21, 3.21, 2.84 | 3,370, 438, 381 |

With one shard, three nodes use 0.87 times the CPU time of the best peer, and five nodes 1.08 times. The goals of 0.5 and 0.7 are **missed**.
[An unfinished series on a slower machine](peer-comparison.md) was less favorable still.

The next comparison is of one saturated shard, and was made with the first release. Three tilelog nodes share 4 cores, and each peer has the same 4.

| | Issuer | tilelog | Sunlight v0.12.0 | TesseraCT v0.2.0 | TesseraCT v0.1.1 | Median against the best peer's |
|---|---|---|---|---|---|---|
| CPU µs per receipt | RSA-2048 | 276, 308, 335 | 538, 517, 533 | 766, 795, 858 | 688, 721, 782 | 0.58 |
| | P-256 | 309, 316, 347 | 625, 478, 648 | 843, 769, 793 | 835, 777, 805 | 0.51 |
| | P-384 | 488, 471, 454 | 2135, 2507, 2370 | 2435, 2604, 2190 | 2230, 2303, 2448 | 0.20 |
| Thousand receipts/s | RSA-2048 | 15.1, 13.3, 12.5 | 4.7, 5.2, 5.0 | 4.8, 4.5, 4.2 | 4.3, 4.0, 3.9 | 2.7 |
| | P-256 | 13.3, 13.1, 11.8 | 4.7, 6.0, 4.4 | 4.4, 4.8, 4.7 | 3.8, 3.9, 4.0 | 2.8 |
| | P-384 | 8.4, 8.8, 9.0 | 1.7, 1.5, 1.4 | 1.6, 1.4, 1.7 | 1.7, 1.6, 1.4 | 5.6 |

The peers' batching is tuned. Sunlight v0.12.0 and TesseraCT v0.2.0 (POSIX) were built with older versions of some dependencies. TesseraCT v0.3.0, which adopts
Sunlight's faster chain verifier, could not be built and is probably faster.

## Small machines with default roles

A hundred one-core virtual machines each ran one node, and five had the `lock` role. Their network's tunnels and the hypervisor left a busy node about a
third of its core. Each case ran once, shortly before the second release's last changes, with a load that started suddenly.

| Case | Result |
|---|---|
| From start until all nodes are `ready` | 7 to 10 s |
| 1,500 submissions/s, with verified receipts | The start loses 0.12 issuance seconds. Killing the sequencer loses as much, with a write gap of 1.4 s. |
| 3,000 submissions/s, not verified | Writes stall for 3 s. From the seventh second, the log keeps up with a p99 of 0.3 to 0.6 s. |
| An ordinary node at 1,500/s | 5% of a core, 72 MiB and 164 file descriptors |

Repeated failures and a cold start have not been tested on small machines.

## From 3 to 1,000 machines

These figures are from the first release; no later one has run at this size. Each virtual machine runs three nodes with the `storage` and `read` roles. The first nine have 8 cores, and one of their nodes also has
`submit` and `sequencer`. Five of those, or all three, have `lock`, and write sets are as large. Two more 8-core machines run
`tilelog load`; the rest have one core and 4 GB. Round trips take 2 to 3 ms, through tunnels that use the machines' own
cores. Processors differ by up to 2 times, and each size ran once.

The load is 3,000 submissions/s, Zipf over 8 shards. Forty monitors each download 4,500 entries/s, and forty more follow the tails.
The logs had under 2 million entries. Receipts at that load passed `verify-history`.

| Machines | 3 | 9 | 100 | 1,000 | Goal |
|---|---|---|---|---|---|
| From start until all nodes are `ready`, s | 2 | 3 | 5 | 22 | 60 |
| Receipt p50 / p99, ms | 48 / 113 | 37 / 106 | 41 / 83 | 36 / 82 | twice that of 9 machines |
| Receipts/s over 3,000 connections; the clients limit it | 20,400 | 19,600 | 18,800 | 21,000 | |
| Largest lock node, MiB | 635 | 403 | 517 | 780 | |
| Machine failures | 4 | 10 | 10 | 10 | |
| Lost issuance seconds through the surviving machines | 0 | 0 | 0 | 0 | twice that of 9 machines |
| Longest write gap, s | 1.03 | 1.22 | 1.07 | 0.92 | 1.5 |
| From a machine's loss to full redundancy, s | no spare | 30 | 17 | 38 | |

A machine fails every 10 s: by power loss, a silent partition, a pause or a restored snapshot, or permanently. Sequencers, the lock's leader and write set
members are among them. There is no load balancer, so a request sent to a silent machine waits 2 s; the lost issuance excludes those.

- Three machines had only a kill, pauses and a restore.
- The failures of 100 machines ran with 4 cores instead of 8.
- At 1,000, the last three were 20 to 45 s apart. Write sets were complete again within about 20 s; the 38 s are for a segment, lost afterwards without load.
  Only there were machines destroyed; elsewhere they stayed stopped.

After all nodes of the largest cluster were killed, every shard served checkpoints again in 9 s, and every node was `ready` in 45 s.

[The journal](large-clusters.md) has the failed runs, and the first limit at 100 times this load: one shard's write set.
