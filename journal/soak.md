# A trial soak

**Problem.** Every earlier measurement of memory used a node that was a minute old, or one shard. A 40-minute run was to find
growth before the final soak. Three nodes and the client shared one 8-core virtual machine: 3,000/s by Zipf over 8 shards,
40 tailing monitors, 100 pollers, a witness and the mirror.

| Minute | 1 | 4 | 10 | 16 | 25 | 40 |
|---|---|---|---|---|---|---|
| Resident MiB, first node | 474 | 664 | 798 | 873 | 917 | 890 |
| Descriptors | 165 | 261 | 354 | 395 | 431 | 400 |
| Goroutines | 466 | 524 | 474 | 465 | 555 | 421 |
| etcd's database, MiB | 6 | 6 | 6 | 7 | 7 | 7 |

The first ten minutes looked like a leak of 30 MiB a minute. The heap profiles showed only bounded structures filling. Of 400 MB
at minute 19, compressed tiles had 82, the index's memtables 70, authenticated hash tiles 55 and the sequencers' windows 47. The
garbage collector doubles that. A stall adds about 210 MiB, so the limit of 1 GB held only on a young node. The cache of
authenticated hashes went from 64 to 16 MiB; in a large tree, its level 0 misses at either size.

Descriptors grow with the logarithm of the tree size: each of 16 partitions of each shard keeps its index runs open. etcd's directory
varied between 31 and 47 MiB.

All 7,132,156 valid submissions got a receipt at the first attempt, with a p99 of 164 ms. `verify-history` passed in 210 s
with a peak of 523 MiB. In a smaller run's profile, 63% of its CPU time was the receipts' signatures, so it was left as it is.
