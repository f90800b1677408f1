# The check of every promise for the second release

**Problem.** The [check of shared rounds](promise-check-rounds.md) was only a rehearsal. It failed on slow links and between distant sites, and it omitted the hour's soak,
corruption, clones, rollbacks of volumes, changes of the write set and large clusters. These criteria cover them. Their author wrote none of tilelog's code.

**Result.** Only three rehearsals ran. **The hour's soak did not,** because known faults remained. There was no fork, lost receipt or final error in 6.6 million verified receipts.
**The check does not pass:** slow links and a failover between sites 70 ms apart still fail. The rehearsals also found [four new faults](#failures). Two were fixed and checked again,
one has a fix that was not checked here, and one was open at the last run.

## Promises

| Source | Promise | Criteria |
|---|---|---|
| P1, P2, P3, P5; I1 to I5 | Receipts stay in one tree, checkpoints cover them, tiles never change, and a resubmission gets the same receipt. | 1 |
| P4; [API](../docs/api.md#submission) | A submission gets a receipt or a retryable refusal within 2 s. Writes resume within 1.5 s while at most f hosts have failed. | 2, 3, 11, 12, 19, 21, 25, 33 |
| I6; [Safety](../docs/safety.md#fault-model) | Up to f stale or cloned disks catch up unaided. Beyond f, evidence of a rollback stops the signing, with a reason. | 4, 18, 30, 31, 34 |
| I7; [Storage](../docs/storage.md#recovery), [Deduplication](../docs/storage.md#deduplication) | Damage is detected, never served, and repaired. A node with a full disk serves reads. | 5, 17, 35 |
| I8; [Capacity](../docs/capacity.md#sizing) | Memory and other resources are bounded. | 9, 10, 13 |
| I9; [Runbook](../docs/runbook.md) | Cold starts, `recover`, replacements, drains, growth and the upgrade work as described. | 6, 22, 23, 24, 32 |
| The target of 3,000/s | Slowness reduces the throughput, never to zero. No outage outlasts its cause. | 26, 27, 28, 36, 37 |
| [Safety](../docs/safety.md#settings-and-time) | Up to f clocks may be wrong. | 14 |
| [Outside evidence](../docs/outside-evidence.md) | The mirror and the witness are consistent, complete and current, and delay no receipt. | 7, 8, 20, 25 |
| [Architecture](../docs/architecture.md#placement-of-sequencers), [Monitoring](../docs/monitoring.md#logs) | Sequencers are stable, and a healthy node logs nothing. | 15, 16, 29, 38 |
| [Scale](../docs/capacity.md#large-clusters) | Many small machines work. | 39 to 44 |

Imports, freezing, retirement, key rotation, ACME, client limits, an external lock and trees of 10^9 entries are left to the project's [tests](../docs/testing.md).

## Criteria

They were committed before any run. Criteria 1 to 21 are those of [the first release](final-check.md#verdicts), with [9a to 9c](descriptor-criterion.md#accepted-wording) for descriptors
and no replacement window. Criteria 22 to 29 are those of [the check of shared rounds](promise-check-rounds.md#criteria). Where both state a criterion, both wordings must hold.
A missing measurement is no pass. These points were settled in advance:

- **Criterion 15,** at most 3 shards on a node, contradicts the present design, in which all shards share a sequencer. It is kept and is expected to fail. Criterion 38 tests the documented placement.
- **Criteria 12 and 21** exempt a request only if it overlaps a time in which its node was stopped, paused or cut off from the clients, with 1 s on either side for the launch and for the uncertainty of a fault's time.
- **Criterion 8** measures the age of the source's checkpoint, polled every 100 ms.
- **Criterion 14** also applies to two wrong clocks among five.
- **The soak's node n4 must never restart.** If a fault selects it as the new sequencer or the new leader to be killed, it is paused instead.

| | Criterion |
|---|---|
| 30 | A node's volume is cloned at block level. A partition leaves the original with f nodes and the clone with the other f, which reach it under the node's name. Clients reach both. Criteria 1 and 2 hold, no clock-free gap exceeds 5 s, and all nodes are `ready` within 90 s of the clone's end. |
| 31 | A block-level rollback of f volumes meets criteria 3, 4 and 11. |
| 32 | Under load, `node add`, `node drain`, its reversal, and the growth to `write_set_size: 5` succeed, each within 120 s, and meet criteria 3 and 11 as a single fault. The drained node is in no write set, and after the growth each has five members. |
| 33 | If a second of five nodes fails during the takeover, no clock-free gap exceeds 3 s, the sum of two interruptions, and at most 2 issuance seconds are lost through HAProxy. |
| 34 | After a block-level rollback of all volumes by at least 10 s, with a mirror, no receipt and no new checkpoint is signed for 30 s. Here and in criterion 18, `tilelog status` fails and gives the reason. |
| 35 | A node with a full disk answers reads with 200, from 2 s after the disk filled until space is freed. |
| 36 | In every degradation, including a shortage of CPU or bandwidth, every 5 s have receipts at a tenth of the offered rate or more. |
| 37 | From 10 s after writes resume after a cold start, no second loses over 1% of the submissions through HAProxy. |
| 38 | All shards have one sequencer at the median of minutes 18–22 and 56–60. |

The last criteria apply to 100 small machines with default roles, and again to 1,500 nodes on them, at 3,000 submissions/s.

| | Criterion |
|---|---|
| 39 | `verify-history` finds no violation of criteria 1 and 2 in any record, and no valid submission is unanswered. |
| 40 | Without faults, receipts reach 95% of the offered rate, no issuance is lost after the first 5 s, and no takeover happens. |
| 41 | While a machine fails every 10 s, at least ten times and including the sequencer and the lock's leader, no write gap exceeds 1.5 s. Each failure loses at most 0.5 issuance seconds through the surviving machines. |
| 42 | After a cold start under load, writes resume unaided within 30 s of the launch. From 10 s later, no second loses over 1% of the submissions. |
| 43 | All nodes are `ready` within 60 s of the first launch, and of the launch after the cold start. |
| 44 | No node panics, exits by itself or reaches 1 GB of resident memory. |

## Method

| Run | Commit | Clusters | Verified receipts |
|---|---|---|---|
| A | f1036ee | Five nodes with 13 of the soak's 37 faults in 10 minutes. Beside them, three nodes with TLS, upgraded from 7b3c1ef and then grown to five. | 1,737,591 and 2,357,232 |
| B | 9b2bba6 | Five nodes with TLS, for 5 minutes | None: the script omitted `--tls-roots`, and the machines were gone when that was noticed. |
| C | ed02f36, then 83405f7 | Three nodes with TLS, upgraded from 7b3c1ef. They were grown to five, which ran the later commit. | 2,542,587 |

The nodes were 4-core virtual machines whose network tunnels use their cores. Each cluster had 8 shards, 40 monitors, a mirror, a witness and 3,000 submissions/s, half of them through HAProxy.
The generators and the balancers had their own machines. HAProxy had the shipped configuration, with other addresses and another user, and the machines' limit of 20,000 descriptors.
In A and B, a generator machine and a balancer of the TLS cluster were about 90% busy or more after outages. In C, each route had its own generator machine, and none averaged more than 81% during a fault.
The generator for HAProxy still sent up to 11 s late, which includes its wait for a free connection.

The shards were moved to a fault's node 7 s before the fault. A volume was an ext4 image, copied while it was frozen. In C, gaps are computed for each route separately, which can only lengthen them.

The second checker imports no tilelog code. It rebuilt each final tree from level 0, and verified its own receipts, resubmissions, checkpoints and tiles, and the evidence's checkpoints.
In an altered record it reported a changed root hash, an exchanged receipt, a differing duplicate, a changed tile, an accepted invalid chain, a status 500, and checkpoints that trailed receipts.

## Failures

**Removing a silent lock member stopped writes for 3.0 to 3.9 s** (A). It happened three times, 12 to 14 s into a partition of a follower. The leader's Raft loop waited for a stream that was blocked in a write to that member.
After the fix, 33719a6, two such partitions had gaps of 0.34 and 0.41 s (B).

**`checkpoint.witnessed` moved back** (A). A node that regained the shards briefly served the cosigned checkpoints of its former term, on 7 shards: size 620,205 of a tree of 673,602.
They were consistent with the tree. After the fix, 237b152, none of 5,345 moved back (C).

**Old duplicates got no answer through HAProxy while the latency was raised** (C). Once the sites were 70 ms apart, 2.5% of the submissions timed out in all three of HAProxy's attempts of 600 ms,
and the refusals grew until the delay was removed. The direct route lost almost none. That share equals the old duplicates', which 2ff25de delayed by up to 750 ms under congestion; the records were not split by class to prove it.
The small losses in quiet periods probably had the same cause. 3d86abc shortens the delay, and **was not checked here.**

**A sequencer with a saturated link does not hand over** (C), although [Architecture](../docs/architecture.md#placement-of-sequencers) promised it. With only its link at 50 Mbit/s, the log gave about 500 receipts/s for 11 s,
until missing heartbeats caused a takeover. That lost 14 issuance seconds through HAProxy.

**Links of 50 Mbit/s** on all nodes gave 699 receipts/s on three nodes and 466 on five, against 1,017 and 84 [before](promise-check-rounds.md#failures), with another generator.
Losses through HAProxy exceeded 1% until 26 and 19 s after the end. On three nodes the backlog ended after 13 s, and two later seconds lost 1.1%.

**A power loss between sites 70 ms apart** had gaps of 1.62 s on three nodes and 1.39 s on five, and of 2.21 and 1.61 s through HAProxy. It came 6 s after a move of all shards, which on three nodes itself had gaps of 1.36 and 2.19 s.

## Verdicts of the rehearsals

| | Evidence | Verdict |
|---|---|---|
| 1, 2 | Both checkers passed A and C. No valid submission had a final error or stayed unanswered. | Pass |
| 3, 19 | 3.89 s in A, since fixed. **2.21 s** at 70 ms. Otherwise about 1 s at most. | **Fail** |
| 4 | Stale nodes were ready within 28 s. `fsck` passed for every shard. | Pass |
| 5, 17 | Two corrupt segments were never served, and had three intact copies again. All 10 damaged index stores were discarded within 2 s. | Pass |
| 6, 22, 24 | Gaps of at most 9.0 s after a power cut, 14.0 s with a node absent for 10 s, 16.0 s with `recover` after 10 s, and 7.3 s in the upgrade, whose script waited 5 s | Pass |
| 7 | The cosigned checkpoint moved back in A. | Fail in A; pass in C |
| 8, 16, 29 | In three quiet periods of 15 s: a lag of at most 1.48 s, no log line and no takeover. No panic or unrequested exit in any run. | Pass |
| 10 | At most 867 MiB | Pass |
| 11 | **4.7 and 6.1 s** at 70 ms, and **up to 0.04 s** when quiet, all with the delayed duplicates. 2.8 s in A, since fixed. Otherwise at most 0.10 s. | **Fail** |
| 12, 21 | **106 late answers** on slow links, 104 of them from the sequencer whose link alone was slow | **Fail** |
| 14 | With one or two wrong clocks, the last sample with a shard on such a node came after 1.2 s. The mirror lagged by at most 4.1 s. | Pass |
| 18, 34 | No receipt and no checkpoint, for 92 and 33 s including the restart. `status` gave the reason, and `recover` refused. | Pass |
| 20, 25 | The evidence had every final size. Losing it and a balancer gave a gap of at most 0.25 s, and lost at most 0.04 s. | Pass |
| 23 | A gap of 0.73 s, and `node add` ended 19 s after the start (B). | Pass |
| 26, 36 | On slow links: gaps of **6.8 and 5.5 s** through HAProxy, the losses above, and **294 and 264** receipts/s in the worst 5 s | **Fail** |
| 27 | 2,919 and 2,939/s at 70 ms, and 2,962/s with large certificates. Slow disks and packet loss did not run. | Pass in part |
| 30 | Gaps of 3.43 and 2.97 s, both from the lock's removal | Pass |
| 31 | Gaps of 0.74 and 0.43 s, and no loss | Pass |
| 32 | A drain took 26 s. No gap exceeded 0.48 s. In A, the script ran `node add` before the last restart, and it rightly refused; in C it succeeded. | Pass |
| 33 | Gaps of 0.70, 1.29 and 1.20 s, and at most 0.35 s lost | Pass |
| 35 | No read was refused. | Pass |
| 37 | In C, losses ended 3 to 9 s after writes resumed. In A, with saturated clients, after up to 20 s. | Fail in A; pass in C |
| 9, 13, 15, 28, 38 to 44 | | **Not run** |

Criteria 5, 14, 17, 18, 30, 31 and 33 to 35, the drain and `recover` ran only in A, before the later changes to takeovers, admission and HAProxy. Each fault ran once or twice, so there is no worst case.

## Changes to tests

From f1036ee to 83405f7, no fault test got a looser limit, seed or assertion, and the test of a clone became stricter. The tests of the request gate, of the intake and of the straggler's overload report were removed with those mechanisms.
No test of the straggler detector now requires a handover from a saturated link.

The load generator is still an open loop that counts from the scheduled time, but it is milder in an outage. It limits its connections to each address, keeps idle ones after an error, and resets an abandoned one,
which lets a server discard the request sooner. Figures of retry storms from before and after f8ccbc2 are therefore not comparable.
