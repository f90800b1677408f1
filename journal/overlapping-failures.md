# Overlapping failures

## Problem

[The check of 804c862](promise-check-804c862.md) had a write gap of 1.513 s: one of five nodes was cut off silently, and 1.2 s later the lock's leader was killed.
A healthy sequencer lost its shard too. The loss of the leader and another node together cost 1.39 s.

The real stall was longer than reported. A retried submission that the index answered ended a gap, although nothing had committed. One shard had
gaps of 0.98 and 0.81 s within 2.2 s, and its takeover alone took 1.6 s. Here a gap ends only with a receipt whose timestamp is the shard's newest.

Those logs have whole seconds and none of Raft's messages, so the causes below come from the code and from reproductions. Which of them made up the 1.513 s is inferred.

## Causes

| Cause | Cost | Change |
|---|---|---|
| The probes of the leader waited for a silent voter | 400 ms after a crash, 100 ms after a silent failure | They end once the outcome is certain |
| Three survivors of five can elect only the longest log, but forced campaigns went by name. Each loser also reset Raft's timers. | 150 ms for one loser, 450 ms for two | Pre-votes, 30 ms apart |
| A transaction caused one round of probes, and none while an earlier election slept | Raft's 400 to 800 ms | Probes every 100 ms |
| Heartbeats stop after 800 ms without the lock, and a standby's read of the lock ended before they resumed | A needless takeover | A standby whose own read was slow waits up to 400 ms, if the sequencer's node answers |
| Each pending call of a submit node queried the write set for a successor | By the code, up to 500 queries/s per shard and node | One shared query every 40 ms |
| A takeover copied the tail from a member that had just failed | 2 s | Another source after 200 ms of silence |
| The only holder of the adopted tail failed | Over 4 s | A new epoch after 300 ms of silence |
| A successor failed between its claim and its fences | Up to 475 ms more | 100 to 200 ms if it is silent |

The first two were the initial guess. The two longest were not guessed: one real takeover of 2.075 s, the call timeout, led to them.

A join also wrote 16 records in sequence. At a load average of 60 it exceeded its 10 s repeatedly, and the node was not ready after 30 s. The writes are now concurrent; that gain was not measured.

## The election

Once a majority fails to reach the leader, every voter moves to the next term, which ends its lease, and starts an ordinary campaign in its turn.
A voter with a short log loses the pre-vote and disturbs nobody. A voter that sees a vote leaves that candidate 100 ms or more.

| Option | Verdict |
|---|---|
| Forced campaigns at shorter intervals | [Tried before](takeover-latency.md#what-failed): each aborts the previous one. |
| `CutPeer`, to ignore a leader that only sends | Built. etcd panics if it stops while a peer is cut. The new term has the same effect. |
| Pre-votes in fixed turns through `EtcdServer.Process` (commit 24b8ba5) | A voter whose turn came just after its vote deposed the winner, in at least 2 of 15 faults: 1.43 and 1.33 s. A voter also stalled in the second. |
| **The same, but watching Raft's term and vote** | Kept. etcd exports neither, so its `raft.Node` is read by reflection. 31 of 35 candidates then won. |
| Ask for the logs' lengths and force the longest | Not built. Concurrent callers can choose differently, so it needs turns too. |

During a rolling upgrade, the two versions do not understand each other's requests to campaign, which may leave Raft's own timeout.

## Measurements

Five real processes behind the harness's proxies shared 8 virtual AMD EPYC cores with the client: `write_set_size: 5`, 8 shards, 1,500/s by Zipf.
L is the lock's leader, S the busiest shard's sequencer (L, if no S is named), and N the first other node by name, usually the successor. Cells are the longest gap of any shard, in seconds.
The versions ran alternately. The host's speed varied, and the first pair saturated it. "After" also has that day's rebalancing and CPU savings. Every history passed.

| Fault | 420242d | After |
|---|---|---|
| p50 of the run, ms | 71, 23, 23 | 74, 43, 19 |
| S cut off, L killed after 1.2 s | 0.64, 0.66, 0.66 | 0.66, 0.54, 0.52 |
| L and N cut off together | 0.58, 0.52, 0.57 | 0.64, 0.64, 0.53 |
| S paused, L killed after 0.5 s | 0.57, 0.94, 0.56 | 0.61, 0.71, 0.67 |
| Silent power loss of L and N | 0.69, 0.61, 0.57 | 0.71, 0.76, 0.55 |
| L cut off, N killed after 0.42 s | **1.33**, 0.62, 0.72 | 0.96, 0.97, 0.71 |
| S killed, L cut off after 0.22 s | 0.87, 0.73, 0.83 | 0.70, 0.58, 0.78 |
| L, and after 0.4 s N, receive nothing | 0.78, 0.72, 0.68 | **1.06**, 0.73, 0.70 |
| L, and after 0.4 s N, send nothing | 0.79, 0.65, 0.65 | 0.75, 0.63, 0.62 |
| L paused, N after 0.48 s | **1.30**, 0.51, 0.61 | 0.99, **1.01**, 0.51 |
| L paused, N after 0.53 s | 0.66, **1.01**, 0.97 | **1.04**, 0.50, 0.53 |
| S cut off, L after 0.42 s | **1.36**, 0.90, 0.94 | 0.92, 0.89, 0.91 |
| L killed, the next leader cut off | **1.11**, 0.68, 0.76 | 0.89, 0.82, 0.71 |
| Worst of the run | 1.36, 1.01, 0.97 | 1.06, 1.01, 0.91 |
| Worst return | 0.58, 0.54, 0.24 | 0.52, 0.44, 0.24 |

**The median did not change; only the tail did, and mostly on a saturated machine.** The original fault never took over 1.02 s here with the old election, so 1.513 s was not reproduced.

**The aim of 1.0 s is missed by up to 0.06 s.** If a second node goes silent just as the first failure is detected, two detections of 400 to 500 ms add up.
Shorter ones would replace nodes that are [only starved](write-gap.md#measurements).

Two earlier runs of 15 faults in all, with a p50 of 63 to 119 ms, tried the changes apart. The rare cases dominate them, so they show little about each gain.

| Version | Median | Worst |
|---|---|---|
| 420242d | 0.82 | 1.19 |
| Shared queries alone | 0.76 | 2.57 (a call timeout in the takeover) |
| Pre-votes in fixed turns, and the wait for heartbeats | 0.72 | 1.43 (a deposed winner) |
| Both, with rebalancing | 0.68 | 1.02 |

Deterministic tests isolate the rest:

| Test | Before | After |
|---|---|---|
| A second node fails at a random step of a takeover, with unequal tails: gaps over 1.2 s in 300 seeds | 15; 3 of them over 3.5 s | 3 with another source alone, 12 with a new epoch alone. With both, none in 3,000. |
| The successor fails after its claim, and the lock elects for 500 ms | Over 730 ms | Under 730 ms |
| Lock elections of 0.5 to 5 s | Not run | No takeover. A sequencer that alone loses the lock is still replaced within 1.65 s. |
| An election among three survivors, until all know of the first commit | Not run | At most 120 ms with 1 ms per message, and 700 ms with 50 ms |

A first sweep of 1,000 seeds found no gap over 1.05 s, probably because its members' tails were nearly always equal.

## Starvation

`saturate` with 4,000 connections and all nodes on 2 cores. Both versions ran at once, on different cores.

| Nodes, duration | Takeovers and elections, 420242d | After |
|---|---|---|
| 3, 6 minutes | 0 | 0 |
| 5, 5 minutes | 0 | 0 |

## Remaining

- A rebalancing handover 0.27 s after two nodes resumed coincided with a gap of 1.46 s. Rebalancing now waits 5 s after a return.
- A leader that fails between its election and its first commit is replaced only by Raft's timeout. So is one whose disk stalls while it answers probes.
- A sequencer that reaches its write set, but no lock member, is replaced only after 1.5 s.
