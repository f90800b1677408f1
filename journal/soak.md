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

## A soft memory limit

In the [final soak](promise-check.md) a node still reached 1,072 MiB, while two of five had failed. No profile was taken then. With the
default collector, half of any peak is garbage, so about 550 MiB of live data explains it.

| Option | Verdict |
|---|---|
| Smaller caches and windows | Each costs speed all the time, and a larger tree's filters would use the room again. Not built. |
| `GOGC=50` | Every node collects twice as often, also a small one. Not built. |
| A fixed `GOMEMLIMIT` | A node whose live data nears it collects continuously, during an overload. Not built. |
| A limit of 832 MiB, or 1.5 times the live heap and stacks if that is more, updated each second | Chosen. |

Five nodes with 8 shards shared a busy machine. Two of them got 3,000/s and 40 monitors for 16 s, and two others were paused after 4 s.
A test build **retained an extra allocation in place of an old node's caches**. The two loaded nodes differed only in the limit, and changed sides between runs.

| Extra MiB | Most live MiB | Peak resident MiB, no limit | With the limit | CPU seconds, no limit | With the limit |
|---|---|---|---|---|---|
| 300 | 455 to 474 | 862, 873 | 766, 760 | 25.1, 23.5 | 24.4, 27.5 |
| 400 | 561 to 581 | 1,116, 1,146, 1,061 | 837, 852, 802 | 23.6, 23.4, 24.1 | 21.5, 24.1, 25.2 |
| 900 | 1,090 | 1,922 | 1,495 | 22.2 | 25.5 |

The limit raised the number of collections from 11 to 13 or 14. The extra allocation has no pointers, so real caches make each collection
cost more. The limit is soft: with more than about 650 MiB live, a node exceeds 1 GB.

## The step at a double failure

In the soak of 804c862, memory rose by 10% at the first double failure and stayed there. Heap profiles of one node on the same machines, before and four minutes after
two double failures and a pause, showed no leak but bounded structures that were still filling: the index's memtables, the cache of sealed tiles, and 10 MB of a
member's cache of compressed tiles. That cache holds 32 MiB. It filled only while other nodes recovered, was never emptied, and duplicated the node's own read cache.

| Option | Verdict |
|---|---|
| A lower memory limit | It would level the plot and hide the cause. Not built. |
| Expire the member's cache | A timer, and each tile is still compressed twice. Not built. |
| **Local reads use the member's cache too** | Chosen. Both caches then hold the same slices. |

Local reads of full tiles now share that cache's one compressing core, where they had a quarter of the cores. Neither that cost nor the gain was measured by itself. [The index's share](index-resources.md) was.
