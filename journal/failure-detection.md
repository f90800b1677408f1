# Detecting a silent sequencer one poll earlier

## Problem

In [the soak of 6a2d41e](promise-check-6a2d41e.md), the median write gap was 0.70 s, but two double faults came close to the promised 1.5 s.
The logs have whole seconds, so the parts below are inferred from the takeovers' durations and the other shards' receipts.

| Fault | Gap | Until the takeover could proceed | Takeover | Next commit |
|---|---|---|---|---|
| Power loss of a sequencer, and of the lock's leader 1 s later | 1.36 s | About 0.8 s, of which the election took 0.7 | 0.38 s | About 0.15 s |
| Two sequencers receive nothing from the other nodes | 1.21 s | About 0.65 s of detection | 0.38 s | About 0.2 s |

No single long timeout was found. With three nodes left, each step waits for the slowest, while the other shards commit their backlog.
The other takeovers in those faults took 0.07 to 0.38 s.

## Wrong guesses

| Guess | Finding |
|---|---|
| The lock's leader won the first takeover, and lost the shard again | It had the slow shard before either failure. The first node's shards went to two survivors. |
| Nodes that only send disturb the takeover | Their logs show no attempt. Each sends one more heartbeat, which cost up to 100 ms. |
| Standbys disagree about their order after two failures | Only 15 of 960 simulated takeovers waited for another standby. |
| A submit node's search for the successor runs into the 1 s query timeout, because a lagging member refuses the checkpoint | Members accept a checkpoint without its entries. Six traced faults on real processes had no gap over 0.86 s. |

## Decision

Commit 4b04332 changes two conditions in `standby.go`. Neither affects what is fenced, committed or signed.

1. **Earlier read.** A standby reads the lock once its poll of the sequencer's node fails or is 300 ms old. The claim is then usually the takeover's first call.
2. **Lower age.** The node must still leave that poll unanswered for 400 ms, but a reported heartbeat age of 300 ms then suffices. It was 400 ms, although reports are up to one poll old.

Simulated time until all 8 shards are served, in ms: mean and worst of 40 seeds, with five nodes and 30 ms per call. The lower age was not measured alone.

| Fault | Before | Earlier read | Both |
|---|---|---|---|
| Crash | 524, 580 | 493, 550 | 493, 550 |
| One node is cut off | 672, 710 | 671, 715 | 660, 690 |
| Two are cut off | 715, 840 | 715, 840 | 663, 725 |
| Two receive nothing | 780, 955 | 771, 1,075 | 713, 830 |
| One is cut off, and 1 s later another, with an election of 550 ms | 776, 785 | 776, 785 | 776, 780 |

**The fault of 1.36 s is not shortened.** Its takeover waits for the election.

Five real machines with 4 cores each, at 3,000/s; longest gap of each fault in seconds. The versions did not alternate.

| Fault | Before | After |
|---|---|---|
| Two power losses | 0.72, 0.72, 0.90 | 0.71, 0.57, 0.59 |
| Two receive nothing | 0.76, 0.70, 1.02 | 0.58, 0.60, under 0.55 |

The simulation predicts no change in the first row, so about 0.15 s is drift between runs. Neither of the soak's gaps recurred.

## Cost

**A sequencer that is alive but very slow is replaced more often.** Pauses of 390 ms still cause no takeover.
In the simulation, each call to or from the sequencer was delayed by a random time up to a limit. Cells count the seeds, of 20, with a takeover within 3 s.

| Limit | 400 ms | 450 ms | 500 ms | 600 ms |
|---|---|---|---|---|
| Before | 0 | 0 | 0 | 7 |
| After | 0 | 2 | 6 | 11 |

`saturate` ran for 150 s with 4,000 connections and five nodes on 2 cores. Both versions ran at once on one disk, twice, with their cores swapped. Every history passed.

| | Before | After | After, alone on the machine |
|---|---|---|---|
| Takeovers for missing heartbeats, all shards | 6, 4 | 10, 14 | 9 |
| Lock elections | 10, 3 | 5, 3 | 3 |
| Longest write gap, s | 3.5, 2.9 | 5.2, 5.0 | 1.8 |

**All five runs fail that command's check,** which [passed earlier](overlapping-failures.md#starvation) in this setting.
Runs of 120 s followed, each alone on the machine, with the last two versions alternating. Every history passed.

| | 420242d | 1bcbb7e | Before | After |
|---|---|---|---|---|
| Five nodes: epoch changes of the loaded shard | 1 | 1 | 0, 1, 0 | 1, 1, 2 |
| Lock elections | 7 | 4 | 3, 8, 1 | 1, 6, 2 |
| Longest write gap, s | 6.4 | 3.4 | 3.7, 3.6, 3.6 | 3.0, 4.0, 6.3 |
| Three nodes, the default | | | Passes | Passes |

Commit 420242d passed earlier and fails now, so the host or an unrecorded setting differs; no later commit caused the failure. Each node has 0.4 cores here, and the failure is not fixed.

On the real machines, 16 busy loops ran on every server for 38 s, with the versions alternating. There were 8, 19 and 14 such takeovers before, and 3, 5 and 10 after.
Both versions fell under about 500 receipts/s, with gaps of tens of seconds. The client's backlog carried over between runs, so this shows only that there was no large increase.

The change is kept because the promise concerns failed nodes, and the cost appeared only with round trips of over 400 ms or under starvation.

## Not kept

| Option | Verdict |
|---|---|
| A probe timeout of 250 ms for the lock's leader, instead of 300 | Tried on real processes, 20 ms apart. A new leader committed after 0.44 to 0.45 s in three faults, against 0.48 to 0.52 s in five. Other tests then overloaded the machine: two more faults had gaps of up to 3.5 s, and `saturate` had 14 elections. Starved nodes already elect needlessly, so 50 ms is not worth it. |
| The lock's leader comes last among the standbys | Not built. It would not have changed either fault. |
| The lock's leader holds no shard | Not built. It and a sequencer can still fail together. |
| Fencing during the election | Not built. It reverses the order of the claim and the fences, which affects safety. |

Ten double faults at 1,500/s, with five nodes, the proxies and the client on 4 shared cores, had gaps of 1.1 to 2.0 s, and one of 8.2 s.
In that one, the takeovers ended after 1.1 s, but the nodes returned after 1.8 s and the cluster stayed overloaded. There is no such run without the change.

Two cleanups were left out. A restriction in a renewal's claim would change what a commit writes to the lock. Counting the busy shards once per tick would add state to save a loop over the shards.

## A sequencer that loses only the lock

Three nodes with an external etcd ran under light load, and the sequencer was cut off from etcd 16 times. A submission to another node got its receipt after
1.50 to 2.99 s, with a median of 1.63 s. The three results over 1.75 s were consecutive, while the load average on 8 cores rose to 68. The timeouts add up to 1.6 s: 0.8 s for the stalled swap,
0.7 s for the missing heartbeats, and one poll.
