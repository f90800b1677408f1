# The check of the promises after the redesign of flow control

**Problem.** Admission, the public server, catch-up, handovers, background scheduling, repair, import, the index and reads were rewritten at once.
Each change could break a promise. The author of this check wrote none of that code. [The previous check](promise-check-write-path.md) has the method.

**Result.** There was no fork, lost receipt, second index, changed tile or final error in 2.7 million verified receipts.
Some limits on time were [missed](#missed), mostly on saturated processors. The last run was at a3651bf.

## Promises

| Promise ([Safety](../docs/safety.md#promises)) | What could break it now | Evidence |
|---|---|---|
| P1, P2, I1 to I5: receipts stay in one tree | Members pull entries from each other; segment roots arrive in pages; pipelined swaps; handovers | All runs |
| P3: tiles never change, and the checkpoint covers every receipt | Old partial tiles are cut from compressed full ones; ranges and ETags; streamed sealed tiles | Recorded reads in all runs, and the [check of reads](#reads) |
| P4: a receipt or a retryable refusal; writes resume within 1.5 s | One admission queue, which holds and retries; timeouts from the peer monitor | Write gaps below |
| P5: an identical receipt | Filter tables; linear builds; an index that waits for a rebooting node; duplicates as background work | 5 to 16% duplicates in runs 1 to 9; `fsck` of the index |
| I6, I7: stale and damaged disks | Pulls; a refill with the node's own segments; entries that are verified once | Runs 1 to 9 |
| I8: bounded memory | Larger budgets for submissions and connections | At most 494 MiB in any node, in the overload. Runs 5 to 9 were not measured. |
| I9: a former write set never signs | Relayed lock records | Drains, replacements and `recover` in runs 2 and 5 to 7 |
| I10: no outage outlasts its cause | Admission, handshakes | Normal at most 4 s after each `stall` and the `overload` |
| I11: background work outruns the log | One scheduler | Every returning member counted within 2 s in run 10. Run 9 had 60 KB leaves and 5,508 issuers. |
| An upgrade works one node at a time | Pulls from and by f6fdc95; the paged catalog; `fsck` on the nodes | Runs 1 and 2 |

## Runs

Runs 1, 2, 8 and 9 shared four cores with each other or with the test suite. The others shared ten. Steal was not recorded, and no latency here is a measurement of the product.
Runs 1 to 4 have eight shards, a mirror, one file system per node, and a checker that shares no code with the project. Their power cuts discard unsynced writes.
The others used `verify-history`, and runs 5 to 9 also `fsck` after each round. Runs 1 to 9 had sealed segments.

| | Commit | Nodes | Faults | Receipts | Longest write gap within f failures |
|---|---|---|---|---|---|
| 1 | a3e2cf0 | 3, from f6fdc95 | In the mixed state: emptied nodes of both releases, a rollback, a kill, a pause, sealing, a power cut; `fsck` of both releases | 216,376 | 0.89 s |
| 2 | c251226 | 5, from f6fdc95 | In the mixed state: emptied nodes of both releases, a rollback, a kill, a drain, a power cut, `fsck` | 152,020 | 1.49 s |
| 3 | a3e2cf0 | 5 | Power cuts of one node and of all, emptied disks, a rollback | 123,801 | 0.50 s |
| 4 | c251226 | 3 | A power cut during sealing with an emptied disk, stalled disks, pauses, packet loss, 15 s of overlapping faults | 127,139 | 0.66 s |
| 5 | a3e2cf0 | 3 | `faults --seed 2901`, 9 faults | 106,790 | 0.51 s |
| 6 | a3e2cf0 | 5 | `faults --seed 2902`, 10 faults | 57,174 | 0.55 s |
| 7 | a3e2cf0 | 3 | `faults --seed 2903`, 9 faults of disks and restarts | 173,801 | 0.51 s |
| 8 | c251226 | 5 | `faults --seed 2904 --outside-evidence`, 22 faults | 189,720 | 1.47 s |
| 9 | aa5710b | 3 | `faults --seed 2905`, 14 faults, with large leaves and issuers | 114,711 | 0.76 s |
| 10 | a3e2cf0 | 5 or 3 | 24 events of `worst-day --short` at 1,000/s, five of them through HAProxy | 568,935 | 0.92 s |
| 11 | a3e2cf0 | 3 | `pause` through HAProxy at 8,000/s, twice | 360,262 | 0.75 s |
| 12 | c251226 | 3 | `overload` and `stall` at 3,000/s | 176,380 | 0.21 s |
| 13 | a3651bf | 3 | `faults --seed 2906`, 8 faults that cause pulls, with large leaves | 140,867 | 0.60 s |
| 14 | a3651bf | 5 | `faults --seed 2907`, 9 faults | 58,255 | At most 0.51 s until each fault's first receipts; 4.83 s with `recover` |
| 15 | a3651bf | 5 | `site`, `return-empty`, and through HAProxy `disk-sequencer` and `pause`, on the same cores as runs 13 and 14 | 100,503 | **2.41 s** |
| 16 | a3651bf | 5 | `site`, and `pause` through HAProxy, without those runs | 51,052 | 0.66 s |

After a power cut or a kill of all nodes, as in `recover`, the gap was 1.5 to 9 s. In run 4, writes resumed 6.5 s after the overlapping faults, which exceed f.

### Reads

In runs 2 and 3, 2,700 full and partial tiles of random widths came from random nodes, sealed and unsealed, under load. Python's zlib decompressed them.
Each was a prefix of the full tile. No ETag named two bodies. Each range with `If-Range` matched the body, each `If-None-Match` got 304, and no tile beyond the tree was served.

## Missed

| Goal | Where | Figure |
|---|---|---|
| No connection error in a `stall` | Run 10, through HAProxy | 1,223. Without HAProxy there was none. The cause was not investigated. |
| 90% of the capacity in an `overload` | Run 12, one core per node | 71% |
| Both slow members leave the write set | Run 10 | One left. The other is alone in its site, and [stays on purpose](peer-monitor.md). |
| No refusal in `all-fsync` | Run 10 | 5 |
| 0.1 s of lost issuance | Run 10, `cut` through HAProxy; run 11 | 0.14 s; 0.48 and 1.29 s. All three were slow before the event. |
| Writes resume within 1.5 s | Run 15, with 18 nodes and their clients on ten cores | 2.41 and 1.61 s. All four events were slow before their fault, and three missed their goals. Run 16 is the control, and met them. |
| An answer within 2 s | Runs 1 and 2 | 11% and 27% were later, on saturated cores where the client itself stalled for up to 1 s. None was in runs 3 and 4. |
| A health check within 750 ms | Runs 1, 2 and 4 | 3.5%, 3.7%, and 3 of 3,007 |
| No refusal while a member returns | Runs 1, 2 and 4 | 226, 122 and 38. Those that the checker printed were on saturated cores, or during packet loss. |
| Reads are served within f failures | Run 2 | One of 37,670 timed out. |

Run 11 tried to reproduce the [stall of publications](slow-steps.md), and did not. `fsck` is slow beside saturated cores, where it gets the scheduler's minimum: in run 9 it once took about 100 s for 300,000 entries.

## Tests and earlier bugs

The unit tests and `e2e` passed at a3e2cf0 and c251226. The simulation, `e2e/deploy` and `e2e/manual` passed at a3e2cf0. The race detector did not run.

The scripts of 34 earlier bugs in catch-up, repair, import, `fsck` and the index ran again. 31 pass unchanged. The others pass after one change each:

| Bug | Change |
|---|---|
| [A coordinator that lacks the shard](bug-coordinator-lacks-shard.md) | It expected a repair within 60 s of a node's death. Repair now waits for a reboot, so the script removes the dead node. |
| [`fsck` passes a damaged member](bug-fsck-passes-damaged-member.md) | `shard create` with a supplied key needs `--confirm`. |
| [A zeroed issuer index](bug-issuer-index-404.md) | Its 15 MB of entries no longer cause the index to be written; 150 MB do. |

`faults --outside-evidence` failed at its start unless `--segments` was 0: it waited for the lag of shards that the import had yet to create. The import now comes first.

## Not covered

Rates above 21,000/s, separate machines, more than five nodes, an external lock, trees above 600,000 entries, and runs of over seven minutes.
Old data tiles in the bucket and proofs of absence by a lock node met no random faults. Trees this small need few filter tables or merges of the index, and only one page of segment roots.
The catch-up at 160 MB/s that the previous check missed was not repeated.
