# One disk read for a new key

## Problem

A new key read one bucket from every run of over 2.1 million entries. At 2 × 10^10 entries those buckets take 40 GB on a node that holds every partition, so they
leave the page cache, and a lookup then waited for 8 reads in series. Every merge, build and verification also went through the page cache.

All figures are from 2 cores of a shared AMD EPYC virtual machine, with a load average of 20 to 50 and a shared disk. Steal was not recorded.

## Options

| Option | Outcome |
|---|---|
| One large run per partition, and the newer filters in memory | Not built. With 256 MB of filters, 940 GB are rewritten for each 134 million entries: 7,000 bytes per entry, by calculation. |
| One Bloom filter per partition, updated in place | Not built. It needs a log or a rebuild after a crash, a size chosen in advance, and a random write per key. |
| One new filter over the old runs | Not built. It is computed from the records, so each rewrite reads 45 bytes per key instead of 2. It would have fewer false positives. |
| Reading all buckets concurrently | Not built. It has one read's latency and eight reads' load. |
| **A table of the runs' own buckets, interleaved by key range** | Built. Runs keep their format, and an earlier release's store only gains a file. |

A bucket's checksum already binds it to its run and position, so the table has no checksum of its own. A column depends only on the log, so a merge does not
invalidate it. A damaged table is ignored and written again, and is therefore not scrubbed, which would evict the active shard's filters for those of old shards.

A row repeats or pads 1.5 buckets per column. With a fixed row of 4 KiB, seven columns would add half to the size, so a row has one page per four columns.

The filters of the runs after the table are in the heap. A run is large, and causes a new table, at 1/64 of the log, between 2^21 and 2^26 entries. Merges in the small tier
stay after the table, and those in the large tier within it, so no merge moves a filter from memory to the disk alone. That replaced the fixed tier boundary of 2^24.

## Reads

`BenchmarkColdLookups` evicts every file before each of 3,000 lookups in one partition, whose runs shrink by 3.3 times each. It counts reads, and the kernel's count of bytes confirms them.

| Entries | | New key: reads; KiB | p50, p99 µs | Duplicate: reads | p50, p99 µs | Warm new key, CPU µs |
|---|---|---|---|---|---|---|
| 10^9, two runs | Before | 5.02; 20.2 | 470, 1,600; 469, 1,290 | 2.42 | 187, 1,073; 233, 1,159 | 14.4; 6.5 |
| | Now | 1.02; 4.2 | 107, 2,202; 102, 564 | 2.00 | 196, 653; 202, 826 | 4.4; 3.1 |
| 2 × 10^10, with a thousandth of the records | Before | 8.00; 32 | 553, 1,012 | 2.45 | 153, 504 | 12.2 |
| | Now | 1.01; 13.7 | 119, 815 | 2.00 | 259, 1,834 | 4.2 |

"At most once" is not literally met: 2.3% of new keys are a false positive of some run, and read its records too. The sparse store hides those.
In a store that had merged into one run, the old code needed 1.00 reads, and a duplicate now took 3 until the next table.

## Growth

`TestCostsAreBoundedUpTo100BillionEntries` applies the merge and table rules to runs without files, with flushes of 524,288 entries. Bytes are means over the log's life.

| Entries | Most runs per partition | Longest row | Bytes of runs written per entry | Bytes of tables |
|---|---|---|---|---|
| 2 × 10^9 | 11 | 8 KiB | 332 | 108 |
| 2 × 10^10 | 15 | 12 KiB | 414 | 360 |
| 10^11 | 24 | 20 KiB | 421 | 1,797 |

Runs stop growing at 2^33 entries, so a record's rewrites and a merge's free space are bounded. The tables' cost is not: above 4 × 10^9 entries the memory bound makes it
proportional to the tree. At 10^11 a new entry costs about twice the mean, or 86 MB/s at 24,000/s on a node with every partition, which exceeds the scheduler's floor.
If tables fall behind, the newest large runs cost a read each, and memory stays bounded. A second level of tables would remove that, at two reads.

## The page cache

Scans read 1 MiB without readahead and then evict it, and writers evict after each fsync. `O_DIRECT` was not tried, since it needs aligned buffers and not every file system has it.
The comparison with the log after a start looks up one old key per segment, 2.4 GB of pages at 2 × 10^10 entries, and now leaves none. Nor does a read of a segment's keys.
`TestBackgroundWorkLeavesOnlyTheFiltersInThePageCache` checks residency with `mincore`. No run had a memory limit.

The cost: on a node with spare memory, records used to stay cached from their merge. Now an old duplicate or a false positive reads the disk once, as 10% of the batches of 48 new keys did at 34 million entries.

A start read the whole index before `ready`: 940 GB. Waiting only for runs of up to 2^27 entries (under 13 GB) was built, and then removed.
It could give no wrong miss, because a lookup verifies what it reads. But `ready` tells an operator that the next host may be restored, and then a partition's last intact
replica could be lost while another was damaged unnoticed; new certificates are refused until a rebuild ends. The same start also reads about 14 TB of segments, so the saving was 6%.
