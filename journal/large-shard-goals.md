# The goals for shards of 20 billion entries

**Question.** Which goals does the product meet, and what prevents the others? [The run on 69 machines](large-shards-on-machines.md) also left two misses of reads without a fix.

Figures without a link were measured for this entry, on up to four cores of a shared virtual machine, unless a row says otherwise.

| Measurement | f6fdc95 | Goal | Now | Result, and the obstacle |
|---|---|---|---|---|
| CPU for a remote data tile | 652 to 709 µs | A third | 231 to 348 µs; 0.35 to 0.49 | **Missed.** System calls, AES-GCM and copies take 59%, which is 0.2 of f6fdc95's time. |
| The same with TLS | 600 to 777 µs | 3 times nginx | 2.1 to 2.5 | Met |
| CPU for a local data tile | 2.3 to 2.4 times nginx | 2 | 1.9, 2.0, 2.2 | **At the goal, and missed in one round of three.** System calls and the checksum alone take 1.4 times nginx. |
| The same with TLS | 1.0 to 1.4 | 1 | 0.72 to 0.94 | Met; [an earlier run](sealed-tile-reads.md#results) had 1.1 to 1.4. |
| Downloads with TLS on 6 cores | 11.8 Gbit/s | 15 | [23.3 and 24.9](sealed-tile-reads.md#results) | Met |
| The same on separate machines | | Linear | [83% of linear at 24 machines, 60% at 48](../docs/capacity.md) | **Missed** above 24: each tile passes two machines' tunnels of 80 MB/s. |
| Refilling an empty node, idle | [73 MB/s](incremental-repair.md#speed) under load | Half of the disk or network | 585 to 656 MB/s on 4 cores, about 1,000 on 8; 0.34 to 0.60 of the disk | **Missed** in five runs of six, on processors that three nodes share. It is 4.7 Gbit/s or more. |
| Repair under load | 146 MB/s | The same, with p99 within 2 times | [173 to 443 MB/s](incremental-repair.md#speed); [9.6 GB in 14 s](large-shards-on-machines.md), p99 1.5 times | The p99 is met. The rate is **missed**: the scheduler ramps up from its floor. |
| A reboot of up to 10 minutes | Full repair | No copy | None, in `TestRebootCopiesNoSegmentUntilItsAllowanceEnds` and `TestRebootCopiesNoPartition` | Met |
| Rebuilding an index, idle | 225,000 keys/s | Linear; 3 million | 4.0 to 4.7 million for one partition, 6.9 to 7.8 for four; [2.4 at 1.2 × 10^9 entries, on two busy cores](index-rebuild.md#rate) | Met on 4 cores. One core gives 2.5 million, and a bucket at 130 ms 2.2 to 2.4. |
| The same under load | | 3 million | [3.0 million at 6,000/s](index-rebuild.md#rate); [0.46 on one busy core](large-shards-on-machines.md) | **Missed** while the scheduler is at its floor, which is 0.5 million keys/s at 24,000/s. |
| Import and `fsck` | 104,000 and 142,000/s | On the nodes; linear | [0.94 and 1.9 million/s on 69 machines](large-shards-on-machines.md), without the index | On the nodes. **Not linear:** [twice the nodes](import-on-nodes.md) gave 1.1 to 1.6 and 1.6 to 1.9 times the rate. |
| Local disk for old entries | Three copies | 114 bytes | [114](old-tiles-in-the-bucket.md) | Met |
| Tree size | Fails at 3.4 × 10^10 | Nothing grows; tested at 10^11 | `TestTreeOf100BillionEntries` passes | The test is met. [Some steps still grow](#what-grows-with-the-tree). |

## Downloads were limited by the client

Each download got 10,000 entries/s while the log grew by 24,000. The floor of 64 nodes, 1.67 million entries/s, was close to the 1.48 million that they served, so I suspected the scheduler.
The machines' samples refute that. In the 30 s with 40 downloads, 7 to 9 requests waited for the scheduler on average, and 5 to 6 did without downloads. So a download waited there for under a quarter of its time.

The load generator used one connection, and read a hash tile and then a data tile: two round trips for 256 entries, of about 12 ms each on one-core machines.
It now has `--bulk-connections`. Three nodes beside 2,000 submissions/s, behind a proxy that delays each request by 10 ms, in alternating runs of 5 s:

| Connections | 1 | 8 |
|---|---|---|
| Entries/s of one download | 10,188; 10,751 | 63,586; 66,862 |

No server can make one such connection catch up across a continent. The default stays 1, so that existing workloads do not change.

## Monitors on a few nodes were limited by the floor

On the five large machines, about 1,000 requests waited for the scheduler while the processors were half idle. The speed was often 1, because the receipts' own queue delay exceeded its target,
and each node had a 69th of the floor. In another interval the same machines served 878,000 entries/s, and were still 56% idle.

| Option | Outcome |
|---|---|
| A fifth of the floor on every node | Not built. It is 290 MB/s at 24,000/s, which a one-core machine cannot send. |
| Dividing the floor by the nodes' announced demand | Not built. It is exact, but adds an exchange between all read nodes and a second control loop. |
| A target above the delay at the floor | Not built. Admission keeps the delay constant under overload, so the speed would rise exactly then. |
| **At least one of the 40 monitors for each processor, up to 8** | Built. At 24,000/s that is 45,000 entries/s, or about 6% of the processor. Clusters of up to five nodes do not change. |

Each of the five machines is now guaranteed 360,000 entries/s instead of 26,000, and the 40 monitors needed 182,000 of each. Any node of any cluster can also keep one monitor ahead of the log.
`TestMonitorsKeepUpOnFewNodesOfALargeCluster` shows that in the scheduler's model; **it did not run on separate machines.** The cost: a large cluster that is flooded with reads gives them more while receipts are late,
up to what a node of five gives. And beyond the floor, reads are still throttled whenever receipts are late, also if the reads are not the cause.

## Tiles

`readbench` had five nodes on two cores, 40 clients on two others, and tiles of 100 KB, and checked every response. Three alternating rounds of 2 s had at most 0.1 cores of steal. Cells are CPU µs per response.

| | nginx | f6fdc95 | Now |
|---|---|---|---|
| Local | 33, 33, 31 | 80, 77, 72 | 66, 72, 58 |
| Local with TLS | 127, 115, 127 | 143, 163, 128 | 102, 107, 92 |
| Remote | | 707, 709, 652 | 348, 314, 231 |
| Remote with TLS | | 777, 736, 600 | 271, 289, 311 |

Nothing in this path was changed for this entry. The machine was less busy than in the earlier run, and the spread of the remote rows exceeds the cost of TLS.

| Profile | Shares |
|---|---|
| Local, 74 µs | 36% the write, 13% reading the file, 7% the checksum, 5% one copy, 4% reading the request, 35% HTTP and the runtime |
| Remote, 250 µs | 32% system calls, 20% AES-GCM of the link, 8% copies, 11% choosing and calling the holder |

A third needs the removal of up to a third of the remote time, and no single function outside the kernel and the cipher has a tenth. An AVX-512 CRC-32C exists in `klauspost/crc32`, whose author disabled it for lack of a gain.

## The index

The 0.46 million keys/s were the scheduler's floor, on a core that was 11% idle. Alone, one core builds 2.45 to 2.56 million, at 0.3 µs a key: 24% system calls, 13% copies, 15% sorting, 7% filters and 7% the benchmark's keys.
A node with one partition used only 1.1 of 4 cores, because it read a batch and then wrote it. It now reads the next batch during the write if a second slot is free, so the bound on memory is unchanged.

| `BenchmarkRebuild`, one partition of 134 million entries, alternating | Before, million keys/s | Now |
|---|---|---|
| Keys from memory | 4.27, 3.53, 3.58 | 4.42, 4.03, 4.74 |
| Each read takes 130 ms, as from a bucket | 1.87, 1.85, 1.97 | 2.27, 2.17, 2.44 |

The peak memory of such a build rose from about 125 to 215 MiB. From a bucket, 128 concurrent reads take two rounds for each batch, and the merge follows them.

## Refilling

Three idle nodes held 844 MB each, on one disk. One restarted without its segments. Before each run, eight `dd` processes wrote and synced 670 MB.

| Cores for all three | Refilling, MB/s | The disk, MB/s | Processor seconds: the holders; the receiver |
|---|---|---|---|
| 4, with profiling | 627, 656, 585 | 1,831, 1,770, 1,349 | 1.5; 2.3 to 2.5 |
| 8 | 995, 992, 1,023 | 1,656, 2,636, 2,745 | 1.4 to 1.7; 1.9 to 2.3 |

The rate follows the processors. A holder spends 44% in system calls and 17% in AES-GCM. Over a third of the receiver's profile is not repair, but the index's comparison with the unsealed entries after a start.
In five runs the same disk also read 700 to 840 MB for the holders. The runs last about a second, and one of minutes on separate disks is still missing.

## What grows with the tree

At 10^11 entries, a shard has 1.5 million segments. No step has a message or a timeout that this size exceeds, as far as [the audit](tree-size.md) and these figures show, so none was changed.

| Step | Cost at 10^11 | Source | What waits for it |
|---|---|---|---|
| A cutover asks every segment's holders | 23 minutes | Extrapolated from 1,100 a second | Nothing: the old log still serves. |
| It sends the roots, and an empty member copies them | 49 MB; 1.6 and 1.1 s | [Measured](tree-size.md) | The first receipt; that member's vote |
| A start lists the segment files | 0.5 s for 900,000 | [Measured](tree-size.md) | That node's serving |
| A start verifies the node's files | 1 hour per TB | Extrapolated from 12 GB in 42 s | `ready`, but neither serving nor `apply` |
| A start compares the index with one block of each segment | 25 minutes for each ms of a read | Calculated; the reads are serial. | Nothing |
| An emptied node asks the holders of each lost segment | 1 minute for each ms of a call, on five nodes | Calculated; 16 at a time | That node's serving |
| A repair plan after a node's change | 3, 210 and 680 ms on 5, 100 and 3,000 nodes; up to 190 MB | `BenchmarkPlan` | Repair |
| The same after a change of the catalog | 0.4, 14 and 69 ms | `BenchmarkPlan` | Repair |
| The coordinator reads the catalog; a node sends its inventory | 6 ms; up to 380 KB | `BenchmarkHugeCatalog`; calculated | Repair |
| A partition of the index | 294 GB, and twice that in a merge; 3.5 hours to rebuild at the floor | Calculated | It needs such a disk on one node, since a shard has 16 partitions. |

## A test that depended on the machine's speed

`TestFullDataTileIsCompressedByOneMember` failed often with the race detector and eight copies on one core. It was no data race. I first blamed the relay's hedge delay, which the test raised, but which is at most 1 s.
With that delay at a minute, 11 of 24 runs still failed. The test's own read of the expected tile was hedged after 50 ms and demoted the relay, so the reader asked another member, as it should.
The test now disables hedging on every client before that read, with the same assertions, and passed 32 of 32 such runs.
