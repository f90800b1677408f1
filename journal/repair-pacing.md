# Repair yields to receipts

[The scheduler](scheduler.md) has since replaced this pacing.

**Problem.** In [the soak of e5fcb4a](promise-check-e5fcb4a.md), one double fault lost 1.31 issuance seconds as the two nodes returned. The return was blamed first.
But the median latency had already risen from 100 to 450 ms while they were down, and it did so in other outages of over 20 s too.

**Method.** That soak's five 4-core machines and workload, with 6 to 8 million entries. Two nodes lose power, so every commit needs all three survivors.
Other tenants moved the healthy p50 between 45 and 110 ms.

## Two causes

**Segment repair** starts 18 s after a failure. Its fixed limit of 64 MiB/s is seven times a survivor's other traffic, and three copies were verified at once without any limit.

**Index builds** start after 9 s, when the nodes are listed as down. Eight shards each rebuilt partitions as fast as they could. Only the builds of large chunks were serialized,
to bound memory. This cause was found by accident, in the run that measured the first. It grows with the log: with under 1.3 million entries, p50 never exceeded 290 ms.

## Options

| Option | Verdict |
|---|---|
| A lower fixed rate | Not built. The mean load is 46 submissions/s, and a full shard's repair would take days longer for no gain. |
| Start repair later | Not built. It only moves the overload, and leaves some segments with one copy for longer. |
| One limit on concurrent key reads for all shards | Not built. One shard's unreachable segments would stop every build. |
| The kernel's pressure counters | Not built. They miss a queue on another node or in the network. |
| **Divide the rates by a slowdown that follows the receipts' latency** | Kept. Bulk reads already used that estimate. |

The slowdown is the square of the excess latency in units of 60 ms, rounded down, and at most 8. Refilling two empty disks had run at a p50 of about 100 ms and lost nothing, so that latency
must not slow it. The square reaches the floor at an excess of 170 ms, well below HAProxy's first retry. Those constants were the first ones tried. Sealing is exempt, because the WAL grows until it completes.

## Segment repair

In two outages of 80 s, all nodes switched the pacing on and off together every 10 s. Each figure is the median second of one period in which repair ran throughout.

| | p50 ms | p99 ms | Growth of one survivor's disk, MiB/s |
|---|---|---|---|
| Fixed rate | 328, 331, 341, 355 | 1,238, 1,046, 1,760, 940 | 45, 54, 39, 44 |
| Paced | 173, 175, 180, 178, 183 | 345, 385, 345, 331, 405 | 30, 8, 28, 20, 5 |

The cost is that repair took two to three times as long at this load.

## Index builds

Builds now share 1.5 million keys a second, about one core's work, with the same slowdown. While slowed, each build is also charged half a segment for its fixed cost.
These runs were consecutive, not alternate, and the two parts were not measured separately.

| | Worst second's p50 from 8 to 17 s after the failure, ms |
|---|---|
| Unlimited | 1,167, 1,607 |
| Paced | 178, 174, 161 |

The three paced outages lasted about 30 s each. With their returns, no second had a p50 above 200 ms, and nothing was lost through HAProxy.

## Limits

A node without the `submit` role sees no receipts, so it [follows its fsyncs](bug-repair-ignores-commits-without-submit-role.md). The estimate's baseline is the lowest latency of the last one or two minutes,
so a delay that affects every receipt for longer counts as normal.
