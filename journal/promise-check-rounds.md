# The check of shared rounds on real machines

**Problem.** Since [the final check of the first release](final-check.md), shards commit in shared rounds, submit nodes complete a checkpoint's publication on their own member,
admission has a new window and a request gate, `GOMAXPROCS` follows the load, and idle nodes poll less. An earlier short check of the rounds, on five 4-core machines, found no fork, lost receipt or wrong answer,
but failed on links of 50 Mbit/s (write gaps of up to 16.4 s) and with sites 70 ms apart (1,867 of 3,000 receipts/s). Its record was lost, so those figures cannot be verified.

This check is the short rehearsal, not the hour's soak. Its author wrote none of tilelog's code. It ran once, on 44729c4.

**Result.** No fork, lost receipt, wrong answer or final error in 6.4 million receipts. **The check as a whole does not pass.** Links of 50 Mbit/s still collapse the throughput,
a failover between sites 70 ms apart took 2.27 s, and several long outages were followed by losses that [the clients' limits may explain](#failures).

## Criteria

They were committed before any run on the machines. Numbers up to 21 are those of [the final check](final-check.md#verdicts), with its limits.
A **fault** affects at most f hosts. A **cold start** follows a stop of all nodes. A **degradation** slows disks, links or processors.

| | Source | Criterion |
|---|---|---|
| 1 | P1, P2, P3, P5 | Every receipt is validly signed and in the final tree at its index. All checkpoints are signed and consistent. A checkpoint from any node covers every receipt and checkpoint that any client had before the request. No tile changes. A resubmission gets the identical SCT. No invalid chain is accepted. |
| 2 | P4, [API](../docs/api.md#errors) | No valid submission gets a final error, each gets a receipt within 2 minutes of retries, and each 429 and 503 has `Retry-After`. |
| 3, 19 | P4 | No clock-free gap exceeds 1.5 s during a fault or the return from it, at peak load or while idle. |
| 4 | [Runbook](../docs/runbook.md#restore-a-stale-host) | A restored, rolled-back or emptied node is `ready` unaided within 90 s, and `fsck` passes for every shard at the end. |
| 6 | Runbook | After a power cut of all nodes, writes resume unaided within 30 s. |
| 7, 20 | [Outside evidence](../docs/outside-evidence.md) | At the end, the mirror passes `fsck`, and it and the witness have the final tree size. |
| 8 | Outside evidence | Evidence lags by under 2 s when quiet. |
| 10 | [Capacity](../docs/capacity.md#sizing) | No node's resident memory reaches 1 GB (954 MiB). |
| 11 | Main number | Through HAProxy, a single fault loses at most 0.5 issuance seconds and a double fault 1. Nothing is lost when quiet. |
| 12, 21 | API | A running node that clients can reach answers the second checker's submissions and checkpoint reads within 2 s. Nodes are exempt in a window in which they are stopped, paused or cut off from the clients. |
| 22 | [Safety](../docs/safety.md#why-it-holds) | After a power cut with one node absent, writes resume within 30 s of its return, or of `recover`. It can then return with a stale disk. |
| 23 | Runbook | A destroyed machine counts as a fault. Its replacement is `ready`, and `node add` succeeds, within 90 s of its start. |
| 24 | [Upgrade](../CHANGELOG.md#from-the-first-release-7b3c1ef) | Stopping all nodes of 7b3c1ef under load and starting the new release on their data interrupts writes for under 30 s. Criterion 1 covers the old receipts. |
| 25 | Outside evidence, [Deployment](../docs/deployment.md#add-the-load-balancer) | An outage of the mirror and the witness, and the loss of one of two load balancers, meet criteria 3 and 11 as a single fault. |
| 26 | Safety, API | In a degradation, no clock-free gap exceeds 5 s, after which `/health` fails. From 10 s after its end, no second loses over 1% of the submissions through HAProxy. |
| 27 | Target | With one slow disk, slow disks everywhere, packet loss, sites 70 ms apart, or large certificates and many issuers, receipts reach 95% of the offered rate from the sixth second on. A shortage of CPU or bandwidth has no required rate. |
| 28 | Target | A step from idle to 3,000/s loses at most 0.5 issuance seconds through HAProxy. |
| 29 | Safety | No node panics or exits by itself, and no takeover happens when quiet. |

## Method

Two clusters ran at once on 4-core AMD EPYC virtual machines, whose network tunnels use their cores: **five** nodes with a mirror and a witness, and **three** nodes with TLS from the clients to the nodes.
Both began on 7b3c1ef, and were upgraded under load. Each had 8 shards, 40 monitors, and 3,000 submissions/s for 17 minutes, half of them through two HAProxy processes.
HAProxy had the shipped configuration without logging, limited to 2 threads and 9,000 connections. Each cluster's clients and balancers shared one machine, of 8 and 5 cores. The smaller one was nearly saturated.

`tilelog load` recorded all traffic for `verify-history`. A second checker, which imports no tilelog code, submitted 30 certificates a second, and read the checkpoint from every node directly after each receipt.
It verified its own signatures, inclusions and resubmissions, and checked the coverage of all clients' checkpoints across their records. The shards were moved to a fault's node before the fault.
Most faults lasted 10 to 12 s and came every 25 s, so some began before the previous node was `ready`. Degradations lasted 15 to 45 s.

## Verdicts

Pairs of figures are for five and three nodes.

| | Evidence | Verdict |
|---|---|---|
| 1 | 3,192,348 and 3,196,724 receipts. The second checker verified 29,334 and 29,376 of its own, resubmitted them all, and checked the coverage of 301,974 and 245,737 checkpoints. | Pass |
| 2 | 476,836 and 116,122 retryable refusals; no final error, and none unanswered | Pass |
| 3, 19 | At most 1.01 and 1.22 s within one site, and 0.60 and 0.72 s while idle. **2.27 s** for three nodes 70 ms apart. | **Fail** |
| 4 | All ready within 23 s. `fsck` passed for all 16 shards. | Pass |
| 6 | Gaps of 6.2 and 5.4 s, of which the machines were off for 3 | Pass |
| 7, 20 | All 8 shards | Pass |
| 8 | At most 1.26 s | Pass |
| 10 | At most 867 and 848 MiB, sampled each second | Pass |
| 11 | At most 0.14 and 0.05 within one site, without an earlier backlog. **0.51 and 20.7** at 70 ms. The backlog of the slow links made the next quiet period and the next fault fail too. | **Fail** |
| 12, 21 | **137 late or failed requests** to five nodes on slow links, the first a checkpoint after 2.02 s, and 118 in the backlog, the first for lack of local ports. None otherwise. | **Fail** |
| 22 | Gaps of 13.5 and 12.2 s with a node absent for 10 s, and 10.9 and 8.4 s with `recover` | Pass |
| 23 | `node add` ended 15 and 23 s after the replacement's first answer | Pass |
| 24 | Gaps of 5.4 and 5.2 s | Pass |
| 25 | Five nodes: a gap of 0.15 s, and no loss. Three nodes, which lost only a balancer: the same gap, but **30 lost seconds,** with the generator still 18 s behind after the power cuts. | Pass; **fail** |
| 26 | **A gap of 9.9 s** for five nodes on slow links, and 3.1 s for three. Both still lost submissions **25 s after the end.** At most 1.67 s in the other degradations. | **Fail** |
| 27 | At least 2,928/s with slow disks, packet loss and 70 ms. Large certificates: 2,993/s, and **2,311/s** with a generator that lacked CPU time. | Pass; **fail** |
| 28 | No loss | Pass |
| 29 | No panic, unrequested exit or quiet takeover | Pass |

## Faults

Parentheses give the number of affected nodes among five, where it is two. Among three it is one.

| Fault | Clock-free gap, s | Lost issuance seconds, HAProxy |
|---|---|---|
| SIGKILL | 0.53, 0.61 | 0, 0 |
| SIGTERM | 0.24, 0.22 | 0, 0 |
| Power loss (2) | 1.01, 0.95 | 0, 0 |
| Silent power loss (2) | 0.84, 0.81 | 0.01, 0.05 |
| Pause (2) | 0.85, 0.77 | 0.14, 0 |
| Pause of the lock's leader | 0.86, 1.22 | 0, 0.04 |
| Silent partition | 0.98, 0.79 | 0, 0 |
| Partition from the nodes only (2) | 0.91, 0.69 | 0, 0 |
| Sends nothing to the nodes (2) | 0.77, 0.79 | 0, 0 |
| Restored from a file copy | 0.55, 0.48 | 0, 0 |
| Rolled back with the original inodes (2) | 0.66, 0.59 | 0, 0 |
| Emptied (2) | 0.52, 0.45 | 0, 0 |
| Machine destroyed and replaced | 0.64, 0.80 | 0, 0 |
| The sequencer's disk at 20 operations/s | 1.44, 1.20 | 0.23, 0.34 |
| All disks at 400 operations/s | 0.55, 0.48 | 0, 0 |
| The sequencer loses 5% of its packets | 0.20, 0.22 | 0, 0 |
| All nodes lose 1% | 0.10, 0.13 | 0, 0 |
| 8 busy loops on every machine | 0.41, 0.57 | 0, 0.66 |
| Three sites 70 ms apart | 1.67, 0.37 | 0.59, 0 |
| The same, with a move and a power loss | 1.62, 2.27 | 0.51, 20.7 |
| Every node limited to 50 Mbit/s for 20 s | 9.94, 3.09 | 44.5, 45.3 |

## Failures

**Slow links.** 50 Mbit/s is about half of what the sequencer sends at this load, but five nodes delivered only 84 receipts/s, and three 1,017.
The generator's own write gaps, per route, reached 21.2 and 6.4 s. The backlog had not cleared when the load ended, 45 s after the limit was removed.

**Distant sites.** Both clusters now sustain 3,000/s, at a p50 of 260 and 300 ms. But a takeover needs about 1.1 s there. Among five nodes, the sequencer was alone in its site, judged its link slow, and handed over, which caused the gap of 1.67 s.
It did so again directly after the move back (1.62 s), so the power loss probably hit a sequencer only among three nodes.

**Losses after long outages.** After the power cut with one of five nodes absent, the direct load was normal within about 10 s of the first receipts.
The load through HAProxy fell to almost nothing, and was normal only after about 95 s, which included the next power cut. Its errors were mostly timeouts of connection attempts and name lookups, and a lack of local ports.
That points to the client machine and the limit of 9,000 connections, and the same errors followed the slow links. It is an inference: a run with separate balancer machines must decide it.
With three nodes, the generators lacked the CPU time to sign their backlog, and stayed up to 27 s behind.

**Large certificates.** 1% of the leaves had 60 KB, and 3% a new issuer of 8 KB. The planned run overlapped the backlog of the slow links, so it shows only safety, and gaps of 0.81 and 0.70 s in a power loss.
The rates in criterion 27 are from a second run of 25 s, without HAProxy or a fault.

**Stale nodes need 16 to 23 s** to become ready under load, against 2 to 5 s after most plain restarts. The replacement among five nodes was still waiting after 13 s for the sequencer to install tails in a new epoch. The cause was not investigated.

## Not checked

The hour's soak and its criteria 9, 13, 15 and 16; corruption, full disks and wrong clocks (5, 14 and 17); more than f stale disks (18); clones; real rollbacks of a volume;
`node drain` and changes of `write_set_size`; a second failure during a takeover; and clusters of 100 or more machines. Each fault ran once, so the table gives no worst case.
The second checker was not tested against a defective log.
