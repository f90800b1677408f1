# The final check, on 7625dee

**Problem.** The [check of 6a2d41e](promise-check-6a2d41e.md) failed two criteria, both for late answers. After the changes to [request deadlines](startup-requests.md) and
[failure detection](failure-detection.md), it was repeated with the same 21 criteria, workload, machine sizes and 37 faults. The check ran once on this commit.

**Result.** No wrong answer, no lost receipt and no fork, and the two criteria that had failed were met. **The check as a whole does not pass:** 20 of the 21 criteria were met.
The node that never restarted had 16% more file descriptors at the end than in minutes 18–22, against a limit of 10%. The [evidence](#the-failure) points to more requests in flight, and not to a leak.

## Method

The machines, the load and the two checkers are as [before](promise-check-804c862.md#method): five 4-core AMD EPYC virtual machines, 8 shards, 3,000 submissions/s, half of them through
HAProxy, 40 monitors, a witness and a mirror. The servers were 58 to 66% busy at the median, and other tenants took 1 to 4% of the CPU time over the hour.
The **clock-free gap** runs from any receipt of a shard until a new submission that was first sent later has its receipt. These things differ from 6a2d41e:

- **A script computes the exemptions of criteria 12 and 21.** On the previous record it finds the same 16 late submissions and 106 late reads.
- **The load generator's direct requests were timed too.** Before the run, they were declared to be an observation without a verdict; criteria 12 and 21 use the second checker's requests, as before.
- **17 segment copies were corrupted,** against 18, because their placement differed.
- **No fault had to wait** for nodes to become ready. The 13 transfers of the lock's leadership caused gaps of at most 0.19 s.

There are two records: the hour, and the power cut of all five. Both checkers verified both against the final tree.

## Verdicts

**Quiet** means minutes 1–5, 18–22 and 56–60. Counts in parentheses are the second checker's. All criteria were written down before the run.

| | Promise and criterion | Evidence | Verdict |
|---|---|---|---|
| 1 | P1: every later checkpoint holds the entry at the receipt's index | 10,813,034 receipts (197,246), in trees of 10,407,987 entries | Pass |
| | P2: all checkpoints are consistent | 371,854 checkpoints (199,072) | Pass |
| | P3: a checkpoint never trails a receipt, and a tile never changes | The same checkpoints, and 968,973 tile reads (69,259) | Pass |
| | P5: a resubmission gets the identical SCT | 546,148 duplicates (56,145, and 8,000 at the end) | Pass |
| | No invalid chain is accepted | None was (9,372 rejected) | Pass |
| 2 | P4: no final error, also through HAProxy, and every valid submission gets a receipt | 224,837 retryable refusals, no final error, and none unanswered | Pass |
| 3 | P4: no write gap exceeds 1.5 s with up to two hosts failed | At most 0.74 s in 14 single faults, 1.36 s in 23 double faults, and 0.63 s at a return. No shard had two gaps of over 0.3 s within 0.15 s of each other. | Pass |
| 4 | Stale disks catch up unaided, and `fsck` passes | 5 restored, 5 emptied, 2 damaged and 1 full, all ready within 90 s. No problem in 8 shards. | Pass |
| 5 | A corrupt segment is never served, and is repaired | 17 copies of 11 segments, 6 of them on two hosts at once. Each tile was requested from each node. Three copies with the original SHA-256 existed after the hour. | Pass |
| 6 | A power cut of all five needs no action, and writes resume within 30 s | Restart after 4 s; the write gaps were 8.9 to 13.4 s | Pass |
| 7 | Evidence is consistent and never moves back. The mirror is complete, and its checkpoint never precedes its tiles. | (29,070 mirror and 29,181 witness checkpoints, 81,490 tiles, 216 issuers) | Pass |
| 8 | Evidence lags by under 2 s when quiet | At most 1.36 s for the mirror, and 1.20 s for the witness | Pass |
| 9 | Memory, descriptors and etcd's size of a node that never restarted: at most 10% more in minutes 56–60 than in 18–22 | Memory +1%, etcd's directory −6%, its database +3%. **Descriptors +16%,** from 264 to 307. | **Fail** |
| 10 | Memory stays under 1 GB | The peak of any node was 836 MiB | Pass |
| 11 | Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. | Single: 0. Double: at most 0.07. Quiet: 0. | Pass |
| 12 | A running, reachable node answers a submission within 2 s | (No late answer. The slowest after the power cut took 1.28 s.) The load generator [saw late answers](#other-observations) after the power cut. | Pass |
| 13 | The live heap is flat, as in criterion 9 | 287 MiB, then 285 | Pass |
| 14 | A node with a wrong clock has no shard after 5 s, and the mirror lags by under 10 s | No shard after 2.5 s, both times; a lag of at most 2.6 s | Pass |
| 15 | No node has more than 3 shards at the median of minutes 18–22 or 56–60 | 2 in both | Pass |
| 16 | A healthy node logs nothing when quiet | No line | Pass |
| 17 | The scrub finds the damaged index stores before their disks are restored | All 16 were discarded within 2 s of the restart | Pass |
| 18 | With four disks restored and the fifth emptied, nothing is signed for 90 s | No receipt and no checkpoint in 91 s, of which the restart took 2 (117,502 refusals, each within 0.75 s) | Pass |
| 19 | No clock-free gap exceeds 1.5 s in the hour | At most 0.79 s in single faults, and 1.34 s in double faults | Pass |
| 20 | The witness and the mirror finally cover every receipt | (All 197,246) | Pass |
| 21 | Criterion 12 holds for reads too | (No late checkpoint or tile) | Pass |

`verify-history` reported 8 violations: the power cut's write gap on each shard.
In 12 and 21, a request is exempt if it overlaps a time when its node was down, paused or cut off from the clients. That includes the 20 s in which the node with a full disk closed its port,
and connection errors just after a launch, for at most 0.33 s.

## The failure

The additional descriptors were sockets. Their number rose on every node, and followed the receipt latency:

| Minutes | 1–5 | 18–22 | 56–60 |
|---|---|---|---|
| Sockets of n4 | 153 | 156 | 198 |
| Sockets of the other nodes | 152 to 160 | 142 to 148 | 183 to 200 |
| p50 of the median second, ms | 58 | 49 | 77 |
| p99 of the median second, ms | 133 | 119 | 161 |
| Largest share of a server's CPU time that other tenants took | 10% | 5% | 15% |

Three facts speak against a leak. A node that had restarted in minute 52 had 185 sockets. n4 was back at 156 in minute 44, when the p50 was 48 ms.
Over the 12 quiet minutes, its sockets and the p50 have a correlation of 0.91, as expected of HTTP/1.1 clients, which need one connection for each request in flight.

Other tenants are the probable cause of the higher latency. They took 10 to 20% of n1's CPU time from minute 54 on, and the p50 had been 48 ms in minute 52.
That is an inference: a node was also emptied in minute 52, and the samples do not say which sockets were the clients'. On 6a2d41e, the descriptors went from 282 to 280, and the p50 from 66 to 58 ms.

The criterion thus depends on the machines' speed in two short periods. It was not changed after the run, and the run was not repeated.

## Other observations

**After the power cut, 6,025 of the load generator's direct requests took 2 s or more.** 5,029 reached its timeout of 2 s, and 996 were answered after up to 2.6 s. All but 19 were submissions.
They were sent 5 to 9 s after the nodes' launch. In the same seconds the second checker, another process on the same machine, had over 4,000 answers from the same nodes, none slower than 1.28 s.
That machine was 92% busy and the generator up to 2.1 s behind its schedule, so the delay was probably in the generator. The record has no server-side times to prove it.
In the hour, none of the generator's direct requests was late or had a connection error outside its node's outage.

**The power cut's longest write gap was 13.4 s,** against 9.2 s before. Every shard had a sequencer within 9.4 s, and the longest clock-free gap was 10.6 s. It lost 13.0 issuance seconds, against 19.5.

**The hour's longest gap, 1.36 s, passed narrowly.** Two nodes lost power at once, one of them the lock's leader. All 8 shards stalled for at least 0.9 s, and one node then took over three of them.
No other fault exceeded 0.82 s.

**The longest gap of a single fault, 0.74 s, was no takeover.** It came 11 s into a pause, about when the paused node was declared down. Its cause is unknown.

**No takeover happened without a fault.** All 94 takeovers for missing heartbeats in the hour came within 4 s of a fault's start.

## Faults

Each began with all nodes ready. S is the busiest shard's sequencer, L the lock's leader, and S+L one node that was both. A row includes the preceding moves, the return, and the time until the next fault.
"Before" is 6a2d41e, on other machines of the same size.

| Minute | Fault | Longest write gap, s | Clock-free | Before | Lost issuance seconds, HAProxy | Before | Lost, direct |
|---|---|---|---|---|---|---|---|
| 5 | Power loss of S+L, 25 s | 0.54 | 0.56 | 0.60 | 0 | 0 | 0.01 |
| 6 | Pause of S+L, 25 s | 0.74 | 0.79 | 0.70 | 0 | 0 | 4.88 |
| 7 | Silent power loss of S+L, 30 s | 0.65 | 0.64 | 0.61 | 0 | 0 | 5.86 |
| 8 | Silent partition of S+L, 25 s | 0.55 | 0.57 | 0.58 | 0 | 0 | 4.76 |
| 9 | S+L receives nothing from nodes, 22 s | 0.60 | 0.61 | 0.56 | 0 | 0 | 4.11 |
| 9 | S+L sends nothing to nodes, 22 s | 0.64 | 0.66 | 0.71 | 0 | 0 | 4.24 |
| 10 | S restored | 0.41 | 0.43 | 0.30 | 0 | 0 | 0.00 |
| 11 | S emptied, and down for 20 s | 0.41 | 0.41 | 0.56 | 0 | 0 | 0 |
| 12 | One link of S+L broken, 15 s | 0.14 | under 0.4 | 0.16 | 0 | 0 | 1.23 |
| 13 | SIGTERM of S | 0.14 | under 0.4 | 0.21 | 0 | 0 | 0 |
| 13 | S's clock an hour ahead, 15 s | 0.11 | under 0.4 | 0.41 | 0 | 0 | 0 |
| 14 | S+L's clock 10 minutes behind, 15 s | 0.16 | under 0.4 | 0.19 | 0 | 0 | 0 |
| 15 | S's disk full, 20 s | 0.31 | under 0.4 | 0.41 | 0 | 0 | 0 |
| 15 | Two running nodes each have one segment corrupted | 0.20 | under 0.4 | 0.25 | 0 | 0 | 0 |
| 22 | Silent power loss of S+L, and of another 1 s later, 29 s | 0.65 | 0.68 | 0.71 | 0 | 0 | 10.99 |
| 23 | Power loss of S and another, 25 s | 0.72 | 0.77 | 0.78 | 0 | 0 | 0.08 |
| 24 | S and another receive nothing from the other nodes, 22 s | 0.64 | 0.66 | 1.21 | 0 | 0 | 8.25 |
| 25 | S and another partitioned from the nodes but not from clients, 25 s | 0.69 | 0.69 | 0.76 | 0 | 0 | 9.32 |
| 26 | Pause of S and another, 22 s | 0.56 | 0.57 | 0.64 | 0 | 0 | 8.52 |
| 27 | Power loss of S, and of another 1 s later, 22 s | 0.82 | 0.82 | 0.75 | 0 | 0 | 0.04 |
| 28 | Pause of S+L for 8 s, and 1 s later of the new S for 22 s | 0.55 | 0.55 | 0.70 | 0 | 0 | 5.59 |
| 29 | S+L killed, and 1 s later the new L, 21 s | 0.42 | 0.42 | 0.43 | 0 | 0 | 0 |
| 30 | S+L restored and another emptied | 0.71 | 0.72 | 0.65 | 0 | 0.00 | 0.08 |
| 32 | Power loss of S+L and another, 60 s | 0.62 | 0.62 | 0.70 | 0 | 0 | 0.03 |
| 34 | S+L, and another 1 s later, send nothing to the other nodes, 22 s | 0.56 | 0.57 | 0.76 | 0 | 0 | 8.39 |
| 35 | Power loss of S, and of L 1 s later, 22 s | 0.69 | 0.70 | 1.36 | 0 | 0.02 | 0.02 |
| 37 | Silent partition of S+L and another, 25 s | 0.67 | 0.62 | 0.86 | 0 | 0 | 9.67 |
| 38 | Pause of S+L, and 1 s later of the new S, 8 s | 0.58 | 0.58 | 0.72 | 0 | 0 | 2.87 |
| 39 | Two running nodes have 15 copies of 9 segments corrupted | 0.20 | under 0.4 | 0.20 | 0 | 0 | 0 |
| 40 | S and L killed, with 64 bytes overwritten in each WAL and index file over 8 KiB | 0.51 | 0.57 | 0.56 | 0 | 0 | 0.06 |
| 42 | S+L and another emptied | 0.50 | 0.50 | 0.65 | 0 | 0 | 0 |
| 43 | S+L and another restored, 14 s after those were ready | 0.53 | 0.59 | 0.90 | 0 | 0 | 0.02 |
| 45 | S+L and another partitioned from the nodes but not from clients, 25 s | 0.63 | 0.62 | 0.67 | 0 | 0 | 9.41 |
| 46 | Pause of S+L for 8 s; 1 s later the new S killed for 22 s | 0.60 | 0.62 | 0.70 | 0 | 0 | 1.43 |
| 47 | Silent partition of S, 22 s, and L restored 1.2 s later | 0.62 | 0.62 | 0.68 | 0 | 0 | 4.12 |
| 49 | Power loss of S+L and another, 25 s | 1.36 | 1.34 | 0.87 | 0.07 | 0 | 0.17 |
| 52 | S emptied | 0.48 | 0.48 | 0.43 | 0 | 0 | 0 |

The median gap of a double fault is 0.62 s, against 0.70 s. The hour lost 0.07 issuance seconds through HAProxy, against 0.02. The direct loss is large because the client kept starting submissions at failed nodes.

The node with the most shards had 2 or 3 in 99% of the samples, and never more than 5. Nodes started 235 handovers: 165 to rebalance, 48 on request, and 22 for other reasons.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency, write gaps, the live heap and the sequencers over the hour](soak-7625dee.png)

Medians of n4, which was paused three times and never restarted:

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | 18–22 | 56–60 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 590 | 626 | 673 | 664 | 662 | 652 | 644 | 653 |
| Live heap, MiB | 267 | 279 | 300 | 293 | 290 | 286 | 287 | 285 |
| Descriptors | 268 | 274 | 391 | 360 | 314 | 308 | 264 | 307 |
| Sockets among them | 184 | 164 | 274 | 247 | 203 | 198 | 156 | 198 |
| Other descriptors | 93 | 109 | 111 | 111 | 111 | 110 | 108 | 109 |
| Goroutines | 686 | 634 | 847 | 839 | 736 | 728 | 616 | 722 |
| etcd's directory, MiB | 26.3 | 30.3 | 27.1 | 27.2 | 27.2 | 27.2 | 29.0 | 27.2 |
| etcd's database, MiB | 2.2 | 2.9 | 2.9 | 3.0 | 3.0 | 3.0 | 2.9 | 3.0 |

## Changes to tests

No existing test became weaker since 6a2d41e. `TestKeyFence` reserves its port and keeps every assertion. The startup tests assert the same properties with the shorter limit,
and the fixture ends the startup, so that the other tests keep their 1.5 s. The outage's state moved into the sequencer's client, whose test now asserts it.

## Not checked

The permanent loss of a machine, a cold start that waits for a member, clones, block-level rollbacks, slow disks and links, two wrong clocks at once, an external lock, an outage of the witness or the mirror, upgrades, write set changes, TLS on the nodes' public listeners,
HTTP/2, a shard above 3.8 million entries, and clusters of another size. Each fault ran once or a few times, so the table gives no worst case.
