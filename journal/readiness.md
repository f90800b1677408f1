# What `ready` means

## Problem

The fault model counts a restored disk as stale until its node is `ready`, and the runbook restores the next node then.
Two schedules followed that rule and still lost data.

| Schedule | Why the node was `ready` |
|---|---|
| The same 64 KiB of the oldest of 160 segments are zeroed on each node in turn | It verified its newest segments for 300 ms. The scrub, at 16 MiB/s, came after the last intact copy was gone. |
| Each machine is restored, with its configuration, to before a shard was added | Every component iterates over the configured shards, so none had anything to recover. |

The earlier checks missed both because the harness's logs were so small that 300 ms covered the whole disk, and because its
restores replaced only the data directory. `ready` meant "no component knows of a problem", where the model needs "the node has looked".

## Two states

Waiting for the whole disk before serving would turn each restart into an outage of that node for up to hours. So the former
`ready` is now `serving`, and all internal decisions use it. `ready` adds the checks, and only operators wait for it.

Skipping the verification after a clean shutdown was rejected: a block-level snapshot contains the mark of a clean shutdown too.

## The rate of verification

Each row read 4.7 GB in files of 28 MiB from a virtual SSD that other jobs were using, three times in rotation. Meanwhile a writer
synced 32 KiB every 8 ms.

| Reads | MB/s | fsync p50, ms | fsync p99, ms | CPU s per GB |
|---|---|---|---|---|
| None | | 0.6, 0.9, 0.5 | 3, 8, 2 | |
| Through the page cache, as the scrub does | 2,637, 635, 728 | 1.3, 1.6, 0.9 | 6, 13, 8 | 0.20, 1.26, 1.15 |
| Direct, 128 KiB, one at a time | 1,214, 1,162, 1,235 | 0.6, 0.6, 0.6 | 3, 3, 2 | 0.29 |
| **Direct, 1 MiB, one at a time** | 832, 1,846, 2,026 | 2.4, 1.1, 1.1 | 19, 6, 4 | 0.14, 0.10, 0.10 |
| Direct, 1 MiB, eight at a time | 1,506, 1,767, 1,665 | 20, 16, 21 | 51, 29, 31 | 0.17 |

The first plan was parallel readers and a controller that follows the fsync latency. Neither is needed. Eight readers gain no
bandwidth, so about 1.8 GB/s is this device's limit. With one read in progress, a write waits for at most that read on any device: 8 ms at 125 MB/s.
The existing slowdown for delayed receipts applies too. Direct reads also check the device instead of the cache.

With checksums, `BenchmarkVerifyChecksums` reads 1,274, 1,348 and 1,440 MB/s, which is 12 to 13 minutes per terabyte. The scrub took 17 hours.
The benchmark rereads one file, which a hypervisor's cache could serve; the table shows a similar rate for distinct files. A volume with a bandwidth cap was not measured.

The index is verified too, through the page cache, although the segments can rebuild it: three damaged replicas would stop receipts until one is rebuilt.

## Finding a missing shard

| Option | Verdict |
|---|---|
| `node wait` compares the node with the operator's directory | `status.json` would still say `ready`, and that directory can be old too |
| List the lock's records | The lock may be rolled back or empty. A halted shard that was removed from every node would block readiness for good. |
| Ask the other nodes, and require answers from f hosts | Chosen. This node is one of the f stale ones, so one of the answers is current. |

Only created shards count, so a rolling addition blocks nothing. A shard that the lock records as retired or forked does not
count, so neither does its rolling removal. The first design kept a node that lacks a shard `recovering`, which would have stopped the
removal of any other halted shard at the first node. It is now `serving`.
