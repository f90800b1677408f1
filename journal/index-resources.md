# The index's descriptors, memory and scrub

**Problem.** In the [60-minute soak](promise-check-804c862.md), a node's index had 126 descriptors at minute 20 and 187 at minute 58, one for each run.
Nobody knew the index's share of the growth in memory. And a damaged run stayed on a `ready` node until a lookup read it.

All figures are from a shared 8-core AMD EPYC virtual machine, with a load average of 4 to 59. Only large differences mean anything.

## Descriptors

A miss reads no file of a run below 2.1 million entries, whose filters are in memory, and 128 bytes of each larger run. A hit reads any run.
`BenchmarkFileAccess`, in commit fc4c5fa, has every option. Its store has ten partitions, as on one node in five, and a warm page cache.

CPU per miss in µs, for batches of 1 / of 256 keys, as medians of three runs. Above 10^6 entries, the worst run was up to 30% slower than the median.

| Entries | 10^6 | 4 × 10^6 | 10^8 | 10^9 | Just below 2^30 |
|---|---|---|---|---|---|
| Files that misses read | 0 | 10 | 50 | 60 | 90 |
| Every run stays open (before) | 0.8 / 0.2 | 3.2 / 3.0 | 12 / 12 | 19 / 18 | 25 / 23 |
| Open per read, through `vfs` | 0.7 / 0.2 | 15 / 15 | 83 / 80 | 95 / 85 | 137 / 123 |
| Open per read, with `openat2` | 0.4 / 0.2 | 8.2 / 7.3 | 36 / 41 | 56 / 45 | 77 / 71 |
| Likewise, relative to an open directory | 0.9 / 0.2 | 8.2 / 6.6 | 37 / 37 | 45 / 44 | 67 / 68 |
| Open per batch | 0.5 / 0.3 | 9.3 / 2.7 | 41 / 15 | 55 / 18 | 81 / 30 |
| **LRU cache of 64 files per node** | 0.5 / 0.3 | 3.4 / 2.8 | 13 / 13 | 19 / 20 | 54 / 56 |

Opening per read was built first (a4f5c39), on the guess that an open and a close cost 2 µs. They cost 5 µs, which is invisible at the soak's size, and a tenth of a
receipt's 300 µs at 10^9 entries. Batching does not help, because a local lookup has one key. The cache costs nothing while the busy shards' large runs fit,
and about 10 µs for each read of an evicted file. That happens in the last column, and would with several equally busy shards of 10^9 entries, which was not measured.

Not built: `internal/cache`, which has no eviction callback and starts a goroutine per load; mapped files, which count as resident memory; and one file per shard, which is a new format.

Consequences of closing files:

- A merge can delete a run that a reader still needs. The run is marked first, and the reader repeats with the current runs, which replaced the reference counts.
- A lookup on a request's goroutine must not wait for the disk, so it opens with `RESOLVE_CACHED`. If that fails, the blocking lookup fills the cache.
- `EMFILE` during a read fails that read, not the node.
- Scans open the file for each 128 KiB, outside the cache.

`BenchmarkStore` at 5 × 10^6 keys, alternating, with the new memtable too: a miss took 3.3, 3.4 and 3.7 µs before, and 3.7, 3.8 and 4.2 µs after.
An append took 2.4, 2.7 and 3.0 µs before, and 2.6, 3.2 and 3.0 µs after.

## Memory

The soak's appends were replayed into eight stores of ten partitions, without a network. The old code had 122 and 195 descriptors at minutes 20 and 58, close to the soak's.

| Minute | 1 | 5 | 10 | 20 | 40 | 58 | 90 | 120 |
|---|---|---|---|---|---|---|---|---|
| Live heap before, MiB | 15 | 39 | 48 | 49 | 52 | 53 | 55 | 56 |
| After | 20 | 18 | 20 | 21 | 24 | 28 | 28 | 30 |
| Of which filters | 0 | 0.7 | 1.8 | 3.8 | 7.1 | 8.6 | 10.7 | 12.0 |

- **Memtables** were the largest part, and grew until the coldest shard's first flush, in minute 8. A Go map repeated each 32-byte key. Chains of 4-byte indexes
  replaced it, and a memtable now has its full 240 KiB from its first record.
- **Filters** still grow, by 2 bytes per key, until a shard's next merge above 2.1 million entries frees them. In a live store they peak near 256 KiB per partition, 20 MiB here.
  A budget per node was not built: each halving saves 5 MiB on average, and adds a 3 µs read to every second miss.
- **Partitions acquired during failures** were suspected, but are dropped. On five real nodes, one held 71, then 128 with two nodes down, 97 with one down, and 71 again.
- **Merge buffers and build chunks** are transient, and were already bounded: 256 KiB per input, and one large chunk per node.

So the index explains about 5 MiB of live heap in the soak's rise of 73 MiB.

## Scrub

Each store is verified when it opens and every 6 hours, like segments. The stores share a rate limiter of their own: the segments' 16 MiB/s would cost too much CPU here.
A pass checks each bucket's two checksums, and does not visit records. CPU of a process that only scrubs, from a cold page cache:

| | % of a core, three runs |
|---|---|
| 8 MiB/s, reads of 128 KiB without readahead | 2.1, 2.9, 3.4 |
| With reads of 1 MiB | 2.3, 2.3, 2.5 |
| With readahead instead | 1.1, 1.5, 1.6 |
| With both | 1.2, 1.6, 1.8 |
| **4 MiB/s, 128 KiB, readahead** | 0.5, 0.5, 0.6 |

Between passes it costs nothing. At that rate the soak's 280 MB per node take 70 s, and 8 × 10^9 entries on five nodes take 15 hours. Readiness does not wait for it,
because every lookup verifies what it reads.

## On real processes

Commit 420242d stored 90 s of traffic on five nodes. The new code, still scrubbing at 8 MiB/s, continued for 240 s at 1,000 submissions/s with 20% duplicates, while two nodes were killed.
A survivor had 54 to 64 index descriptors. One killed node had 64 bytes overwritten in one run of each store, and was started after the load had ended.
It discarded all eight stores within 1.1 s, and was ready after 2.1 s. `verify-history` passed on 328,944 receipts, and `fsck` on the three shards tried.

## Counting hosts

`placement.Table.CountHosts` built a map of all nodes: 0.8 to 1.0 ms and 218 KB at 3,000 nodes, twice for each segment that `fsck` checks, or 27 CPU-seconds per 10^9 entries.
Stopping at three takes 45 ns. `CountZones` with one zone must still visit every node, and went from 67 to 20 µs.
