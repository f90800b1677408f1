# The final check of the promises

**Problem.** Since 11bcfff the HTTP server, the commit path, membership, halts and signature verification had changed. This check
of commit 55ec18f recorded what clients sent and received for an hour while machines failed, and compared it with each promise.

**Result.** No wrong answer and no lost receipt. One fault delayed writes past the 1.5 s limit, twice. Commit 56c4bc3 addresses it,
and is **not** covered by this run; see the [repeated check](promise-recheck.md).

## Method

Five 4-core AMD EPYC virtual machines ran all roles, set up by `tilelog init` with `write_set_size: 5` and 8 shards. Their disks
were loop devices and their network was tunneled, which adds latency. An 8-core machine ran a witness, the mirror and the clients:
3,000 submissions/s by Zipf with mixed issuers, 5% duplicates and 1% invalid chains, 40 tailing and 4 bulk monitors, and 20 pollers.
There was no load balancer, so a fifth of the submissions started at each node, failed or not. A power loss dropped unsynced writes.

`verify-history` checked each 10-minute record against the whole tree while the run went on. A second recorder and checker, which
shares no code with tilelog, sent 50 more submissions/s, with concurrent and late duplicates. After each it read a checkpoint from
a random node, and after a fifth of them a tile. It rebuilt each tree from level 0, and verified SCTs with certificate-transparency-go.
In a record altered on purpose, it found a stale checkpoint, an exchanged SCT, a changed tile and a status 500.

## Verdicts

The run had 10,988,987 valid submissions. Each got a receipt, and the final trees had 10,582,302 entries. Counts in parentheses are
those of the second checker, which checked its whole record again after the last power cut.

| Promise | Evidence | Verdict |
|---|---|---|
| P1: every later checkpoint holds the entry at the receipt's index | Signature and inclusion of every receipt (209,187) | Holds |
| No invalid chain is accepted | 111,062 rejected (9,957) | Holds |
| P2: all checkpoints are consistent | 385,010 checkpoints (215,800) | Holds |
| P3: a checkpoint never trails a receipt | The same checkpoints | Holds |
| P3: a tile never changes | 990,882 reads (42,264) | Holds |
| P4: a receipt or a retryable refusal | 146,460 refusals, and no final error (4,290, all 503 with `Retry-After: 1`) | Holds |
| P4: writes resume within 1.5 s of a failure | At most 1.29 s in 21 faults | Holds |
| `P4/write-gap`: no gap at all exceeds 1.5 s | 1.86 and 1.67 s, on one shard each, when nodes returned. `verify-history` failed those two records. | **Violated** |
| P5: a resubmission gets the identical SCT | 555,950 duplicates (59,922, and 8,000 after the power cuts) | Holds |
| Available with two hosts failed; stale disks catch up | 6 double faults; 4 restored and 3 emptied disks | Holds |
| A power cut of all hosts needs no action | Two under load, with restarts after about 4 s. Writes resumed within 7.8 and 6.5 s of the cut, so the last check had no gap limit. `fsck` of one shard found no problem. | Holds |
| Outside evidence lags by under 2 s while healthy | At most 1.38 s in the samples of the first 10 minutes | Holds |
| Memory, descriptors and etcd's size stay flat | See [Resources](#resources) | Holds, except for the index's descriptors |
| Memory stays under 1 GB | One node reached 1,072 MiB while two others had failed | **Missed** |

The first and last 10 minutes had no fault and lost no issuance second. Their p50 was 80 and 77 ms, and their p99 209 and 245 ms.
In the first, a node used 1.3 to 1.6 cores.

## Faults

Each fault began with all nodes ready. S marks the busiest shard's sequencer, and L the lock's leader.

| Minute | Fault | Longest write gap, s | Lost issuance seconds |
|---|---|---|---|
| 11 | Power loss of S and L, 20 s | 0.96; **1.86** at its return | 0.73 |
| 12 | Pause of S, 20 s | 0.98 | 3.91 |
| 13 | S restored from minute 3; ready after 29 s | 0.61 | 0.01 |
| 15 | S emptied; ready after 21 s | 0.46 | 0.00 |
| 16 | Pause of L, 8 s | 0.89 | 1.52 |
| 17 | Power loss of S and L, restarted at once | 0.89 | 0.14 |
| 18 | SIGTERM of S | 0.27 | 0.00 |
| 21 | Silent partition of S and L, 20 s | 1.01 | 3.85 |
| 22 | Two nodes, with S and L, partitioned from the others but not from clients, 25 s | 1.14 | 9.86 |
| 24 | S receives nothing from other nodes, 8 s | 1.03 | 1.50 |
| 25 | S and L restored, and another node emptied; ready after 40 s | 0.82 | 0.07 |
| 28 | Power loss of two nodes, with S and L, 20 s | 1.04; **1.67** at their return | 1.13 |
| 32 | Pause of two nodes, with S and L, 12 s | 1.29 | 5.06 |
| 33 | Silent partition of S, 8 s, with a power loss | 0.92 | 1.39 |
| 35 | Silent partition of S, 15 s, while L is restored; ready after 50 s | 0.99 | 3.50 |
| 37 | Power loss of S and L, 90 s | 0.84 | 0.14 |
| 42 | Power loss of two nodes, with S, 5 s | 1.03 | 0.57 |
| 43 | Pause of L, 3 s | 0.90 | 0.38 |
| 44 | Link between S and another sequencer broken, 15 s | 0.16 | 2.57 |
| 46 | S restored from minute 3; ready after 83 s | 0.61 | 0.02 |
| 49 | S and L emptied; ready after 106 s | 0.71 | 0.00 |

In pauses and partitions the loss is a fifth of the duration for each failed node: the client kept starting submissions there.

**A return cost more than the failure.** When a member came back after 20 s or more, the table listed it as up just before the
sequencers had reconnected. Each counted the whole downtime as a broken link, so all 8 shards were handed over at once, and each
then needed a further epoch. This happened at all three such returns from a power loss. 11bcfff has the same rule.

Gaps of up to 1.09 s at minute 50 have no known cause. They began as the client started a new record and a verification, and no node
logged a takeover. Nodes also judged themselves slow and gave up their leading roles 13 times, mostly during repairs.

## Resources

![Memory, descriptors, goroutines, etcd's size, latency and write gaps over the hour](promise-check.png)

Medians of n3 / n4, which were paused and partitioned but never restarted:

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|---|
| Resident MiB | 592 / 579 | 686 / 673 | 686 / 708 | 696 / 702 | 700 / 700 | 668 / 727 |
| Descriptors | 281 / 278 | 376 / 365 | 434 / 420 | 417 / 443 | 431 / 432 | 414 / 415 |
| Of those, the index's | 42 / 41 | 112 / 101 | 140 / 145 | 163 / 163 | 163 / 150 | 177 / 180 |
| Goroutines | 648 / 654 | 734 / 726 | 770 / 804 | 716 / 754 | 763 / 774 | 654 / 662 |
| etcd's directory, MiB | 31 / 29 | 31 / 31 | 27 / 31 | 31 / 31 | 32 / 32 | 32 / 32 |

The index's descriptors still grow, more and more slowly, as in the [trial soak](soak.md). Each of the two nodes rejoined the lock once,
with a new directory, so the longest life of one directory was 39 minutes.

## On one machine

These ran on commits shortly before 55ec18f, on an overloaded machine, so their timing was not judged.

- 125 random kills, pauses, restores, emptied directories, cold starts and removals on 3, 5 and 8 nodes, one run mixed with
  11bcfff. Both checkers passed, `verify-history` on 1.39 million receipts.
- With two or three of three directories restored, or all emptied, no receipt was returned. The originals resumed the log.
  A halt for a fork outlasted cold starts and the deletion of each lock directory in turn.
- The certificate-transparency-go client and curl worked, over HTTP/1.1, TLS and HTTP/2.
- 186 raw HTTP exchanges were compared with 11bcfff. One difference could fail a valid submission: a late chunked body got 400
  instead of 408. It was fixed. The others concern malformed, oversized or absent requests.
- **[Fixed later](segment-catalog.md#a-halted-shard):** once the members of a halted shard had restarted, a node's assessment of lost segments never ended, so its scrubbers
  started for no shard. Other shards were still served, sealed and repaired.
- **Unexplained:** at a load average near 80, two of five nodes took 35 s to rejoin the lock, and lock reads timed out meanwhile.
  Four repetitions took at most 3 s.

The simulation's `RetainedBytes` had changed from 4,000 to 3,000. Its 3,000 seeds pass with either value, and it still detects all
15 mutations. No other fault test had lost a limit or an assertion.

## Not checked

Wrong clocks, clones, corrupt or full disks, block-level rollbacks, an external lock, a load balancer, TLS under load, the mirror's
content, a shard above 4 million entries, and the target of 3,000/s on one shard with two of three machines.
