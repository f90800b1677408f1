# Rebuilding the index in linear time

## Problem

A partition was built as one run, one key range at a time, each read from every segment. Above 2^30 entries a range was smaller than a segment's block of 256 keys, so each
doubling of the tree halved the rate. A limiter also held it to 1.5 million keys/s, and a restart lost the whole partition's progress.

Figures are from 2 cores of a shared AMD EPYC virtual machine, with a load average of 17 to 52 and a shared disk. Steal was not recorded.

## Options

| Option | Outcome |
|---|---|
| The old method, in windows of 2^30 entries | Not built. It writes each key once, but needs 12,000 reads of 9 KB a second, which suits neither a round trip of 30 ms nor a bucket. |
| Batches as ordinary runs, merged in pairs | Not built. It rewrites each key about five times. |
| Batches in files that the store does not load | Not built. The comparison with the log after a start would not see another tree's keys in them. |
| Copying runs from another replica | Not built; see [dedup-placement.md](dedup-placement.md). |
| **Batches of 256 segments as runs, and merges of 512** | Built. A read has 4,096 keys, each key is written twice, and the watermark is the progress record. |

Keys are uniform, so a merge collects one slice of the key space from all inputs and sorts it by counting. Its cost per key does not depend on the number of inputs, and
the same code sorts a batch. A partition with hundreds of batches must not be searched or count as current, so a bulk build stops short of the sealed size until it has merged them.

## Rate

`BenchmarkRebuild` generates its keys, which takes a tenth of the CPU time, so it does not charge the old code for its small reads. Millions of keys per second:

| Entries; partitions | Before | Now | Keys per read, before; now |
|---|---|---|---|
| 6.7 × 10^7; 4, alternating | 1.11, 1.16, 1.17 | 3.80, 4.30, 3.98 | 1,024; 4,096 |
| The same, with 30 ms per read | | 2.77 | |
| 3 × 10^8; 4 | | 2.69, at a load average of 52 | |
| 2.7 × 10^8; 1 | | 4.04, 3.02, 3.36 | |
| 1.2 × 10^9; 1 | 1.09 | 2.39, at a load average of 52 | 128; 4,096 |

The peak memory is 120 to 190 MiB for one partition and 430 MiB for four. A key takes 290 to 420 ns of CPU time, 30% of it in system calls, and 96 bytes of writes.
Before the pipeline below, one partition took 2.24 at 6.7 × 10^7 entries and 2.19 at 1.2 × 10^9, in consecutive runs.

| Change by itself, one partition, alternating | Millions of keys/s | CPU ns per key |
|---|---|---|
| None | 3.36, 2.86, 2.69 | 256, 293, 304 |
| The sort compares cached 8-byte prefixes (not kept) | 3.20, 2.99, 2.77 | 265, 277, 290 |
| That, and a goroutine that sorts the next slices during writes (kept) | 4.04, 3.02, 3.36 | 291, 378, 340 |

On real processes, f6fdc95 imported 10.5 million entries into five nodes that shared ten cores. A node whose index was deleted rebuilt it at 1.18 million keys/s. After a rolling upgrade under load, which
rebuilt nothing, it took 10.1 and 10.1 million. Beside 6,000 submissions/s it took 3.0 million, and the receipts' p99 was 82 ms, including the node's restart, against 53 ms. The history was verified.
With the same nodes on two saturated cores, the scheduler held the build to 98,000 keys/s, since reading a key and each write count as one unit. `fsck` passed there.

## Lookups meanwhile

`BenchmarkTrafficBesideBackgroundWork` looks up and appends the whole rate in one store of 34 million entries, on two cores, with the scheduler. Batches are 2 ms apart.

| | 24,000/s: p50, p99 ms | Background keys/s | 100,000/s: p50, p99 ms | Background keys/s |
|---|---|---|---|---|
| No large work | 0.8, 2.2 | | 1.2, 11 | |
| Merges of the whole store | 0.9, 5.5 | 3.2 million | 1.5, 13 | 3.3 million |
| A rebuild, three runs | 0.7 to 0.8; 20, 25, 19 | 3.5 to 4.1 million | 1.2 to 7.6; 245, 43, 33 | 2.8 to 3.9 million |

Appends were at most 57 ms late, except 235 ms in the worst run. A turn that the scheduler grants at once does not block, so builders kept both processors until the runtime preempted them.
A `Gosched` at each turn lowered the p99 at 24,000/s from 20 and 26 ms to 9 and 11 ms, in alternating runs, at 3.8 and 3.3 million keys/s instead of 4.4 and 3.2. The table is from before that.
The benchmark's first version looked up serially and began before the filter tables existed, and so measured its own backlog: 40 to 560 ms.

## Reboots

A node that `topology.Node.KeepsCopy` accepts is neither a target nor substituted, so lookups, imports and `fsck` ignore it as they do any down node. The rule counts the other
targets that are up, not whether they have finished building: the index can always be built again.

## Mechanisms

| Before | Now |
|---|---|
| A merge limiter that followed a meter of the indexing rate; limiters for builds, verification and scrubbing, each divided by a congestion factor; a chunk size that followed the tree | The scheduler's classes `Index` and `Verification`; fixed batches |

## What still grows with the tree

- The comparison with the log after a start reads one block of each segment, in the background.
- The search for a second entry with an imported precertificate's key reads the rest of the log.
- Filter tables: see [index-filter-table.md](index-filter-table.md).

`TestIndexWithForeignKeysBeforeOwnKeysAnswersNoMiss` stays open. A marker of a finished comparison would spare later starts, but the first start after an upgrade or an import would
refuse submissions until it has read every segment.
