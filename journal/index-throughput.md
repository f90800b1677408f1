# The index at 200,000 entries a second

## Problem

At 75,000 entries/s the index was 223,000 entries behind. On 20 machines, lookups took 13% of a node, and 56 ms under overload.
The figures below are from 3 cores of a shared AMD EPYC virtual machine with a load average of 30 to 45.

## Insertion

The guess was that 16 flushes in series block `Append`. Alone they do not: in `BenchmarkSustainedAppends` the old store kept up with 200,000 keys/s, and was at most 6 ms late.
They probably did beside sealing, whose fsync for each MiB is gone too ([sealing-throughput.md](sealing-throughput.md)); the two were not separated. Flushes stay in series, which is
gentler on the WAL. Their rate no longer depends on the log's:

| | Before | Now |
|---|---|---|
| Flush | Every 65,536 entries: 49 files a second at 200,000/s | Also at most every 4 s, or at 524,288 entries: 6 files a second |
| `Append` waits at | 262,144 unflushed entries | 2,097,152, or 100 MB |
| Sorting a memtable | A copy and a comparison sort | The segments' counting sort of positions |
| Merge rate | 48 MiB/s, or 5 rewrites at 200,000/s | 16 rewrites of each new record, from 48 to 256 MiB/s |
| Reading the tail | Every 20 ms or more | Every 40 ms or more |
| CPU per key for 3 million keys, three runs | 0.98, 1.02, 1.07 µs | 0.61, 0.60, 0.60 µs |

One worker did all merges. A merge in a shard of 2 × 10^10 entries writes up to 59 GB and takes 20 minutes, in which hundreds of small runs per partition would accumulate, each with its
filter in memory and in every lookup. Runs below 2^24 entries now have their own worker. That follows from the code, and was tested only for progress.

With `commitbench` saturating the cores at 63,000 to 72,000 entries/s, three or five nodes ended at most 9,216 entries behind.

## The lag limit

A replica was current within 8,192 entries, which is 41 ms at 200,000/s and less than one read of the tail. Beyond that, every lookup asked every replica, which
multiplied the load of an overloaded cluster. The limit is now 0.3 s of the log's growth, from 8,192 to 65,536 entries. Each node measures the growth of the largest size that it
knows. The measurement falls only over seconds, because a takeover is followed by a burst. A wrong measurement costs time only: the sequencer refuses a watermark that it cannot check.

## Lookups

A round trip costs about 45 µs over both nodes, mostly in system calls, and a key 0.2 µs. So only the number of messages matters.

- Each partition went to its first target, so a batch asked nearly every holder. A **route** per shard now covers the partitions greedily, with at most 2 other nodes of 5, and 7 of 20.
  Clients break ties differently.
- Each link paced itself at 2 ms. One timer now flushes all links and shards, and then waits 1.5 ms for each link, up to 10 ms.
- Each asked node had a goroutine, and woke the caller. Answers are now parsed on the link's goroutine, without reflection, and the last one wakes the caller.

In `BenchmarkLookup` every node looks up 5,000 keys/s in batches of 20. The CPU time includes the benchmark's own timers and goroutines, which take up to 5 µs per key. Alternating runs:

| | CPU µs per key | p50 ms | p99 ms |
|---|---|---|---|
| 5 nodes, before | 18.8, 19.9, 18.2 | 0.7 | 1.4, 1.5, 1.4 |
| 5 nodes | 11.8, 14.9, 14.7 | 0.7 | 1.3, 1.5, 1.5 |
| 20 nodes, before | 14.1, 19.2, 19.1 | 0.7 | 2.8, 8.8, 12.0 |
| 20 nodes | 10.0, 9.0, 10.2 | 5.5 | 11.4, 11.2, 11.3 |

The pacing costs a large cluster 5 ms at the median. With 1 ms per link, single runs took 12.3 and 10.6 µs, at a p50 of 3.9 ms. The route and the callbacks were not measured apart.
`LookupInMemory` has 2 allocations instead of 4, and gained no measurable time: 0.5 to 0.7 µs for one key, and 0.2 µs per key in a batch, mostly cache misses.

**Large shards.** A node with all 16 partitions of 2.7 × 10^8 entries can have 112 runs that misses read, and the file cache had 64. `BenchmarkMissInLargeRuns` takes 24 µs with that cache, and 9 µs
with 512 files. The cache is now a thirty-second of the descriptor limit, from 64 to 512. What remains is 1.3 µs for the system call of each run.

## Not built

- **Five replicas with a write set of three.** Five nodes would then answer every lookup locally. At 3,000/s over 8 shards nearly each remote key has its own round trip,
  which the profile puts at about a tenth of such a cluster's CPU time. But every upgrade would build 40% of the index again on each node, for hours in a large log, and add 94 bytes per entry.
- **Placing partitions in groups,** so that three nodes of twenty hold them all. It would halve the messages, and also move most replicas at the upgrade.
- **More filters in memory.** Each doubling saves one read in two lookups, and needs a budget over all shards.
