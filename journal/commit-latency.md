# Latency and CPU of the commit path

## Problem

At 3,000/s with three nodes on 4 cores, p99 was 19 to 22 ms for ten seconds, but 25 to 35 ms over a whole segment, and 60 to
120 ms with the load spread over 8 shards. The goal is about 20 ms.

## Method

Consecutive runs of one binary differed by up to 17% in CPU, more than any change below. Variants therefore ran at the same time
on a 32-core virtual machine: four clusters with 4 cores each, their clients on the other 16, and one disk. Figures are medians
of six such runs with rotated cores, unless they are listed. Issuers are P-256, and receipts were counted, not verified.

## Profile

CPU µs per receipt, before the changes, on an 8-core machine:

| | Saturation | 3,000/s | 3,000/s on 8 shards |
|---|---|---|---|
| HTTP, parsing and signatures | 205 | 245 | 253 |
| gRPC | 27 | 125 | 264 |
| etcd | 10 | 118 | 153 |
| WAL fsync; write | 4; 5 | 25; 11 | 98; 28 |
| Sequencer; members | 12; 11 | 52; 17 | 107; 42 |
| Sealing; index | 17; 6 | none; 8 | none; 10 |
| Scheduler, stacks, garbage collection | 24 | 127 | 104 |

At saturation, everything below the first row is 116 µs, against about 53 in [the roofline](speed.md). At 3,000/s it is 480 µs,
or about 9 ms more for each batch, and the profile is flat: a batch is about 25 messages and 6 fsyncs, most of which wake
a thread. The 39 µs of WAL writes in the first profile came back only in a machine's first runs (27 to 39 µs), and were 5 to
11 later, so they were probably the first touch of its memory.

## The tail: kept

A log of every step over 8 ms found what no profile showed.

| Cause | Change | Before | After |
|---|---|---|---|
| All members regrow the slices of their tail index in the same append | Pages of 256 entries | Stalls of up to 44 ms, several per segment | None recurring |
| Deleting WAL files under the write lock | Unlink there, close afterwards | Trims of 29 to 46 ms | At most 12 ms, measured with the deletion in a goroutine |
| A new segment is copied at full speed | 48 MiB/s per copy | p99 25.9 ms | 23.0 |
| Building and verifying it take whole cores | Pace both at 6 times the log's rate | p99 23.0 ms | 21.4 |

The first guess was the CPU of sealing. Pacing alone gained nothing (24.9 and 26.1 ms); it helps only once the copy is limited.
The segment's fsync interval went from 4 MiB to 1 MiB at the same time, and was not measured alone. A segment now leaves
the WAL after about 9 s at 3,000/s, not 2.5. Repairs and backlogs are not paced.

## Eight shards

They cut up to 900 batches a second and saturate the cores. **Kept:** a shard doubles its batch interval while another shard
on the node is committing. One busy shard is unaffected, and so is a node whose commits are fast.

| | p50 / p99 ms | µs |
|---|---|---|
| 8 ms | 26.6 / 61 | 1,189 |
| **Doubled while another shard commits** | 21.4 / 43 | 1,128 |
| Up to tripled | 21.0 / 42 | 1,122 |
| Always 16 ms | 21.2 / 40 | 1,115 |

## Not kept

| Attempt | One shard: µs; p99 ms | 8 shards: p99 ms | Why not |
|---|---|---|---|
| None | 769; 20.6 | 98 | |
| Reused gRPC streams for unary calls | 753; 19.7 | 74 | 2% (5% by profile) for a second call layer, with its own expiry and fallback |
| Zero-fill the WAL 512 KiB ahead | 782; 20.6 | 75 | Doubles the bytes written; worth measuring on other file systems |
| gRPC buffer sizes between 32 KiB and 1 MiB | 775; 20.8 | | No gain, although gRPC clears 1 MiB for a 45 KB message |
| Pause between index flushes | p99 20.5 against 21.0 | | Within the noise |

Commit `e8f6d8a` has those four. In another series:

| Attempt | µs | p50 / p99 ms |
|---|---|---|
| None | 792 | 13.2 / 20.8 |
| Forward on multiples of 4 ms of the wall clock, and cut 1.5 ms after every second one | 810 | 12.0 / 20.6 |
| The same with 5 and 10 ms | 749 | 13.2 / 21.9 |
| The same with 6 and 12 ms | 714 | 14.6 / 24.1 |

Forwarding every millisecond gains a little more (p50 14.6, 11.7 and 11.1 ms against 15.8, 13.0 and 13.0) and needs no synchronized
clocks, so it replaced the alignment, whose sequencer half is commit `773ab6e`. It costs more CPU: 918, 834 and 791 µs against
860, 726 and 733.

Not built: one lock transaction and one call for several shards. They would roughly halve the calls of 8 shards and keep their
fsyncs. A 16 ms interval halves both and leaves p99 at 40 ms, so they cannot reach the goal without a shared WAL.

## Result

Three runs beside the first release, with the changes to the HTTP server included. The host was contended in the first.

| | 11bcfff | Now |
|---|---|---|
| p99 ms over 30 s at 3,000/s | 42.2, 25.1, 25.1 | 41.4, 21.0, 18.6 |
| The same on 8 shards, 10 s | 115, 96, 59 | 92, 55, 40 |
| µs per receipt at 3,000/s | 893, 768, 748 | 918, 834, 791 |
| µs per receipt at saturation | 356, 310, 283 | 327, 292, 255 |

Separately, replaying four shards' WALs at a time opened 8 shards of 60,000 small entries in 163 to 194 ms, not 387 to 455 (in
memory, on a shared machine).

## The pacing of sealing, measured again after the shared rounds

Three nodes on 4 cores took 3,000/s on one shard, in four runs of each variant. In the two seconds after the first segment filled, the p99 was 27 to 31 ms with
`segment.Pacer`, and 31 to 44 ms without. With five nodes on 5 cores, two runs each showed no difference. It stays beside `admission.Pacer`, which limits bytes and does not know the rate of the log's growth.
