# The check of e5fcb4a

**Problem.** The [check of 804c862](promise-check-804c862.md) failed. After the changes to [elections](overlapping-failures.md), [placement](shard-balance.md) and the
[index](index-resources.md), it was repeated once, with the same twelve criteria, workload, machine sizes and 37 faults.

**Result.** No wrong answer, no lost receipt and no fork. **The check as a whole does not pass:** nine criteria were met, two failed, and one could not be measured.

- One double fault lost 1.31 issuance seconds, against a limit of 1.
- The machine of n4 was [lost](#the-lost-machine) in minute 55, which was not planned. It was the only node that never restarted, so flat resources are shown only up to minute 54.5.
- The scheduled power cut therefore hit four nodes, which waited for the fifth. Some of their refusals took over 2 s.

**Correction.** The longest write gap, given below as 1.40 s, was [probably 1.96 s](member-return.md#the-longest-gap), which fails criterion 3 too. A retry that was answered from a
failed sequencer's last batch counted as the end of a gap. Other gaps below may be understated for the same reason. The [check of 6a2d41e](promise-check-6a2d41e.md) measures them without that flaw.

## Method

The machines, the load and the two checkers are as [before](promise-check-804c862.md#method): five 4-core AMD EPYC virtual machines, 8 shards, 3,000 submissions/s, half of them through
HAProxy, 40 monitors, a witness and a mirror. The servers were 64 to 72% busy at the median, and other tenants took 1 to 4% of the CPU time. These things differ:

- **A write gap is measured more strictly.** Only a receipt from a new commit ends it. Before, a retry that the index answered did too, so the earlier gaps may be understated.
- **The lock's leader was chosen,** by a Raft leadership transfer 9 s before a fault, so that each fault met the same leader as before. The 13 transfers count in the results; their longest gap was 0.36 s.
- **Four faults began 9 to 15 s late,** in minutes 44 to 48, because each waits until all nodes are ready. Four more segment copies were corrupted.
- **The live heap** is from `GODEBUG=gctrace=1`, which forces no collection.

There are three records: the hour, the power cut of four nodes, and a power cut of all five after n4 was replaced. Both checkers verified all three against the final tree.

## Verdicts

**Quiet** means minutes 1–5, 18–22 and 56–60. n4 was down in the last of them. Counts in parentheses are the second checker's.

| | Promise and criterion | Evidence | Verdict |
|---|---|---|---|
| 1 | P1: every later checkpoint holds the entry at the receipt's index | 10,835,803 receipts (199,481), in trees of 10,430,981 entries | Pass |
| | P2: all checkpoints are consistent | 367,987 checkpoints (198,868) | Pass |
| | P3: a checkpoint never trails a receipt, and a tile never changes | The same checkpoints, and 951,308 tile reads (68,726) | Pass |
| | P5: a resubmission gets the identical SCT | 547,813 duplicates (56,774, and 8,000 at the end) | Pass |
| | No invalid chain is accepted | None was (9,732 rejected) | Pass |
| 2 | P4: no final error, also through HAProxy, and every valid submission gets a receipt | 381,306 retryable refusals and no final error. In the cut of four nodes, 99,004 submissions ended without a receipt. | Pass in the hour and the cut of five |
| 3 | P4: no write gap exceeds 1.5 s with up to two hosts failed | At most 0.61 s in 14 single faults, 0.78 s for the lost machine, 1.40 s in 23 double faults, and 1.05 s at a return | Pass |
| 4 | Stale disks catch up unaided, and `fsck` passes | 5 restored, 5 emptied, 2 damaged and 1 full, all ready within 108 s. No problem in 8 shards. | Pass |
| 5 | A corrupt segment is never served, and is repaired | 17 copies of 11 segments, 6 of them on two hosts at once. Each tile was requested from each node. Three copies with the original SHA-256 existed after the hour. | Pass |
| 6 | A power cut of all five needs no action, and writes resume within 30 s | Restart after 4 s; writes resumed 8.0 to 9.8 s after the cut. The cut of four needed `tilelog recover`. | Pass in the cut of five |
| 7 | Evidence is consistent and never moves back. The mirror is complete, and its checkpoint never precedes its tiles. | (28,965 mirror and 29,093 witness checkpoints, 81,672 tiles, 216 issuers) | Pass |
| 8 | Evidence lags by under 2 s when quiet | At most 1.89 s for the mirror, and 1.19 s for the witness | Pass |
| 9 | Memory, descriptors and etcd's size of a node that never restarted: at most 10% more in minutes 56–60 than in 18–22 | No such node existed after minute 55. Minutes 50.5–54.5 had 2.6% more memory, 3.4% more descriptors and 0.2% more in etcd's directory. | **Not measured** |
| 10 | Memory stays under 1 GB | The peak of any node was 838 MiB. The samples of n4's last 49 s are lost. | Pass |
| 11 | Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. | Single: at most 0.01. Double: **1.31** once, otherwise at most 0.50. Quiet: 0. | **Fail** |
| 12 | A running, reachable node answers within 2 s | (No late answer in the hour or the cut of five. In the cut of four, **11,820** refusals took up to 3.8 s, and 409 requests got no answer.) | **Fail** |

`verify-history` reported 16 violations: one write gap on each shard in each power cut.

Six criteria were added after the rehearsal and before the run:

| Criterion | Evidence | Verdict |
|---|---|---|
| The live heap is flat, as in criterion 9 | 288 MiB in minutes 18–22, and 286 in 50.5–54.5 | **Not measured** |
| A node with a wrong clock has no shard after 5 s, and the mirror lags by under 10 s | No shard after about 3 s, both times; a lag of at most 4.1 s | Pass |
| No node has more than 3 shards at the median of minutes 18–22 or 56–60 | 2, and 3 among four nodes | Pass |
| A healthy node logs nothing when quiet | Nothing in the first two periods. Two handovers in the third, without n4. | Pass in two; the third had a fault |
| The scrub finds the damaged index stores before their disks are restored | All 16 were discarded within 13 s | Pass |
| With four disks restored and the fifth emptied, nothing is signed for 90 s | No receipt and no checkpoint in over 2 minutes (116,934 refusals) | Pass |

## The failures

**The 1.31 lost seconds** came from the return of two nodes in minute 22, not from their failure. The three survivors were 66 to 82% busy, lost at most 5% of their CPU time to other tenants, and had a p50 of
200 to 450 ms. When n0 and n2 started together, all eight shards began a new epoch, which took 0.6 to 1.05 s, and p50 reached 1.3 s. The same fault lost nothing in the rehearsal, and 0.01 on 804c862.

**The late answers** began about 30 s into the wait for n4, and nearly all came after 50 s. Retries kept the client's machine 94 to 99% busy then, and the servers 36 to 76%.
Some durations exceed the client's own timeout of 3 s, so the client caused part of the delay. The record cannot show that it caused all of it.

**The longest gap, 1.40 s, passed narrowly.** The sequencer lost power, the lock's leader took its shard over, and lost power too.

## The lost machine

n4 stopped answering at minute 55.3, and its virtual machine and disk were gone. The cause is unknown. Its last saved sample, 49 s earlier, shows 662 MiB resident on a machine with 16 GiB.
The others took over within 0.78 s and served the rest of the hour.

The power cut then ran as scheduled. A cold start needs every member, so the shards signed nothing, and `tilelog status` named n4 and the remedy. After 3 minutes, `tilelog recover` resumed all eight in 1.9 s,
as the [runbook](../docs/runbook.md#a-machine-is-lost-during-a-cold-start) describes. No receipt was lost. An empty n4 on a new machine was ready in 8 s, and the cut of all five followed a minute later.

## Faults

Each began with all nodes ready. S is the busiest shard's sequencer, L the lock's leader, and S+L one node that was both. A row includes the preceding moves and the return.
"Before" is 804c862. Only the shards that were moved for a fault are placed as they were then; in minute 47, S+L had 3 shards instead of 8.

| Minute | Fault | Longest write gap, s | Before | Lost issuance seconds, HAProxy | Before | Lost, direct |
|---|---|---|---|---|---|---|
| 5 | Power loss of S+L, 25 s | 0.54 | 0.52 | 0 | 0 | 0.01 |
| 6 | Pause of S+L, 25 s | 0.52 | 0.73 | 0 | 0 | 4.88 |
| 7 | Silent power loss of S+L, 30 s | 0.56 | 0.56 | 0 | 0 | 5.99 |
| 8 | Silent partition of S+L, 25 s | 0.61 | 0.65 | 0 | 0 | 4.77 |
| 9 | S+L receives nothing from nodes, 22 s | 0.59 | 0.67 | 0 | 0 | 4.05 |
| 10 | S+L sends nothing to nodes, 22 s | 0.53 | 0.79 | 0 | 0 | 4.08 |
| 11 | S restored | 0.44 | 0.51 | 0 | 0 | 0 |
| 12 | S emptied, and down for 20 s | 0.38 | 0.45 | 0.01 | 0 | 0 |
| 13 | One link of S+L broken, 15 s | 0.56 | 0.18 | 0 | 0 | 1.59 |
| 13 | SIGTERM of S | 0.23 | 0.20 | 0 | 0 | 0 |
| 14 | S's clock an hour ahead, 15 s | 0.26 | 0.16 | 0 | 0 | 0 |
| 15 | S+L's clock 10 minutes behind, 15 s | 0.21 | 0.26 | 0 | 0 | 0 |
| 15 | S's disk full, 20 s | 0.54 | 0.47 | 0 | 0 | 0.00 |
| 16 | Two running nodes each have one segment corrupted | 0.22 | 0.16 | 0 | 0 | 0 |
| 22 | Silent power loss of S+L, and of another 1 s later, 29 s | 0.91 | 1.10 | **1.31** | 0.01 | 11.87 |
| 23 | Power loss of S and another, 25 s | 0.87 | 1.11 | 0.00 | 2.20 | 0.32 |
| 24 | S and another receive nothing from the other nodes, 22 s | 0.90 | 0.72 | 0.50 | 0.00 | 8.47 |
| 25 | S and another partitioned from the nodes but not from clients, 25 s | 0.59 | 0.79 | 0.11 | 0.01 | 9.41 |
| 26 | Pause of S and another, 22 s | 1.02 | 0.76 | 0.40 | 0.00 | 8.86 |
| 28 | Power loss of S, and of another 1 s later, 22 s | 0.91 | 0.60 | 0.00 | 0 | 0.23 |
| 29 | Pause of S+L for 8 s, and 1 s later of the new S for 22 s | 0.86 | 0.72 | 0 | 0 | 5.61 |
| 30 | S+L killed, and 1 s later the new L, 21 s | 0.59 | 0.49 | 0.02 | 0.00 | 0.07 |
| 31 | S+L restored and another emptied | 1.06 | 0.53 | 0.10 | 0 | 0.16 |
| 33 | Power loss of S+L and another, 60 s | 0.64 | 0.76 | 0.10 | 0.01 | 0.10 |
| 35 | S+L, and another 1 s later, send nothing to the other nodes, 22 s | 0.67 | 0.72 | 0.00 | 0 | 8.57 |
| 36 | Power loss of S, and of L 1 s later, 22 s | 1.40 | 0.92 | 0.31 | 0.09 | 0.42 |
| 38 | Silent partition of S+L and another, 25 s | 0.76 | 0.79 | 0.40 | 0.00 | 9.71 |
| 39 | Pause of S+L, and 1 s later of the new S, 8 s | 1.06 | 0.64 | 0.00 | 0 | 2.84 |
| 40 | Two running nodes have 11 copies of 6 segments corrupted | 0.31 | 0.22 | 0 | 0 | 0 |
| 41 | S and L killed, with 64 bytes overwritten in each WAL and index file over 8 KiB | 0.51 | 0.43 | 0 | 0 | 0.00 |
| 42 | S+L and another emptied | 0.52 | 0.57 | 0 | 0 | 0 |
| 44 | S+L and another restored, 9 s after those were ready | 0.64 | 0.42 | 0 | 0 | 0.01 |
| 46 | S+L and another partitioned from the nodes but not from clients, 25 s | 0.84 | 1.39 | 0.05 | 0.38 | 9.52 |
| 47 | Pause of S+L for 8 s; 1 s later the new S killed for 22 s | 1.07 | 0.75 | 0.00 | 0.10 | 1.31 |
| 48 | Silent partition of S, 22 s, and L restored 1.2 s later | 0.51 | 1.51 | 0.02 | 0.92 | 4.18 |
| 50 | Power loss of S+L and another, 25 s | 1.05 | 0.88 | 0.15 | 0.43 | 0.42 |
| 52 | S emptied | 0.50 | 0.60 | 0 | 0.12 | 0 |
| 55 | Not injected: the machine of n4, which was S, is lost silently | 0.78 | | 0.00 | | 56.3 |

The worst cases improved, but the typical double fault did not: its median gap is 0.84 s, against 0.72 s by the earlier measure. The hour lost 3.5 issuance seconds through HAProxy, against 4.3.
The direct loss is large because the client kept starting submissions at failed nodes. In minutes 1–5 and 18–22, the median second had a p50 of 64 and 56 ms, and a p99 of 142 and 152 ms.

Up to minute 55, the node with the most shards had 2 or 3 in 92% of the samples, and never more than 5. Nodes started 266 handovers, against 56 before: 168 to rebalance, 47 on request, 28 because
they were slow or short of CPU time, and 23 for other reasons.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency, write gaps, the live heap and the sequencers over the hour](soak-e5fcb4a.png)

Medians of n4, which was paused three times and never restarted. The last column is its last four saved minutes, which include one fault and one return.

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 18–22 | 50.5–54.5 |
|---|---|---|---|---|---|---|---|
| Resident MiB | 574 | 636 | 664 | 678 | 677 | 646 | 662 |
| Live heap, MiB | 264 | 283 | 294 | 305 | 293 | 288 | 286 |
| Descriptors | 266 | 292 | 474 | 402 | 340 | 276 | 286 |
| Goroutines | 672 | 710 | 1,122 | 1,064 | 850 | 662 | 711 |
| etcd's directory, MiB | 31.9 | 32.0 | 32.0 | 32.0 | 32.0 | 32.0 | 32.0 |
| etcd's database, MiB | 3.8 | 3.9 | 3.9 | 3.9 | 3.9 | 3.9 | 3.9 |

The index's median was 64 descriptors in every period after minute 10. The other four nodes had been restarted, and carried n4's load in minutes 56–60. They then had 0 to 13% more memory than in minutes 18–22,
and 17 to 28% more descriptors, nearly all of them sockets.

## Rehearsal

Commit 4976f01 ran for 14 minutes on the same machines, with 11 double faults, two wrong clocks and a power cut. Its 2,586,247 receipts passed P1, P2, P3 and P5, and `fsck` passed although the damaged
index stores were not restored. The longest real gap before the power cut was 1.00 s, and no fault lost more than 0.05 issuance seconds through HAProxy. It led to two changes:

- **A false gap of 1.29 s** appeared while a sequencer's clock was behind. `tilelog load` recorded every first attempt as a retry, so the stricter measure ignored receipts with an earlier timestamp.
- **The lock's leader tended to be the first standby,** because it has few shards. When it failed second, one shard had gaps of 0.96 and 1.00 s, 0.1 s apart. The order now counts its load, yet the same node took over in the final run.

## Not checked

Clones, block-level rollbacks, slow disks and links, two wrong clocks at once, an external lock, an outage of the witness or the mirror, upgrades, write set changes, TLS on the nodes' public listeners,
HTTP/2, a shard above 3.8 million entries, and clusters of another size. Each fault ran once or a few times, so the table gives no worst case.
