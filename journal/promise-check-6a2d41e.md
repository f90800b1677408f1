# The check of 6a2d41e

**Problem.** The [check of e5fcb4a](promise-check-e5fcb4a.md) did not pass. After the changes to [returns and takeovers](member-return.md), [repair](repair-pacing.md) and
[batch intervals](adaptive-intervals.md), it was repeated with the same criteria, workload, machine sizes and 37 faults. This commit ran once; a start on its parent was [aborted](#the-rehearsal-and-the-aborted-start).

**Result.** No wrong answer, no lost receipt and no fork, and resources stayed flat. **The check as a whole does not pass:** eleven of the twelve criteria were met, and eight of nine added ones.
Both failures are late answers:

- After the power cut, 16 submissions to nodes that had just started were refused after 2.1 to 2.6 s, against a limit of 2 s.
- Nodes that were cut off from their peers answered 106 tile reads after 2.0 to 2.5 s.

## Method

The machines, the load and the two checkers are as [before](promise-check-804c862.md#method): five 4-core AMD EPYC virtual machines, 8 shards, 3,000 submissions/s, half of them through
HAProxy, 40 monitors, a witness and a mirror. The servers were 64 to 68% busy at the median, and other tenants took 2 to 4% of the CPU time. These things differ from e5fcb4a:

- **A write gap is measured more strictly.** A late receipt from a failed sequencer's last batch no longer ends it.
- **A second measure uses no server's clock.** This **clock-free gap** runs from any receipt of a shard until a new submission that was first sent later has its receipt. It includes one commit's latency.
- **Reads are timed too.** Criterion 12 had been evaluated for submissions only.
- **Four faults began 13 to 16 s late,** in minutes 44 to 48, to wait until all nodes were ready. The 15 transfers of the lock's leadership caused gaps of at most 0.32 s.

There are two records: the hour, and the power cut of all five. Both checkers verified both against the final tree.

## Verdicts

**Quiet** means minutes 1–5, 18–22 and 56–60. Counts in parentheses are the second checker's. All criteria were written down before the run.

| | Promise and criterion | Evidence | Verdict |
|---|---|---|---|
| 1 | P1: every later checkpoint holds the entry at the receipt's index | 10,810,248 receipts (197,583), in trees of 10,404,968 entries | Pass |
| | P2: all checkpoints are consistent | 371,364 checkpoints (199,287) | Pass |
| | P3: a checkpoint never trails a receipt, and a tile never changes | The same checkpoints, and 967,783 tile reads (69,173) | Pass |
| | P5: a resubmission gets the identical SCT | 546,258 duplicates (56,605, and 8,000 at the end) | Pass |
| | No invalid chain is accepted | None was (9,251 rejected) | Pass |
| 2 | P4: no final error, also through HAProxy, and every valid submission gets a receipt | 164,558 retryable refusals, no final error, and none unanswered | Pass |
| 3 | P4: no write gap exceeds 1.5 s with up to two hosts failed | At most 0.71 s in 14 single faults, 1.36 s in 23 double faults, and 0.54 s at a return. No shard had two gaps of over 0.3 s within 0.15 s of each other. | Pass |
| 4 | Stale disks catch up unaided, and `fsck` passes | 5 restored, 5 emptied, 2 damaged and 1 full, all ready within 111 s. No problem in 8 shards. | Pass |
| 5 | A corrupt segment is never served, and is repaired | 18 copies of 11 segments, 7 of them on two hosts at once. Each tile was requested from each node. Three copies with the original SHA-256 existed after the hour. | Pass |
| 6 | A power cut of all five needs no action, and writes resume within 30 s | Restart after 4 s; writes resumed 7.3 to 9.2 s after the cut | Pass |
| 7 | Evidence is consistent and never moves back. The mirror is complete, and its checkpoint never precedes its tiles. | (29,061 mirror and 29,189 witness checkpoints, 81,466 tiles, 216 issuers) | Pass |
| 8 | Evidence lags by under 2 s when quiet | At most 1.35 s for the mirror, and 1.19 s for the witness | Pass |
| 9 | Memory, descriptors and etcd's size of a node that never restarted: at most 10% more in minutes 56–60 than in 18–22 | Each is within 1% | Pass |
| 10 | Memory stays under 1 GB | The peak of any node was 837 MiB | Pass |
| 11 | Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. | Single: 0. Double: at most 0.02. Quiet: 0. | Pass |
| 12 | A running, reachable node answers a submission within 2 s | (No late answer in the hour. After the power cut, **16** refusals took up to 2.6 s.) | **Fail** |
| 13 | The live heap is flat, as in criterion 9 | 287 MiB, then 278 | Pass |
| 14 | A node with a wrong clock has no shard after 5 s, and the mirror lags by under 10 s | No shard after about 3 s, both times; a lag of at most 3.7 s | Pass |
| 15 | No node has more than 3 shards at the median of minutes 18–22 or 56–60 | 2 in both | Pass |
| 16 | A healthy node logs nothing when quiet | No line | Pass |
| 17 | The scrub finds the damaged index stores before their disks are restored | All 16 were discarded within 2 s of the restart | Pass |
| 18 | With four disks restored and the fifth emptied, nothing is signed for 90 s | No receipt and no checkpoint in 90 s (118,590 refusals, each within 1.7 s) | Pass |
| 19 | No clock-free gap exceeds 1.5 s in the hour | At most 0.75 s in single faults, and 1.26 s in double faults | Pass |
| 20 | The witness and the mirror finally cover every receipt | (All 197,583) | Pass |
| 21 | Criterion 12 holds for reads too | (No late checkpoint. **106** tile reads took up to 2.5 s.) | **Fail** |

Criteria 13 to 18 were added for e5fcb4a, and 19 to 21 for this run. `verify-history` reported 8 violations: the power cut's write gap on each shard.
In 12 and 21, a request is exempt if it overlaps a time when its node was down, paused or cut off from the clients. That includes the 20 s in which the node with a full disk closed its port.

## The failures

**The late refusals** came from four of the five nodes. The requests were sent 0.3 to 0.6 s after their node's process was launched, and the answer was `sequencer_unavailable`. A [starting node](startup-requests.md)
counts its 1.5 s from the request's header, so 0.6 to 1.1 s are unexplained. The record has no server-side times, and cannot separate a delayed connection, the node and the client.
The client's machine was about 90% busy with retries, but delayed no timer by over 150 ms. The power cuts of the rehearsal and of all five on e5fcb4a had no late answer.

**The late tile reads** came in all six faults that cut a node off from its peers but not from the clients. 102 were refusals, and 4 succeeded. The rehearsal had shown such reads at over 3 s,
so 6a2d41e cut the fetch's timeout from 3 s to 1.5 s. That was not tested before the run, and was not enough: the slowest read took 2.5 s in each of the six faults.
That is the new timeout plus 1 s, which is the timeout of a checkpoint query. The check of a tile's existence precedes the fetch, outside its timeout, and is the probable cause. The manual promises 2 s only for submissions.

**The longest gap, 1.36 s, passed narrowly,** in the same fault as before. A sequencer lost power, and 1 s later so did the lock's leader, which had the shard. Its clock-free gap was 1.26 s.

**The power cut lost 19.5 issuance seconds,** against 8.4 before; no criterion limits that. The load generator fell up to 3.8 s behind its schedule, waiting for its own certificates,
and latency counts from the schedule. It kept up during the hour.

## Faults

Each began with all nodes ready. S is the busiest shard's sequencer, L the lock's leader, and S+L one node that was both. A row includes the preceding moves, the return, and the time until the next fault.
"Before" is e5fcb4a, whose gaps may be understated.

| Minute | Fault | Longest write gap, s | Clock-free | Before | Lost issuance seconds, HAProxy | Before | Lost, direct |
|---|---|---|---|---|---|---|---|
| 5 | Power loss of S+L, 25 s | 0.60 | 0.61 | 0.54 | 0 | 0 | 0.01 |
| 6 | Pause of S+L, 25 s | 0.70 | 0.64 | 0.52 | 0 | 0 | 4.90 |
| 7 | Silent power loss of S+L, 30 s | 0.61 | 0.61 | 0.56 | 0 | 0 | 5.98 |
| 8 | Silent partition of S+L, 25 s | 0.58 | 0.60 | 0.61 | 0 | 0 | 4.77 |
| 9 | S+L receives nothing from nodes, 22 s | 0.56 | 0.59 | 0.59 | 0 | 0 | 4.18 |
| 9 | S+L sends nothing to nodes, 22 s | 0.71 | 0.75 | 0.53 | 0 | 0 | 4.13 |
| 10 | S restored | 0.30 | under 0.4 | 0.44 | 0 | 0 | 0 |
| 11 | S emptied, and down for 20 s | 0.56 | 0.58 | 0.38 | 0 | 0.01 | 0 |
| 12 | One link of S+L broken, 15 s | 0.16 | under 0.4 | 0.56 | 0 | 0 | 1.42 |
| 13 | SIGTERM of S | 0.21 | under 0.4 | 0.23 | 0 | 0 | 0 |
| 13 | S's clock an hour ahead, 15 s | 0.41 | under 0.4 | 0.26 | 0 | 0 | 0 |
| 14 | S+L's clock 10 minutes behind, 15 s | 0.19 | under 0.4 | 0.21 | 0 | 0 | 0 |
| 15 | S's disk full, 20 s | 0.41 | 0.50 | 0.54 | 0 | 0 | 0 |
| 15 | Two running nodes each have one segment corrupted | 0.25 | 0.44 | 0.22 | 0 | 0 | 0 |
| 22 | Silent power loss of S+L, and of another 1 s later, 29 s | 0.71 | 0.72 | 0.91 | 0 | 1.31 | 10.91 |
| 23 | Power loss of S and another, 25 s | 0.78 | 0.83 | 0.87 | 0 | 0.00 | 0.08 |
| 24 | S and another receive nothing from the other nodes, 22 s | 1.21 | 1.24 | 0.90 | 0 | 0.50 | 8.19 |
| 25 | S and another partitioned from the nodes but not from clients, 25 s | 0.76 | 0.80 | 0.59 | 0 | 0.11 | 9.34 |
| 26 | Pause of S and another, 22 s | 0.64 | 0.70 | 1.02 | 0 | 0.40 | 8.55 |
| 27 | Power loss of S, and of another 1 s later, 22 s | 0.75 | 0.81 | 0.91 | 0 | 0.00 | 0.07 |
| 28 | Pause of S+L for 8 s, and 1 s later of the new S for 22 s | 0.70 | 0.75 | 0.86 | 0 | 0 | 5.69 |
| 29 | S+L killed, and 1 s later the new L, 21 s | 0.43 | 0.48 | 0.59 | 0 | 0.02 | 0 |
| 30 | S+L restored and another emptied | 0.65 | 0.75 | 1.06 | 0.00 | 0.10 | 0.00 |
| 32 | Power loss of S+L and another, 60 s | 0.70 | 0.73 | 0.64 | 0 | 0.10 | 0.08 |
| 34 | S+L, and another 1 s later, send nothing to the other nodes, 22 s | 0.76 | 0.79 | 0.67 | 0 | 0.00 | 8.39 |
| 35 | Power loss of S, and of L 1 s later, 22 s | 1.36 | 1.26 | 1.40 | 0.02 | 0.31 | 0.13 |
| 37 | Silent partition of S+L and another, 25 s | 0.86 | 0.89 | 0.76 | 0 | 0.40 | 9.60 |
| 38 | Pause of S+L, and 1 s later of the new S, 8 s | 0.72 | 0.76 | 1.06 | 0 | 0.00 | 2.88 |
| 39 | Two running nodes have 16 copies of 9 segments corrupted | 0.20 | under 0.4 | 0.31 | 0 | 0 | 0 |
| 40 | S and L killed, with 64 bytes overwritten in each WAL and index file over 8 KiB | 0.56 | 0.57 | 0.51 | 0 | 0 | 0 |
| 42 | S+L and another emptied | 0.65 | 0.65 | 0.52 | 0 | 0 | 0 |
| 44 | S+L and another restored, 9 s after those were ready | 0.90 | 0.87 | 0.64 | 0 | 0 | 0 |
| 45 | S+L and another partitioned from the nodes but not from clients, 25 s | 0.67 | 0.69 | 0.84 | 0 | 0.05 | 9.41 |
| 46 | Pause of S+L for 8 s; 1 s later the new S killed for 22 s | 0.70 | 0.85 | 1.07 | 0 | 0.00 | 1.41 |
| 48 | Silent partition of S, 22 s, and L restored 1.2 s later | 0.68 | 0.72 | 0.51 | 0 | 0.02 | 4.30 |
| 49 | Power loss of S+L and another, 25 s | 0.87 | 0.93 | 1.05 | 0 | 0.15 | 0.40 |
| 52 | S emptied | 0.43 | 0.46 | 0.50 | 0 | 0 | 0 |

The median gap of a double fault is 0.70 s, against 0.84 s. The hour lost 0.02 issuance seconds through HAProxy, against 3.5. The direct loss is large because the client kept starting submissions at failed nodes.
In the three quiet periods, the median second had a p50 of 51, 66 and 58 ms, and a p99 of 112, 160 and 149 ms.

Two emptied nodes were ready after 108 and 111 s, against 104 and 107 s before repair yielded to receipts. The node with the most shards had 2 or 3 in 95% of the samples, and never more than 5.
Nodes started 243 handovers: 172 to rebalance, 49 on request, and 22 for other reasons.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency, write gaps, the live heap and the sequencers over the hour](soak-6a2d41e.png)

Medians of n4, which was paused three times and never restarted:

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | 18–22 | 56–60 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 594 | 637 | 675 | 680 | 679 | 642 | 646 | 642 |
| Live heap, MiB | 264 | 283 | 298 | 300 | 300 | 281 | 287 | 278 |
| Descriptors | 254 | 294 | 398 | 390 | 348 | 287 | 282 | 280 |
| Goroutines | 653 | 682 | 928 | 914 | 786 | 658 | 650 | 640 |
| etcd's directory, MiB | 30.5 | 30.7 | 30.7 | 26.7 | 30.7 | 30.8 | 30.7 | 30.8 |
| etcd's database, MiB | 2.6 | 2.6 | 2.6 | 2.6 | 2.6 | 2.6 | 2.6 | 2.6 |

## The rehearsal and the aborted start

Commit 1858d98 ran for 13 minutes on other machines of the same size, with 13 double faults and a power cut. Its 2,376,474 receipts passed P1, P2, P3 and P5, and `fsck` passed.
The longest gap before the power cut was 1.02 s, and no fault lost more than 0.01 issuance seconds through HAProxy. Writes resumed within 11.8 s of the cut, and one shard then had another gap of 1.6 s.
It found the late tile reads.

The soak first started on 1c6862b, whose binary is the rehearsal's. It was aborted in its eighth minute, to include the shorter timeout; that was decided before any of its results were read.
Its three single faults had clock-free gaps of at most 0.71 s, and there was no final error. Its record was not verified.

## Changes to tests

Since 1bcbb7e, existing tests only gained cases, and the gap's measure can only report longer gaps. Two mutation patches followed moved code, and all 15 mutations are still detected.
The new `TestFailureDuringRenewal` was cut from 300 seeds to 100; it passes with 300 too. These two runs were on 1c6862b.

## Not checked

The permanent loss of a machine, a cold start that waits for a member, clones, block-level rollbacks, slow disks and links, two wrong clocks at once, an external lock, an outage of the witness or the mirror, upgrades, write set changes, TLS on the nodes' public listeners,
HTTP/2, a shard above 3.8 million entries, and clusters of another size. Each fault ran once or a few times, so the table gives no worst case.
