# Double failures, zones and returning members

## Problem

After [the early election](write-gap.md), [five machines](promise-recheck.md) still had gaps of 1.67 s (two power losses a second apart) and
1.43 s (a pause, while another node resumed). A cut-off zone cost 1.86 s, and a member's return up to 1.2 s.

Their logs showed that a power loss cost 0.83 to 1.1 s, like a pause, and that a takeover took 60 to 900 ms, against 13 ms on loopback.
Earlier measurements had no link delay, so they hid every round trip.

## Parts of the gap

Round trips are counted from the code. A lock transaction takes two, unless the sequencer's node leads the lock.

| Part | Failure, b494549 | Failure, now | Return, b494549 | Return, now |
|---|---|---|---|---|
| Detection of a silent node | 600 to 800 ms | 400 to 500 ms | | |
| Each failed standby ahead | 150 ms | 0 | | |
| Poll | 1 | 1 | | |
| Read the lock | 2 | 2 | 2 | 0 |
| Claim the epoch, fence twice | 4 | 4 | 4 | 4 |
| Commit an empty batch | 4 | 4 | 4 | 0 |
| Load 650 kB of keys | from a majority | from the local member | from a majority | inherited |
| Commit the submit node's probe | 4, after a crash | 0 | 4 | 0 |
| Commit the first submissions | 4 | 4 | 4 | 4 |

The floor of a silent failure is the detection and 11 to 15 round trips: 0.8 to 0.9 s at 30 ms. The lock's election runs beside the detection.
A return cannot be free in this protocol, because members refuse the old epoch from the first fence on. Its floor is two commits.

## Measurements

All runs used real processes behind the harness's proxies. The victim led the lock and the first shard. A power loss is a pause of 1 s and
then a kill. "Successor" pauses the new sequencer as it logs its takeover, the worst moment. Cells are each fault's longest gap, in seconds.
Every setting was short of CPU, so differences under 0.15 s are noise.

**Five nodes 30 ms apart, one shard, 200/s.** Three clusters ran at once on 8 shared cores; p50 was 170 to 370 ms. Each change is applied alone to b494549.

| Version | Crash | Power loss | Two pauses | Successor | One return |
|---|---|---|---|---|---|
| b494549 | 0.76, 0.99, 0.81 | 1.13, 1.12, 1.18 | 1.23, 1.88, not captured | 2.44, 1.87, 1.80 | 0.33 to 1.00 |
| 400 ms for a silent node | | 0.88, 1.09, 1.14 | 0.98, 1.06, 1.26 | | 0.41 to 0.55 |
| That, and no turn for failed standbys | | | 1.07, 1.10, 1.14 | | |
| Early probe answer, keys from one member | 0.66, 0.54, 0.82 | | | | 0.34 to 0.36 |
| An election that outlives its transaction | 0.74, 0.51, 0.75 | | | | 0.35 to 0.54 |
| Inherited record and keys | 1.18, 0.89, 0.84 | | | | 0.20 to 0.23 |
| All changes | 0.61, 0.91, 0.75 | 1.07, 0.97, 1.10 | 1.07, 1.09, **1.65** | 0.96, **1.96**, 0.94 | 0.18 to 0.27 |

The two short "successor" gaps probably missed the moment. A repetition gave 1.75 to 1.94 s before and **1.84 to 1.89 s** after for that fault, and
1.49 to 1.61 s against 1.00 to 1.06 s for two pauses. The wall clock stepped by over a minute in it, so both versions
failed the timestamp check, and both had a gap of 5 to 6 s at that step. The histories of the tables passed.

**Eight shards on 4 saturated cores,** up to commit 53ed182.

| Fault | b494549 | After |
|---|---|---|
| Nine nodes in three zones 30 ms apart, 400/s: one zone is cut off | 1.32, 1.46, 1.47, 1.49 | 1.11, 1.21, 1.02, 1.20 |
| The zone returns | 0.44, 0.90, 0.60, 0.84 | 0.44, 0.30, 0.22, 0.45 |
| Five nodes 8 ms apart, 1,000/s, once each: crash, power loss, two pauses, successor | 1.96, 1.07, 1.09, 1.99 | 0.57, 0.80, 0.71, 1.40 |
| One node returns | 1.02, 0.62 | 0.32, 0.25 |
| Two nodes return | 1.32, 1.94 | 0.77, 1.06 |

Two returns stayed slow, because 8 shards copied 2 MB chunks to both members at once. With 15 s of downtime, 16 ms and 1,200/s:

| Catch-up | Two nodes return |
|---|---|
| As before | 1.29, 1.10, 0.60 |
| After the first commit, and one shard at a time per sequencer and member | 0.91, 0.47, 0.62 |
| From the sequencer's own member | 0.67, 0.52, 0.74 |
| Both (kept) | 0.37, 0.44, 0.78 |

With etcd's logging on and a p50 of 345 ms, ten such returns still cost up to 1.38 s.

**Starved:** three clusters on 4 cores, with a p50 of 650 ms. With all changes, crashes cost 1.94, 1.46 and 1.00 s, power losses 1.69, 1.58 and
1.12 s, a failed successor up to 2.30 s, and two returns up to 1.59 s. The run of b494549 beside it ended because a node did not rejoin the lock in 30 s.

Three changes have only deterministic tests:

- A member that failed between the two fences cost a 2 s timeout. The second fence is now repeated with the members that answered late.
- A sequencer without a local lock member waited 400 and 800 ms for two silent ones. It now asks another every 100 ms.
- A standby that had seen a new epoch, but not yet its fences, superseded it.

On five real machines at 3,000/s, commit 2e115da had a longest gap of 1.17 s in 16 faults, most of them double. Takeovers there left up to 6 of
the 8 shards on one node, which was overloaded when two members returned. Nothing rebalances shards yet.

## Spurious takeovers

The 400 ms apply only if a majority misses the heartbeats and the node also leaves the standby's own poll unanswered. That poll's age is
counted in the standby's ticks, so a pause of the whole machine does not count. The lock's probe timeout went from 400 to 300 ms.

`saturate` with 4,000 connections and three nodes on 2 cores had no takeover and no election in 150 s. A run of 30 minutes had no takeover but
**one lock election**, so it failed; its longest gap was 1.03 s. A second cluster shared the machine and its disk at that moment. The cause is unknown.

## What failed

- **A fixed 100 ms per candidate.** At 30 ms, a healthy election takes 70 ms until the caller sees it. On starved CPUs it took
  longer, so each campaign aborted the previous one, and Raft's timeouts followed. A plain crash then cost up to 2.4 s on b494549.
  A second round of candidates did not help: 1.4, 2.4 and 2.6 s. Raft's log showed eight campaigns in one second. The waits now grow by 150 ms
  each, and a candidate that knows of a new leader declines. On a shared machine with a load average of up to 77, four crashes then cost
  0.92 to 1.26 s, against 1.01 to 1.95 s for b494549 beside it. That exact starved setting was not repeated.
  Double pauses in that run cost up to 1.54 s, against 1.70 s.
- **Ending an election when the committed index grows.** A late message of the failed leader advances it too. That is the
  probable cause of one gap of 1.92 s. The election now ends when a later term is applied. The worst of 14 double pauses went from 1.30 to 1.19 s.
- **Five nodes on one core**, as a test of slow elections. The lock did not stay up with either pacing.

## Not built

| Option | Reason |
|---|---|
| A heartbeat timeout of 400 ms for every case | A sequencer's event loop can be late while its node answers. |
| Claim the epoch without reading the lock | Saves two round trips, but the standby checks the heartbeats again after that read. |
| Load the keys beside the empty commit | Members serve only published keys, and submit nodes need that time to find the successor. |
| Write to a resumed member without a new epoch | Binding a boot ID that may be outdated would supersede the member's current boot. |
