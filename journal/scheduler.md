# One scheduler for all work other than receipts

## Problem

Nine mechanisms paced background work, each with a fixed rate and its own reaction to late receipts. Recent tiles had none, so 1,000 tailing monitors
stopped the issuance. `get-entries` had too much, so its readers fell behind. An idle cluster repaired at 64 MiB/s. All followed the total latency of receipts, above a baseline of a minute.

## The rule

A class of work runs at `floor × speed`. The floor is a multiple of the log's growth, in entries. The speed is one number for the node, at least 1.
Every 100 ms it is multiplied by `1 + (1 − delay/target)/4`, and by at least a half. It rises only while some work waits, and otherwise halves each second.
A node without receipts and without growth has no limit.

The delay is the largest of three means: what the submit pipeline reports, the WAL's fsync above twice its recent minimum, and ten times the Go runtime's run queue latency.
The last two are for nodes without the `submit` role. The target is 3 ms plus half a round trip.

| Choice | Reason |
|---|---|
| Entries, not bytes or processor time | I11 is stated in entries. A floor in bytes fails for 15 KB entries, and a floor in time needs a cost model. |
| One speed, not a rate for each class | Rates that are multiplied by the same factor never converge: whichever class came first keeps its share. With one speed the floors are also the weights. |
| The unused speed decays | A new segment or a burst of downloads starts near a rate that was tested. That replaces `segment.Pacer`, whose gain was 2 to 10 ms of p99. The cost is a ramp of 2 to 3 s. |
| The read nodes divide the readers' floor | On five nodes, the whole floor on each would be 200 monitors, which by estimate takes most of 4 cores. Monitors that all use one node are guaranteed less, but [at least one for each processor](large-shard-goals.md#monitors-on-a-few-nodes-were-limited-by-the-floor). |
| Fair queueing by address and kind of read | 500 connections of one client get one share, and downloads behind a proxy do not delay its recent tiles. |
| No goroutine | 1,500 idle nodes pay nothing. The first caller of each interval applies the rule. |

## Mechanisms

| Before | After |
|---|---|
| `admission.Pacer` and `admission.Congestion` | The scheduler |
| `segment.Pacer`, and its exemption for waiting segments | The class `Sealing` |
| Three transfer priorities, a deferral, and four fixed rates | The classes `Sealing`, `Repair` and `Verification`; 8 slots each bound the memory |
| The read budgets' pauses for the processor, for latency and for bytes | The class `Reads`. The slots and the memory remain, as static bounds. |
| The mirror's tile interval | The class `Mirror` |
| The mirror's upload limit | Kept. It protects the generation record on a slow link to the bucket, which no receipt's delay shows. |
| The scrub's 16 MiB/s; `bulk_read_bytes_per_second` | Kept, as static caps. A scrub at the disk's speed would never pause. |

## Measurements

Five nodes shared 4 cores and one disk, at 3,000 submissions/s for 10 to 12 s. Each reader had its own address and discarded the bodies, so no response was verified.
The machine's other cores had a load average of 20 to 40, and the steal was 0 to 3%, or 7% in the last cell of the first row. Cells are the precertificates' p99 in ms, and the readers' MB/s, of one run.

| | No reader | 40 bulk downloads | 1,000 tailing monitors |
|---|---|---|---|
| f6fdc95 | 41 | 102; 694 | **7,352**, with 33,187 refusals; 1,431 |
| Target of 5 ms, without the pipeline's delay (`tilelog load` as the readers, 14 s) | 34 | 88; 689 | 175; 1,057 |
| 4 ms | 33 | 67; 840 | 119; 1,213 |
| **3 ms**, three runs | 48 | 71; 458 | 50; 1,006 |
| | 33 | 56; 608 | 47; 1,157 |
| | 48 | 43; 1,106 | 43; 688 |

With 3 ms the p99 rose by at most 1.7 times, and nothing was refused. The runs were not alternated with f6fdc95, which cannot open an upgraded directory.

Other variants ran on 2 cores at 1,200/s, where the readers also shared a core with the submitting client. The p99 without readers was 33 to 43 ms.

| Variant | 40 bulk downloads | 1,000 tailing monitors |
|---|---|---|
| 5 ms | 83; 315 | 92; 222 |
| 3 ms | 59; 276 | 88; 168 |
| 3 ms, with 0.4 times the gain and a quarter of the burst | 74; 102 | 94; 97 |
| Always at the floor | 41; 52 | 92; 56 |

The last cell shows that the p99 beside 1,000 monitors was not the tiles' there. Their checkpoint reads and the client's shared core remain as causes.

## Wrong guesses

- **The Go runtime's latency would suffice.** Alone, with a target of 5 ms, it let the nodes take 3.6 of 4 cores. It probably misses the wait for a core that another process holds.
- **An interval without a sample has no delay.** A long delay is reported only when it ends, so the speed rose during the worst stalls. The last mean now holds for 2 s.
- **Every node knows the tree's size.** A storage node outside the write set may read no checkpoint, and would count as idle. It now uses the keys that its index follows.

## Limits

- Nodes that share cores do not converge to equal speeds: the slowest download got a third of the mean.
- Receipts alone queue for about 2 ms on this machine. Where they exceed the target by themselves, all other work stays at its floor, although more might cost little.
- A node that holds a tile for another node's reader does not wait for its own scheduler. The reader's node slows down once its receipts are late.
- No link was limited in these runs. The submit link's backlog is part of the pipeline's delay.
