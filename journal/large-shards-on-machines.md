# Two billion entries on separate machines

**Question.** With 100 million real-size entries in one shard and 2 billion minimal ones in another, do receipts, a failover, old duplicates, repair and downloads at 24,000/s
behave as on a small tree? And do the import, `fsck` and downloads grow with the number of machines? The data takes 1 TB with its copies, and the development machine has 40 GB
and one disk, so only separate machines can answer.

**Size.** A machine has 26 GB of disk. A local import measured 73 bytes per copy of a minimal entry, 848 for a real-size one, and 47 in the index: 700 GB of segments and 300 GB of index.
A partition of the large index has 5.9 GB, and twice that during its merge, which leaves about 10 GB of each disk for segments. That needs 69 machines.

**Method.** [Capacity](../docs/capacity.md#large-trees) has the machines and the results at 24,000/s, of commit 24edf86. Six 8-core clients ran `tilelog-harness throughput run` as 100 CA instances that give up after 2 s.
Every machine served both synthetic logs on its loopback address. Hashing the large one takes 14 core-minutes, so `--roots-file` now carries the result. Every machine sampled `/proc` and its metrics each 3 s.

What makes the run easier than a real cluster: the write set had three members, because five replicas of the index would have needed 16 more machines. The index is placed without regard to free space, and two partitions would have filled a disk during
their merges, so the names were searched for an assignment with at most one on each small machine and none on the large ones. The host may have cached what the machines read after their own caches were emptied.

## Where the time goes

The limit is the nodes' own measured processor time, spread over 69 cores, since every machine gets an equal share. For the index it is `BenchmarkRebuild`'s 0.35 µs for each of a partition's 125 million keys,
and for the repair 141 MB per machine at the tunnel's 80 MB/s. The shares are means of the one-core machines, before the tail. System time includes the tunnels. No phase waited for the disk for more than 7%.

| Phase | Took, s | Limit, s | Half, 90% and all machines done, s | User, system, steal, idle % | Of which the node, % |
|---|---|---|---|---|---|
| Copy, real size | 106 | 43 | 72, 84, 105 | 41, 33, 13, 13 | 50 |
| Copy, minimal | 221 | 97 | 188, 188, 221 | 41, 31, 12, 15 | 46 |
| Index of the import: reading the keys | 474 | 44 with the merge | 474, 474, 474 | 25, 26, 7, 41 | 29 |
| – and merging them | 572 | | 513, 519, 570 | 29, 22, 5, 37 | 44 |
| `fsck` of the copies, real size | 53 | 36 | 90% of the segments after 40 | 70, 10, 4, 15 | 75 |
| `fsck` of the copies, minimal | 101 | 69 | 90, 96, 102 | 67, 12, 3, 17 | 74 |
| Repair of 9.6 GB, at 24,000/s | 14 | 2 | All but one segment after 11 | 15, 26, 7, 52 | 18 |
| One partition's rebuild, at 24,000/s: reading; with the merge | 180; 269 | 44 | One machine | 37, 36, 14, 11 | 42 |

- **The last machines** of the minimal copy were three that had no idle time with the same work as the others, so their processors were slower. Two of them were also last in `fsck`, and one was last in the real-size copy. Segments in progress
  accumulate at such a machine. The tail of 20 to 33 s is bounded by the 1,104 workers and not by the tree, so it was left. The last merge had a steal of 47%.
- **The 8-core machines were 60 to 80% idle** during the import, because a segment is built by one of its holders.
- **The rebuild** ran at the scheduler's floor of 1.5 million units a second, and a key counts three times. The machine had little more to give: it also served monitors, and was idle for 11%.
- **The repair** mostly waited. For what was not measured.
- **The cutover** asks the holders of every segment again before the fence, at 1,100 segments a second. That would be 5 minutes for 20 billion entries, during which the old log still serves.

A receipt without a fault took 43 ms at the median and 94 at p99. The five machines computed for 16% of the time, spent 20% in the kernel and the tunnels, lost 8% to the host and idled for 55%.

| Mean and p99 bucket, ms | Limit, at a round trip of 2 ms | No fault | First second with empty caches | First second of the pause |
|---|---|---|---|---|
| Lookup on a one-core machine | 2 | 15, 100 | 24, 100 | 18, 100 |
| Wait for a batch | 0 | 2.2, 10 | | 4.1, 25 |
| The call to the sequencer | 8 | 22, 100 | | 410, 1,000 |
| – its queue and ordering | 0 | 8.1 | | 38 |
| – append, swap, publication | 2 each | 6.1, 3.9, 1.8 | | 157, 22, 31 |
| Parsing, verification, signing and wakeups | 0.2 | 1.9 | | 12 |

The lookup is a third of the latency because it is remote, and a submit node [spaces its calls](../docs/storage.md#deduplication) by up to 10 ms. Empty caches added 10 ms for a second, and nothing after 4 s.
The takeover of the large shard took 113 ms after the pause and 32 ms after the kill, and that of the small one 298 and 32. During the pause, the only other member had a steal of 57%, and commits stalled again in the fourth second.

## An import's index was ten times slower than its limit

All 48 builders advanced in step, at 0.26 million keys/s each, on machines that were 41% idle. The holders' goroutines waited in `checkImportedRoot`. Every builder reads the same 256 segments at about the same time, so the reads of a segment all
missed the cache of [confirmed roots](bug-foreign-keys-indexed.md), and each asked the write set, the coordinator and the ranked nodes for itself. A builder that was ahead paid for the checks, so the others caught up with it.

Concurrent reads now share one check. The fix came after the machines' import, so **the manual's 572 s are without it**. On one machine, 24 nodes shared six cores and indexed 8 million entries, in alternating runs with under 0.3 s of steal:

| | 24edf86 | With the shared check |
|---|---|---|
| Seconds | 7.4, 7.8, 7.3 | 5.6, 4.8, 4.9 |
| The nodes' processor seconds | 37.7, 40.4, 38.6 | 28.1, 23.1, 24.2 |

Each read still waits for one query of the write set, which shows that the shard is not created. On 69 nodes such queries are 28 ms or more apart. Caching that answer would skip the comparison with the published root after a cutover.

Rebalancing also moved segments during the build. Probably for that reason, the reads of a few segments failed at a former holder, and succeeded when they were repeated.

## Reads

In the first runs, the monitors used only the five large machines, and got 287,000 of the 912,000 entries/s that they needed, although those machines were half idle. The readers' floor is divided by all 69 `read` nodes, which left each 26,000 entries/s.
The scheduler's speed varied between 1 and 16, and was mostly under 3, because the receipts' queue delay was near its target without them. That is [the chosen rule](scheduler.md#the-rule), but the manual had advised this layout without saying where reads must go.
A larger floor was not tried: a fifth of the whole is more than a one-core machine can send, and those answer the lookups.

Spread over the storage nodes, 33 monitors kept up throughout. The other seven belonged to the client whose list had the destroyed machine. They had 3,039 failed reads and fell behind, probably because that client kept choosing it; no other client had a failure.
A download uses one connection and got about 10,000 entries/s, less than the log's growth. [Its round trips limited it](large-shard-goals.md#downloads-were-limited-by-the-client).

[The last section](#all-results) has the downloads without submissions. They vary the machines that clients use, not those that hold the data.

## Wrong guesses

- **The copy would take longer than the index.** It ran at nearly twice the estimate, and the index took 72% of the import.
- **`--shards` also selects what monitors read.** It does not, so the run without a fault had 20 monitors on the large shard. The others used a manifest with one shard.

## All results

A copy took 120 bytes for a minimal entry and 895 for a real-size one, with the index. All 14.5 million receipts were verified. Steal is that of the least and the most affected of the five large machines.

| Case | Result | Receipt p50, p99 ms | Lost s | Steal % |
|---|---|---|---|---|
| No fault | | 43, 94 | 0 | 4 to 19 |
| All page caches are emptied, and 4,000 random old entries of the large shard are resubmitted | Each gets its index: 26 ms at the median, 79 at p99 | 41, 92 | 0 | 4 to 6 |
| The same for the real-size shard | 22 and 69 ms | 43, 112 | 0 | 3 to 30 |
| The sequencer is killed, and restarted after 15 s | A write gap of 0.31 s. It serves after 1 s, and has verified its 12 GB after 42 s. | 50, 288 | 0 | 1 to 38 |
| The sequencer pauses for 8 s | A write gap of 0.90 s | 143, 1,343 | 0.006 | Up to 57 |
| A storage machine with 16 GB is destroyed, and `node remove` returns 10 s later | Its 1,290 segments have three copies again after another 14 s, | 50, 143 | 0 | 4 to 36 |
| | and its index partition after 269 s. | 41, 92 | 0 | 3 to 13 |
| 40 downloads and 40 tailing monitors, [spread over the storage nodes](../docs/capacity.md#large-clusters) | The downloads get 426,000 entries/s, or 2.8 Gbit/s. | 39, 82 | 0 | 1 to 6 |

Lost seconds count the submissions to the running nodes; those that clients sent to the paused node lost 1.85 s more. The five nodes peaked at 830 MiB, and the others at 600.

| 69 machines | 100 million real-size entries | 2 billion minimal entries | Mean steal % |
|---|---|---|---|
| Copy: duration; entries/s per node, without the start and the tail | 106 s; 30,000 | 221 s; 155,000 | 12 |
| Building the index | 28 s | 572 s | 7 |
| The cutover's checks, before the fence | 10 s | 29 s | |
| `fsck`: duration; entries/s per node | 59 s; 34,000 | 117 s; 340,000 | 4 |

On one machine, three one-core nodes imported 37,000 real-size entries/s each and verified 40,000, so 23 times the nodes were about 19 times as fast.

On two cores, a node builds its index from generated keys at 2.4 to 4.3 million keys per second, depending on the host's load (`BenchmarkRebuild`, up to 1.2 × 10^9 entries). Among five nodes
that shared ten cores, it took 10 million keys per second from real segments, and 3 million beside 6,000 submissions/s. A one-core machine of the cluster above reached **only 0.46 million** at 24,000/s, which is about the scheduler's floor.

Without submissions, clients downloaded compressed data tiles from some of its one-core machines for 12 s, over TLS and 8 connections each.
Each size ran once, with a steal of 18 to 23%. No request failed; the tiles were not verified.

| Machines that clients use | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| Gbit/s | 1.9 | 3.5 | 6.6 | 12.7 | 18.6 |
| Share of linear growth, % | 100 | 92 | 86 | 83 | **60** |

Each machine sent about 80 MB/s at every size, which its network's tunnel limited. Nearly every tile comes from another node, so the more of the machines serve clients, the more of that rate they need for each other.

At 24,000 submissions/s, [the scheduler](../docs/storage.md#the-scheduler) paces reads. Neither case changed the receipts' p99 by more than 10 ms:

| 40 tailing monitors and 40 downloads use | The monitors | The downloads, entries/s in all |
|---|---|---|
| 64 of the 69 `read` nodes | Keep up | 426,000; the slowest has 8,800 |
| The other 5 | **Get a third of the entries** | 28,000 |
