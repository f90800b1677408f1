# The deduplication store

## Problem

Up to 8 × 10^9 random keys per node, at most 50 bytes each, in bounded memory. Nearly every lookup is a miss, and a
false miss logs a certificate twice. Each receipt costs one lookup and three insertions.

All figures are from 2 cores of a shared machine with a load average between 5 and 23, without cgo. They are single
runs unless two are given. The same setting varied by 40% between runs, so only large differences mean anything.

The first store used Pebble; the sections from "Record layout" on describe it. It is in the parent of the commit
"Replace Pebble in the deduplication index by sorted runs with per-bucket filters".

## Sorted runs instead of Pebble

The budget is 15 µs per receipt, for one miss and three insertions. Pebble took 40 µs at 10^7 keys, and tuning could not
close that: it reads a table's filter whole, so large levels had none and cost an index block and a data block per miss,
and its compaction pays for sequence numbers, deletions and variable-length keys. Here keys are uniform, of fixed
length, never deleted singly, and a function of the log. So the position of a key's filter can be computed, and a file
name (partition, start, end) replaces the manifest.

| CPU time; load average 60 to 80 on 8 cores | Pebble | Runs |
|---|---|---|
| Append at 10^7 keys, merges included, alternating runs | 7.5, 7.0, 7.1 µs | 2.5, 2.2, 2.6 µs |
| Miss in that store (runs: mean from half that size up) | 19.6, 17.6, 17.8 µs | 4.0, 3.7, 4.2 µs |
| Sum per receipt | 42, 39, 39 µs | 11.5, 10.3, 12.0 µs |
| Miss through `Lookup`, p50, 10^8 built keys | 44 µs | 3.5 µs |
| Build at 10^8 keys, per key; runs with a radix sort | 1.1 to 1.3 µs | 0.58 µs |
| Bytes per key | 46.4 to 48.6 | 47.0 |

At 10^6 appended keys the sum is 6.9 µs, so it still grows with the logarithm of the size: each run too large to keep
its filters in memory costs a system call. A live store of 10^9 keys has about five such runs per partition, which
suggests 15 to 20 µs. A run at 10^8 appended keys did not finish in its 7 minutes. Only a merge ratio of 2 was measured.

Not built: a filter beside Pebble, which leaves the insertions at 21 µs; and mapped files, whose page faults block a
thread invisibly and count as resident memory.

A local lookup had a goroutine and a timer, to hedge around a stalled disk, and the submit node batched it in another.
With `RWF_NOWAIT` it runs on the request's goroutine and falls back if a page is missing. On three nodes at 300
submissions/s, where processor caches are cold, lookups went from 18 to 5 profile samples of 10 ms per 6,000 receipts.
Following the write set less often took the followers from 9 samples to 2.

Building 10^9 keys on 60 two-core machines took about 8 minutes, set by the nodes with two partitions. A partition is
244,000 remote reads of 256 keys, eight at a time; more readers or larger reads were not tried.

## Record layout

The whole record is the Pebble key: key, index, timestamp. The lowest index sorts first, so insertion needs neither a
read nor a merge operator, and replay is idempotent. Each entry has exactly one record, so a count and a sum of hashes,
kept beside the watermark, let a replica be verified by one sequential scan.

A shortened key would save about 20 bytes, but a collision would make a failed verification normal and need a list of
candidates through the whole submit path. The full key fits the budget, so it was not built.

## No write-ahead log

With a WAL, a copy of a live directory or a lost file can keep a later watermark without earlier keys. Without one, the
state is a manifest and its tables, memtables are flushed in order, and a crash only lowers the watermark.
`TestDamagedFilesNeverCauseAWrongAnswer` removes each file, and truncates and flips every manifest offset and a sample of
table offsets: the result is an older state or a corruption error. Pebble clears an iterator's error at the next seek,
so it is checked after every key; otherwise a bad block reads as a miss.

## Filters

Pebble has one filter per table and reads it whole. Filters for 8 × 10^9 keys take 10 GB, so they cannot stay cached.

| Bloom filter on | Miss CPU, 10^7 appended keys | Miss p50 through `Lookup`, 10^8 built keys | Bytes per key at 10^8 |
|---|---|---|---|
| no table | 53 µs | not run; equals the last row by construction | |
| every table | not run | 292 µs | 47.7 |
| tables of levels under 8.4 million keys (chosen) | 13.5, 9.0 µs | 44, 46 µs | 46.4 |

A setting per level number does not work, because a level's size depends on the size of the store. Keys are uniform, so
the filter writer infers the level's size from the density of the keys that it is given.

The aim was a few microseconds per miss. That holds at 10^6 keys (4.9 µs in the store, 14 µs through `Lookup`, whose
goroutine and timer are paid once per batch). Beyond it, each unfiltered level costs a data block and an index block
from the page cache. A live store of 10^9 keys has two or three such levels; that was not measured.

## Compaction

`BenchmarkStore`, one change at a time from a level 0 threshold of 4:

| Change | Keys | Append CPU per key | Write amplification | Miss CPU | Bytes per key |
|---|---|---|---|---|---|
| none | 10^6 | 6.2 µs | 4.7 | 6.0 µs | 49.7 |
| 2 MiB memtable | 10^6 | 7.6 µs | 5.7 | 8.6 µs | 48.8 |
| row blocks instead of columnar | 10^6 | 4.9 µs | 4.8 | 8.5 µs | 55.1, over budget |
| none | 10^7 | 10.0, 7.0 µs | 8.0, 7.8 | 13.5, 9.0 µs | 48.8 |
| base level of 8 MiB instead of 32 | 10^7 | 8.0 µs | 7.4 | 15.3 µs | 47.3 |
| level 0 threshold 16 (chosen) | 10^7 | 6.1, 5.5 µs | 5.7, 5.6 | 12.8, 10.8 µs | 48.6 |

Compaction was 54% of the profile, and the memtable's skip list 15%. Level 0 tables have filters, so more of them cost
little. With the chosen setting the longest append of 1,000 keys took 37 ms; the benchmark pauses while level 0 is over
its threshold, since it appends at about 200,000 keys/s.

A wrong guess: a 32 MiB block cache seemed enough. Pebble charges memtables to the cache, so eight active shards would
have reserved all of it. The cache is now 24 MiB plus 8 MiB per shard.

## Bulk building

Appending in log order runs at 170,000 keys per CPU-second at 10^7 keys and slows as the store grows. The builder instead
reads one key range from every segment, sorts it, and ingests it as a table that overlaps no other, so each key is written
once: 869,000 keys per CPU-second at 10^7, and 756,000 and 898,000 at 10^8, in 141 to 169 MiB. Those figures exclude
segment reads. At 10^9 keys a range is one 256-key block per segment, so remote reads may cost as much again.

## In a running cluster

Three nodes, 25% duplicates, one kill, two wipes and one table overwritten with zeros: the damaged store was discarded and
rebuilt, and all 42,905 duplicate receipts had their original index. The machine's load average was about 90, so the run
says nothing about latency. Under that starvation about one lookup in ten was hedged to a second replica. Eight idle stores
took 2.5 MB of heap and one profile sample in 10 s.
