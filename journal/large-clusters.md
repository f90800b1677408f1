# Large clusters

## Problem

Sixty nodes had worked ([scale.md](scale.md)). The target was 3,000 on 1,000 machines, with a budget for one run of about half an
hour. So each limit had to be found by reading, or on 100 machines. [Another entry](early-release-measurements.md#from-3-to-1000-machines) has the final
figures and describes the machines. [membership.md](membership.md) covers the table of nodes.

## Found by reading

These were changed before any measurement, so their gains are unknown.

| Before | At 3,000 nodes | Now |
|---|---|---|
| `shard create` polled every storage node every 100 ms | 30,000 calls/s on a sequencer | Groups of 128; a shard takes 4 to 5 s |
| A node's first query of each shard asked nine random nodes | 72 connections per node | It asks the lock first, and the shards share one sample |
| Surveys of the segment catalog ran back to back | 24,000 records per round | At most one a millisecond per node |

Skipping hopeless candidates when assigning index partitions took that from 2.8 to 2.1 ms per shard, within the noise. It was not kept.

## The start collapsed at 1,500 nodes

300 nodes on 100 machines were ready in 6 s, which proved little. With 15 nodes on each of the same machines, 24 of 1,500
were ready after 77 s, 275 live ones were marked down, and nothing improved.

Every starting node asked each shard's repair coordinator for a survey. The estimate had been 1 ms per handshake, or 3 s for
a coordinator with one core. That ignored the feedback. The errors and the code suggest this loop:

1. Once a round trip exceeds 100 ms, the dialer opens up to ten TCP connections per attempt.
2. Handshakes time out, and are repeated within 100 ms.
3. The coordinator is marked down, and all callers move to its successor.

| Option | Verdict |
|---|---|
| One surveyor for all shards | It has as many callers. Not built. |
| Lock nodes survey, since every node connects to them | They may lack the storage role, and an external lock has none. Not built. |
| Each node surveys for itself | 72 million catalog records. Not built. |
| One surveyor per 192 nodes, for all shards | Chosen. |
| Storage and read nodes redial every 2 s, not 100 ms | Chosen. No receipt waits for their calls. |

With these two and the shared sample, all 1,500 were ready in 18 s, and again in 18 s after all were killed. The three changes
were measured only together.

## Small batches on many machines

Nine 4-core machines with 27 nodes and 8 shards had a median latency of 158 ms at 3,000/s with monitors, and saturated at 9,600/s. The
profile was flat. Half of the busy time was in the kernel, and the network's tunnel took another 0.6 cores per machine.
Spread over 9 submit nodes, 8 shards and 16 partitions, a batch has about one entry, so each receipt pays for whole calls.

Each row restarted the cluster. Throughput is one of two equal clients' over 12 s; p99 is at 3,000/s with 40 monitors.

| Change | Receipts/s | p99, ms | Kept |
|---|---|---|---|
| None | 4,336 | 250 | |
| Look for a new sequencer only while the old one is silent, not whenever a call is 100 ms old | 4,970 | 222 | Yes |
| That, and at most 50 hedged lookups a second | 4,830 | 241 | No |
| Those, and lookups every 4 ms instead of 1 | 4,963 | 231 | No |

Then a build failed unnoticed, and five "variants" ran the same binary: 4,376 to 5,537 receipts/s, and p99 213 to 288 ms. So the table above shows nothing. The first change
stayed only because it removes a feedback loop. The next series alternated:

| Change | Receipts/s | p99, ms |
|---|---|---|
| None | 5,464; 5,616 | 137; 119 |
| Batch for half of the recent call latency | 6,319; 6,175 | 164; 201 |
| That, and cut a batch only once the previous one is published | 6,301; 6,279 | 213; 164 |

13% more capacity cost about 40% more latency at the user's peak. Neither was kept.

## Three attempts to measure reads

1. Readers on all 100 machines, after 50 s of writes, reached 1.0 million entries/s with 445 failures. Most shards had no segment
   yet, so this measured their write sets.
2. Clusters of one-core machines with every role were to fill themselves. With 30 or 45 submit nodes, and sequencer, lock and
   write set on the same five cores, writes fell to under 1,000/s with p99 6 to 20 s. The logs stayed so small that readers
   hit their caches or a single segment. Each node could query the write set every 2 ms, so that interval now grows with the cluster,
   to 100 ms. This layout was not measured again, and the queries are only the suspected cause.
3. Signing moved to larger machines, and each shard got 400,000 entries. That gave the documented figures.

In those logs 98% of the entries were sealed, so unsealed tiles do not explain the 67% of linear scaling.

## Unsealed tiles

They traveled uncompressed, and a read was hedged after a fixed 50 ms. To measure that, 20 nodes each read the same 64 full tiles, four at a time,
from five members that were pinned to one core. All were processes with `GOMAXPROCS=1` on a shared machine at a load average near 30, so
the bytes are reliable and the times are not. The variants alternated. Figures are sums over the processes; the clients received 195 MB.

| Variant | Members sent, MB | Members' CPU, s | Readers' CPU, s |
|---|---|---|---|
| Before | 1,448, 1,678, 1,506 | 5.6, 7.2, 5.9 | 13.0, 15.0, 10.6 |
| Hedge after four times the mean latency, as for segments | 701, 716, 723 | 2.7, 4.4, 3.8 | 9.0, 10.6, 9.5 |
| The member compresses a full tile once, and caches it | 330, 380, 426 | 2.1, 3.3, 5.1 | 4.6, 5.2, 7.6 |
| Both | 204, 201, 202 | 2.5, 1.7, 2.1 | 4.5, 2.9, 3.5 |
| Both, with one compression at a time (kept; run afterwards) | 202, 209, 205 | 1.6, 2.5, 2.3 | 2.6, 4.4, 4.6 |

Hedging had more than doubled the load of members that were already saturated. Readers gain too, because they serve the member's gzip bytes unchanged.
A reader asks for compression in an optional field. With old members and a new reader, and the reverse, six nodes served identical tiles.

- The cost is up to 32 MiB per member, and 5 µs per entry that moves to the member even if one node reads the tile. Reads spread over
  more tiles than the cache holds were not measured; they can use one core.
- A budget of hedges per reader was not built: hundreds of readers multiply it. Nor was gRPC's compression, which would run for every response.
- Partial tiles still travel uncompressed, since nearly every read has another width. With 200 tailing monitors at 400 entries/s, the members wrote 259 MB
  before and 272 MB after, in one run of 8 s each, so that workload shows no gain. Sending only the entries that a reader lacks would be the next step.

## The run on 1,000 machines

It used commit `d409b54`. Nothing collapsed. What went wrong:

- One machine reached only some of the others. Its nodes stayed `ready`, correctly, since they reached the lock. But they
  blocked `shard create` on one sequencer, as three silent nodes might be a majority of a forgotten write set. Members are on distinct hosts, so
  the check now counts hosts. Three silent hosts [still block it](#silent-hosts-and-shard-create), which a cluster of this size will often have.
- Two shards were therefore created 5 s into the saturation phase, whose figure includes that.
- Applying a partition to 1,000 machines took about 20 s, so the last three faults were 20 to 45 s apart, not 10.
- The machine that was destroyed to test repair showed no missing segment; it had probably held a surplus copy. Another lost power afterwards.
- `verify-history` did not finish in 100 s with a destroyed machine among its endpoints. Given fewer records and only live endpoints, it took 41 s. So only the
  peak and fault phases were verified, after the restart of all nodes.
- The log had 1.6 million entries, so most nodes held no segment. Repair and scrubbing of full disks at this size are unmeasured.

## Silent hosts and `shard create`

The block is needed. A commit reaches only a majority of a write set, so after a lock rollback three hosts may be all that knows a shard.
With the check disabled, `TestCreateRefusesWhileWriteSetMayBeSilent` signs an empty tree with a key that has returned receipts.

| Option | Why not (none was built) |
|---|---|
| Allow a share of the hosts to be silent | A write set can be on any five. |
| Ask only the nodes that placement would choose | Write sets move, and the choice depends on the table. |
| Trust the lock if it has other shards' records | A snapshot from before this shard's creation has them too. |
| A force flag | `node remove` is that decision already, and it checks the other shards' data. |

The error now gives the count, the limit, the node that got no answer, and the command. Shards are created twice a year, and dead hosts need removing anyway.

## A hundred times the load

That is 300,000 submissions/s at peak, 4,000 monitors, and 10^11 entries per shard. All of this is arithmetic.

| Resource | Need | Limit |
|---|---|---|
| Validation and signing | 90 cores at 300 µs | Add submit nodes. |
| Lock | Unchanged: one swap per batch | |
| **A shard's write set** | Each member receives, hashes and fsyncs 600 MB/s, and the sequencer sends that two or four times | The highest measured rate on one shard is about a tenth of that. |
| Index | 300 GB and 12 GB of filters per partition | A shard has only 16 partitions. |
| Segments | 1.7 PB: 1.7 TB on each of 1,000 machines | A coordinator plans 1.5 million segments in about 11 s. |
| Reads | 840 GB/s for 4,000 monitors at peak | Needs a CDN in front of the mirror. |

The first limit is the write set, at roughly 10 times the peak on one shard. More machines do not move it; more shards for the same expiry
range do.

## Sixty nodes with every role on 8 cores

The reference workload ran in steps of 8 s, once per variant, with the variants on separate cores at the same time.

| Variant | Cores at 1,000/s | At 2,000/s | At 3,000/s | Lost issuance at 3,000/s, s |
|---|---|---|---|---|
| Before | 4.78 | 5.61 | 7.81 | 5.2 |
| A hedge delay from recent lookups, and one bound on the queries of all shards | 4.60 | 5.64 | 7.69 | 5.9 |
| **Those, and lookups over a link instead of gRPC** | 4.24 | 5.08 | 6.11 | 0 |

After such steps, killing the sequencer lost no issuance in two runs, with write gaps of 0.46 and 0.67 s.

**A jump to 3,000/s on new processes still collapsed, before any fault;** [sixty-nodes.md](sixty-nodes.md) has the causes. From idle or from 300/s, 18 to 25 of 25 s were lost. In the profile, checkpoint
queries take about a fifth, and HTTP requests a sixth. The probable start is that each node opens its connections and builds its verification tables at once.

| Attempt | Lost issuance of 25 s | Kept |
|---|---|---|
| The bound on queries; without it | 18.4, 22.5; 24.5, 24.6. Write gaps of 4 and 13 s; 26 and 28 s | Yes |
| The hedge delay from recent lookups; a fixed 25 ms | 18.4, 22.5; 20.0, 22.0 | Yes, without a gain of its own, as the one rule for hedge delays |
| No extra processors for a backlog of goroutines | 0.7 from 300/s; 17.0, 24.7 from idle | No |
| That, and a search for a successor only while the sequencer's node answers no shard | 13.6, 22.1, 25.0 from idle | No |
