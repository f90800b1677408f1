# The check of the promises after the third release

**Problem.** The synchronous mirror, the reloading of shards and a new admission all came after f6fdc95. Earlier checks ran operators' commands between faults, and installed bundles without `apply`.
The author of this check wrote none of that code, and worked from the manual.

**Result.** No fork, lost receipt, second index or changed tile in 45 verified runs: 402 episodes, 2.5 million receipts, 132,945 distinct checkpoints and 411,542 tile reads.
It found [three faults of the operators' commands](#findings), which are fixed, and timestamps up to 0.85 s ahead, which remain. The runs began at 9ee9f25, and the last was at 3e431fc.

## Promises

| Promise | Check of the record | Result |
|---|---|---|
| P1: every later checkpoint holds a receipt's entry at its index. | Each receipt's signature, entry and timestamp against the final tree; each checkpoint against the receipts before its request | Held |
| P2: any two checkpoints are consistent. | Each one from a node, the bucket or the witness is a prefix of the final tree. Sizes follow timestamps, and no read moves back. | Held |
| P3: a tile never changes, and published data is never denied. | Tiles of any width, issuers and RFC 6962 responses against the final tree. At the end, every node serves every tile. | Held |
| P4: a submission gets a receipt or a retryable refusal. | Every status and header | Held, with one 408 while the client itself stalled |
| P4: writes resume within 1.5 s of a sequencer's failure, and within 30 s in any case. | [Write gaps](#write-gaps) | One of 52 took 1.51 s. |
| P5: a duplicate gets the identical receipt. | 15 to 25% duplicates, 50,007 of them of sealed entries. The final tree has no key twice. | Held |
| Any mode is safe with f stale disks, and the synchronous one with any number. | The rules above, after 51 restores of every disk and the other faults | Held |
| A synchronous shard resumes by itself within 30 s of a power cut or a restore. | The time until the tree grows | Held with a complete bucket, except after one [restore of an external lock](#findings). The longest noted was 15 s. |
| `recover --from-mirror` keeps every receipt, or refuses. | Total losses in mid-commit, during a seal, twice in a row, and while only the ring had the newest entries or issuers | Held |
| A change of the mode has no unsafe instant. An asynchronous shard halts after a rollback of over 2 s. | 43 losses or rollbacks of every disk during a change, a refill of the bucket, or in that mode | 40 refused, and resumed with the original disks, two after `recover`. Three resumed with every receipt. |
| A suspension and a freeze outlast restores and rebuilds, and duplicates are still answered. | No entry while suspended; the printed checkpoint has the final size; no logged certificate gets 403. | Held |
| The bucket's checkpoint follows its tiles and issuers, and never moves back. | Every PUT and DELETE that the S3 server confirmed | Held |
| With a `monitoring_url`, nothing is logged while the bucket's checkpoint is over 50 s old. | One run with two such outages | Held |
| A cluster of f6fdc95 upgrades one node at a time, and then becomes synchronous. | Faults, seals, `recover` and a drain in the mixed state. Then disks of f6fdc95 on every node, and whole hosts of it on f. | Held |

## Method

Each host had a network namespace and an ext4 volume. A power cut discarded unsynced writes, and a snapshot copied the volume's blocks. `apply` reached the hosts through a substitute for `ssh` and systemd.
The bucket was versitygw, and SeaweedFS in one run, behind a proxy that recorded its changes. The client and the checker are those of an earlier check, with more rules, and share no code with the project.

An **episode** is one procedure of the runbook, or a period without one, during random faults. In a third of the commands, the first attempt was killed at a random time if it still ran. Each command was repeated until it succeeded.
The load was 100 to 500 submissions/s, and up to 2,500 to complete a segment. Runs had three or five nodes in either mode; some had a witness, an external lock, `old_data_tiles`, or five nodes with a write set of three.

The counts omit the last seven runs.

| Fault | Count |
|---|---|
| Power cuts, kills and stops, and pauses, of one to all nodes | 255, 288, 223 |
| Partitions: whole, one way, one link, the lock's or the peers' port, the bucket, packet loss | 629 |
| Stalled and full disks | 106, 58 |
| Disks that were rolled back, copied, emptied and corrupted | 481, 107, 236, 24 |
| A bucket that is down, silent or slow, drops requests or responses, or executes a PUT up to 70 s late | 642 |
| A bucket that refuses only some keys, was rolled back, or was emptied | 7, 6, 2 and the refills |
| Restores of the external lock; clones of a node | 11; 6 |

| Command | Attempts |
|---|---|
| `apply`, with 208 restarts | 313 |
| `node add`, `drain`, `remove` | 28, 16, 15 |
| `shard create`, `suspend`, `resume`, `freeze`, `move` | 98, 60, 58, 4, 301 |
| `recover`, `recover --from-mirror`, `mirror detach` | 55, 115, 9 |

Many of those attempts came from two operators who ran random commands at once, during a change of the mode, and so had nothing to do or were refused.

**The checker's own test.** It reported each of 16 corruptions of a record. It also reported a real fork, by 15 rules, after a rollback of the bucket together with every disk, which [is not safe](../docs/safety.md#cases-that-are-not-safe).

## Findings

| Finding | Status |
|---|---|
| `apply` exited with 0 and left a node with its old configuration, if that node was cut off at its turn. | [Fixed](bug-apply-skips-silent-node.md) |
| Halfway through an upgrade with a mirror, `status` exited with 1 and advised `apply`. A sequencer of f6fdc95 drops the setting of the mode, which upgraded nodes took for a different configuration. The upgrade's loop begins with `status`, so it could not be repeated. | Fixed. `TestRollingUpgrade` runs `status` after each node, and fails without the fix. |
| Every disk was rolled back a second after an entry into the synchronous mode, so 243 entries were in neither the tiles nor the ring. The shard rightly signed nothing. But `recover` said that the ring had every receipt, and the runbook promised no loss without a condition. | The verdict and both pages now name the condition. In two more such episodes, the original disks resumed the shard. `status` still gives only a general next step. |
| After a pause of every node, 34 checkpoints were up to 0.85 s in the future, with correct clocks. | Open. Reasoned, not reproduced: the sequencer's monotonic time is that of the event's start, but its wall clock is read later, so a pause between them moves the agreed time by up to `maxClockDeviation`, 1 s. The manual promises 10 s. |
| An external lock that was restored from before a shard's record needed `recover`. | A known issue |
| With an explicit `mode`, `apply` fails at a host of f6fdc95 with `the host has the bundle of node n3, expected that of `. | That release's message. The refusal is right, because it could not read the file. |

## Write gaps

These are single faults of the sequencer at 200 submissions/s, with up to three runs on four cores. The synchronous runs had five nodes and a bucket without added latency, and the asynchronous ones three.

| Longest gap, in s | Kill | Power cut | Pause | Partition | Stalled disk | SIGTERM |
|---|---|---|---|---|---|---|
| Synchronous | 0.69 | 0.46 | 0.65 | 0.65 | 0.62 | 1.36 |
| Asynchronous | 0.32 | 0.36 | 0.51 | 0.61 | **1.51** | 0.15 |

The 1.51 s was beside two other runs; four repetitions alone took 0.46 s each. Steal was not recorded, and no other duration here is a measurement: up to five runs shared four cores.
There, some health checks took over 750 ms, in one run 8%, and the search of the ring after a restore took up to 13 s.

## Mistakes of the check

- Four more runs ended without verification, because the script left the fault model: it started no majority of the write set, or restored every disk of an asynchronous shard, from before a shard's creation, or beside an incomplete bucket. Each time, the shard signed nothing.
- Three rules were wrong or stricter than the manual, and were changed after they failed. One required a receipt in the last 0.2 s of an episode. One took 408 for a final error. One allowed timestamps only 0.1 s ahead; it now allows 1.1 s. The last two are still reported as notes.

## Not covered

Wrong clocks, restored memory, torn writes, a second copy of a whole cluster, imports, retirement, the rotation of certificates, TLS and HAProxy on the public port, overload, separate machines, more than six nodes, trees of over 160,000 entries,
a real provider's S3, and runs of over ten minutes. Nearly all reads and duplicates of sealed entries concerned one or two segments.

## On the released code

The repetition on 4be5c44, with a new seed, verified 448,125 receipts in 96 episodes, and every rule held. The twelve single failovers had write gaps of 0.06 to 0.76 s.
One of its runs ended early, because `status` [kept listing a removed node](bug-stale-cache-lists-removed-node.md). All 125 cases of the [earlier bugs' scripts](finds-after-the-mirror.md), in their adapted form, passed on the same build.
