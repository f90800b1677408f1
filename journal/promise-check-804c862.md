# The promise check of 804c862

**Problem.** Takeovers, lock elections, stall handling and the memory limit had changed since the [first](promise-check.md) and the
[second](promise-recheck.md) check. This one recorded what clients sent and received for an hour while machines failed, and compared it with each promise.

**Result.** No wrong answer, no lost receipt and no fork in 37 faults and a power cut of all machines. **The check as a whole does not pass:**
one write gap lasted 1.513 s, memory and descriptors rose by more than the permitted 10%, and two latency criteria were missed.

## Method

Five 4-core AMD EPYC virtual machines ran all roles, with `write_set_size: 5` and 8 shards. Their disks were loop devices and their network
was tunneled. Each was 59 to 71% busy at the median, and other tenants took 2 to 4% of the CPU time, but up to 45% of n2's in minutes 21 to 24.
A power loss dropped unsynced writes. A restore copied back, with fsync, a directory from minute 6.

An 8-core machine, half idle, ran omniwitness, an S3 server, HAProxy 2.6 and the clients. `deploy/haproxy.cfg` had only its `bind` and `server` lines changed.
`tilelog load` sent 3,000 submissions/s by Zipf with mixed issuers, 5% duplicates and 1% invalid chains, beside 40 tailing monitors, 4 bulk
monitors and 20 pollers. Half of the submissions started at HAProxy, two fifths of those with TLS. The rest started at a random node, failed or not, so isolated and stale nodes were asked too.

The hour is one record, so no gap comes from a record's end. The power cut is a second. `verify-history` checked both afterwards, against the tree that survived.

A second recorder and checker, which shares no code with tilelog, sent 50 more submissions/s. It also read the mirror's and the witness's checkpoints every
100 ms, and finally every tile and issuer of the mirror's tree. In a trial on altered data it found each alteration: a stale checkpoint from each source, an exchanged SCT,
a changed tile, a status 500, two changed mirror tiles and a missing issuer.

## Verdicts

The criteria were written before the rehearsal and not changed afterwards. **Quiet** means minutes 1–5, 18–22 and 56–60, which had no injected fault.
Counts in parentheses are the second checker's.

| Promise and criterion | Evidence | Verdict |
|---|---|---|
| P1: every later checkpoint holds the entry at the receipt's index | 10,810,723 receipts (196,631), in trees of 10,404,479 entries | Pass |
| No invalid chain is accepted | 109,297 rejected (9,364) | Pass |
| P2: all checkpoints are consistent | 374,267 checkpoints (198,819) | Pass |
| P3: a checkpoint never trails a receipt, and a tile never changes | The same checkpoints, and 967,522 tile reads (61,025) | Pass |
| P4: a receipt or a retryable refusal, also through HAProxy | 200,629 refusals, no final error, no submission unanswered | Pass |
| P4: no write gap exceeds 1.5 s with up to two hosts failed | At most 0.79 s in 14 single faults, and 1.39 s in 22 of 23 double faults. **1.513 s** in the other. | **Fail** |
| P5: a resubmission gets the identical SCT | 546,957 duplicates (55,918, and 8,000 after the power cut) | Pass |
| Stale disks catch up unaided, and `fsck` passes | 5 restored, 5 emptied, 2 damaged and 1 full, all ready within 93 s. No problem in 8 shards. | Pass, but see the [rehearsal](#rehearsal) |
| A corrupt segment is never served, and is repaired | 13 copies of 8 segments, 5 of them on two hosts at once. Each tile was read from each node. Three identical copies existed afterwards. | Pass |
| A power cut of all hosts needs no action, and writes resume within 30 s | Restart after 4 s; writes resumed 7.6 to 8.6 s after the cut | Pass |
| Evidence is consistent and never moves back. The mirror is complete, and its checkpoint never precedes its tiles. | (28,848 mirror and 28,940 witness checkpoints, 81,466 tiles, 216 issuers) | Pass |
| Evidence lags by under 2 s when quiet | At most 1.53 s for the mirror, and 1.22 s for the witness | Pass |
| Memory stays under 1 GB | The peak of any node was 838 MiB | Pass |
| etcd's size is flat: at most 10% more in minutes 56–60 than in 18–22 | 0.2% for the directory, 0 for the database | Pass |
| Memory is flat, likewise | **10.2%** | **Fail** |
| Descriptors are flat, likewise | **16%** | **Fail** |
| Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. | Single: 0 in 13, and 0.12. Double: **2.20** once, otherwise at most 0.92. Quiet: **2** submissions took over 2 s. | **Fail** |
| A running, reachable node answers within 2 s | (**2.04 s** once in the hour, from a node that had just started. Up to 2.36 s after the power cut.) | **Fail** |

`verify-history` reported nine violations, all write gaps: the one above, and one on each shard in the power cut.

One test was added at the end, past the fault model: four disks were restored and the fifth emptied, all at once. In the 90 s that followed,
the nodes returned no receipt and no checkpoint, and refused 47,592 valid attempts with 503.

## The failures

**The gap of 1.513 s** was on one shard. n0 was cut off silently, and 1.2 s later n3, the lock's leader and a sequencer, was killed. The shard's own sequencer, n4,
was healthy, yet lost it for missing heartbeats, probably because the lock had no leader. Its takeover took 0.66 s, and those of n3's shards 1.6 and 1.7 s.
No machine stalled, the survivors were 63 to 81% busy, and p50 had been 55 ms just before. The second longest gap, 1.39 s, also followed the loss of the leader and another node.

**The 2.20 lost seconds and the two late submissions** fell in the minutes when n2 lost 20 to 45% of its CPU time. In that fault it took over the two busiest shards, and kept them
for 38 s before it judged itself slow. Nodes did so 3 times in the hour, against 13 in the first check.

**The late answers** are timed at the client, so they include connecting, and after the power cut the client's own delay: its p99 send lag was 185 ms.

**Memory and descriptors** are under [Resources](#resources).

## Faults

Each began with all nodes ready. S is the busiest shard's sequencer, L the lock's leader, and S+L one node that was both. A second node was also a sequencer, unless stated.

| Minute | Fault | Longest write gap, s | Lost issuance seconds, HAProxy | Lost, direct |
|---|---|---|---|---|
| 5 | Power loss of S+L, 25 s | 0.52 | 0 | 0.01 |
| 6 | Pause of S+L, 25 s | 0.73 | 0 | 4.78 |
| 7 | Silent power loss of S+L, 30 s | 0.56 | 0 | 5.62 |
| 8 | Silent partition of S+L, 25 s | 0.65 | 0 | 4.85 |
| 9 | S+L receives nothing from nodes, 22 s | 0.67 | 0 | 4.16 |
| 10 | S+L sends nothing to nodes, 22 s | 0.79 | 0 | 4.04 |
| 11 | S restored | 0.51 | 0 | 0 |
| 12 | S emptied, and down for 20 s | 0.45 | 0 | 0 |
| 13 | One link of S+L broken, 15 s | 0.18 | 0 | 2.24 |
| 13 | SIGTERM of S | 0.20 | 0 | 0 |
| 14 | S's clock an hour ahead, 15 s | 0.16 | 0 | 0 |
| 15 | S+L's clock 10 minutes behind, 15 s | 0.26 | 0 | 0 |
| 15 | S's disk full, 20 s | 0.47 | 0 | 0 |
| 16 | Two running nodes each have one segment corrupted | 0.16 | 0 | 0 |
| 22 | Silent power loss of S+L, and of another 1 s later, 29 s | 1.10 | 0.01 | 10.82 |
| 23 | Power loss of S and another, 25 s | 1.11 | **2.20** | 1.34 |
| 24 | S and another receive nothing from the other nodes, 22 s | 0.72 | 0.00 | 8.37 |
| 25 | S and another partitioned from the nodes but not from clients, 25 s | 0.79 | 0.01 | 9.66 |
| 26 | Pause of S and another, 22 s | 0.76 | 0.00 | 8.55 |
| 28 | Power loss of S, and of another 1 s later, 22 s | 0.60 | 0 | 0.10 |
| 29 | Pause of S+L for 8 s, and 1 s later of the new S for 22 s | 0.72 | 0 | 5.62 |
| 30 | S+L killed, and 1 s later the new L, 21 s | 0.49 | 0.00 | 0.00 |
| 31 | S+L restored and another emptied | 0.53 | 0 | 0.01 |
| 33 | Power loss of S+L and another, 60 s | 0.76 | 0.01 | 0.04 |
| 35 | S+L, and another 1 s later, send nothing to the other nodes, 22 s | 0.72 | 0 | 8.50 |
| 36 | Power loss of S, and of L 1 s later, 22 s | 0.92 | 0.09 | 0.11 |
| 38 | Silent partition of S+L and another, 25 s | 0.79 | 0.00 | 9.60 |
| 39 | Pause of S+L, and 1 s later of the new S, 8 s | 0.64 | 0 | 2.86 |
| 40 | Two running nodes have 11 copies of 6 segments corrupted | 0.22 | 0 | 0 |
| 41 | S and L killed, with 64 bytes overwritten in each WAL and index file over 8 KiB | 0.43 | 0 | 0 |
| 42 | S+L and another emptied | 0.57 | 0 | 0 |
| 44 | S+L and another restored, 13 s after those were ready | 0.42 | 0 | 0 |
| 46 | S+L and another partitioned from the nodes but not from clients, 25 s | 1.39 | 0.38 | 9.55 |
| 47 | Pause of S+L, with all 8 shards, for 8 s; 1 s later the new S killed for 22 s | 0.75 | 0.10 | 1.61 |
| 48 | Silent partition of S, 22 s, and L restored 1.2 s later | **1.51** | 0.92 | 4.86 |
| 50 | Power loss of S+L and another, 25 s | 0.88 | 0.43 | 0.36 |
| 52 | S emptied | 0.60 | 0.12 | 0.01 |

No return caused a gap above 0.62 s. The direct loss in pauses and partitions is a fifth of the duration for each failed node, because the client kept starting submissions there.
In the three quiet periods, the median second had a p50 of 55, 72 and 62 ms and a p99 of 106, 152 and 122 ms, and no node logged anything.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency and write gaps over the hour](soak-804c862.png)

Medians of n4, which was paused three times, but neither restarted nor rejoined the lock:

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | 18–22 | 56–60 |
|---|---|---|---|---|---|---|---|---|
| Resident MiB | 618 | 712 | 791 | 792 | 790 | 792 | 719 | 792 |
| Descriptors | 242 | 362 | 549 | 500 | 468 | 434 | 362 | 420 |
| Of those, the index's | 48 | 106 | 136 | 144 | 166 | 164 | 126 | 187 |
| Goroutines | 636 | 694 | 1,128 | 1,000 | 833 | 782 | 654 | 715 |
| etcd's directory, MiB | 32.1 | 32.3 | 32.3 | 32.3 | 32.3 | 32.3 | 32.3 | 32.3 |
| etcd's database, MiB | 3.8 | 4.2 | 4.2 | 4.2 | 4.2 | 4.2 | 4.2 | 4.2 |

Memory rose in one step, at the first double fault, and stayed level for 38 minutes. That level is just under the garbage collector's limit of 832 MiB, which would also hide
slow growth; the live heap was not sampled. All growth in descriptors is the index's run files. Faults added sockets for a short time, up to 3,629 descriptors on one node.

## Rehearsal

Commit 2e115da ran for 13 minutes with 16 faults on six other machines. Its 2,400,890 receipts passed P1, P2, P3 and P5, and its longest gap before the power cut was 1.17 s. It found three weaknesses, which remain:

- **The index has no scrub.** Five minutes after the damage, both nodes were `ready` with a corrupt run on disk, and `fsck` failed for two shards. Reading a damaged bucket starts a rebuild, and no
  answer was wrong. The final run did not repeat this test: it restored the two damaged disks three minutes later, when 10 of their 16 stores had been found corrupt.
- **A sequencer with a wrong clock keeps its shards,** and the S3 server refuses its requests. The mirror lagged for as long as the clock was an hour ahead: 17 s, and 16 s in the final run. The witness kept up.
- **Shards collect on one survivor.** One that had six shards and led the lock was saturated for 12 s when two nodes returned, which lost 1.81 issuance seconds through HAProxy. In the final run, one node had all eight.

## Not checked

Clones, block-level rollbacks, slow disks and links, two wrong clocks, an external lock, an outage of the witness or the mirror, upgrades, write set changes, TLS on the nodes' public listeners,
HTTP/2, a shard above 3.8 million entries, and clusters of another size. Each fault ran once or a few times, so the table gives no worst case.
