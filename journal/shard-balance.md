# Spreading the sequencers

**Problem.** In the [check of 804c862](promise-check-804c862.md), shards never moved back after a failover. One node typically had 5 or 6 of 8, and once all of them. A survivor that
was short of CPU time kept the two busiest for 38 s, which lost 2.2 issuance seconds. A sequencer with a wrong clock kept its shards while S3 refused its requests.

**Result.** Shards spread during a failover and within about 20 s of a node's return, and a wrong clock causes a handover. [The rules](../docs/architecture.md#placement-of-sequencers)
are in the manual. **Lost issuance did not clearly fall:** a starved node stays saturated as a submit node, even with no shard.

## What a shard costs

A least-squares fit of each node's CPU time in 27 fault-free windows of the final check, with a constant for each node and each window:

| Term | Cores |
|---|---|
| Being the sequencer of a shard, at 140 to 1,100 entries/s | 0.065 |
| Each 1,000 entries/s of those shards | 0.044 |
| Leading the lock for all 8 | 0.176 |

The first guess was that rates would dominate. But most of a batch's cost is fixed, so the busiest shard costs 1.6 times the least busy one, and the lock's leader costs more than two shards.
The fit is rough, because count and rate are correlated. The code rounds it to 1 per shard, 1 per 1,000/s, and 0.3 per shard for the leader.
All 8 shards and the leadership are 0.8 cores, beside about 2 that every node used anyway. That bounds what placement can gain.

## Options

| Option | Verdict |
|---|---|
| Each shard returns to its first standby | Not built. It does nothing while nodes are down, and returns a shard to a slow node. |
| One node plans for all | Not built. It needs an election and a state, and fails when it is needed. |
| Each node publishes its load in the membership table | Not built. Every change would reach every node. |
| A shard's five standbys query each other every second, and a node moves only its own shards | Chosen. The cost depends on the number of shards, not of nodes. |

A move must leave the successor with at most 80% of the load that the sender had. It therefore lowers the sum of the squared loads, and constant rates cannot cause a cycle.
The sender first reserves the successor, which shows that it is alive and keeps a second sender away. Two disjoint pairs can still move at once.
At 1 submission/s, a node used 11 to 16% of a core in one run of the first version, against 9 to 12% in two runs of 420242d.

An operator's choice is a flag of the handover, kept in the sequencer's memory, so it ends with the next failover and no stored format changed. The wire field is `is_automatic`,
so every handover from 420242d counts as an operator's. Such a node reports no status and gets no shard by rebalancing, and while one runs, takeovers keep the fixed order.

## The order of a takeover

If standbys disagree about who is first, each waits at least 150 ms for the other. The order therefore uses only what all of them observe: owners from the polls, rates from the log's own
timestamps, loads rounded to halves, and a node's own flags only once the others have had time to read them. In the simulation, with 8 idle shards, 25 seeds for each row and no lock leader:

| Fault | Until all shards serve, median / worst ms: fixed order | By load | Most shards on one node, mean: fixed order | By load |
|---|---|---|---|---|
| One crash | 266 / 337 | 268 / 333 | 2.96 | 2 |
| Two crashes | 284 / 338 | 289 / 334 | 4.32 | 3 |
| Two pauses | 487 / 512 | 493 / 517 | 4.32 | 3 |
| A second crash after 1 s | 255 / 337 | 276 / 369 | 4.32 | 3 |

During an election of the lock's leader, several standbys have started by the time that it answers, and any of them can win.

## The 38 seconds

n2 had 20 to 44% steal time and was 8 to 12% idle, already before the fault, when it had no shard. n3 was 23 to 40% idle. The median latency was 115 to 1,170 ms, and fell to 90 ms within
2 s of the handover. **n2 was the least loaded standby**, so an order by load alone would also have given it the busiest shard. The slow node detector compares
minima, to [ignore queueing](stall-recovery.md#needless-handovers), and a starved node still has an occasional fast sample.

The new signal is the lower quartile, over 3 s, of the round trip of the polls. In two runs below, it was at most 4 ms on nodes that were 80 to 95% busy, and up to 79 ms on the starved one.
The earlier false alarms were delays that followed the load. So the node compares itself only with standbys that have at least half its load, moves one shard at a time, and then accepts none for a time that doubles.
In 11 minutes of faults on five real machines, this moved 2 shards.

## Measurements

`tilelog dev` ran five nodes with 8 shards, each node on one core of an otherwise idle 8-core virtual machine, and `tilelog load` sent 900/s directly to random nodes. Variants alternated.
The machine's speed drifted, so only rows of one series are comparable. `verify-history` found no wrong answer; it failed only the runs with a write gap over 1.5 s.

**Two double crashes in 100 s,** each with a return:

| Variant | Shards per node at the end | p50, ms | p99, ms | Lost seconds | Longest gap, s | Moves |
|---|---|---|---|---|---|---|
| Off | 0 0 0 4 4 | 62, 64, 92 | 413, 405, 525 | 0.02, 0, 0 | 0.63, 0.69, 0.82 | 0 |
| On | 1 1 2 2 2 | 43, 77, 33 | 413, 504, 389 | 0, 0, 0 | 0.66, 0.86, 0.64 | 10, 9, 11 |

**A starved survivor.** A real-time process took 36% of one node's core, and the sequencers of the two busiest shards were down for 20 of 58 s.
The lost seconds are by the node at which a submission started.

| Series | Variant | Lost, starved node | Lost, worse healthy survivor | p50, ms | Longest gap, s |
|---|---|---|---|---|---|
| 1 | Off | 6.75, 2.00, 0.32 | 0.58, 0.87, 0.03 | 143, 127, 53 | 1.66, 2.07, 1.57 |
| | Takeover order only, one run | 1.70 | 0.35 | 43 | 2.09 |
| | And moves by load | 1.23, 2.53, 3.51 | 0, 0.06, 0.38 | 77, 127, 42 | 1.15, 1.22, 1.91 |
| | And moves from a starved node | 3.02, 2.53, 2.13 | 0.07, 0.10, 0.16 | 66, 122, 57 | 1.04, 1.38, 1.82 |
| 2 | 420242d | 0, 0.01, 0 | 0, 0, 0 | 64, 108, 129 | 0.34, 1.30, 0.88 |
| | 05fc0c6, which has other changes too | 0, 0, 0 | 0, 0, 0 | 52, 34, 47 | 1.11, 0.43, 0.95 |

In series 1, the starved node refused about 1,000 submissions even in runs in which it gave up every shard. Only a load balancer can avoid that. The rule for starved nodes has no
gain of its own beyond the noise; it is kept because nothing else stops rebalancing from giving shards to such a node, which has the least load. In series 2 the machine was faster, and the node barely saturated.

## What failed

- **Resigning the lock's leadership when starved.** With the leader starved and two other nodes killed, at 700/s, the healthy survivors lost 0.05, 0.84 and 0 s with it, and 0.82, 0.16 and 0 s without. It
  triggered in two runs, both times within about a second of the slow node detector, and one had the longest gap, 2.69 s. It is complete in bf6709f, and ccdfd8c removes it.
- **Moves at the wrong time.** One started 0.27 s after two paused nodes resumed, and caused a gap of 1.46 s. On an overloaded shared machine, two cost 2 to 3 s each. A move now waits for 5 s after a return, for commits
  under 300 ms, and for a minute after an unconfirmed move. On five busy real machines, a handover took 44 to 393 ms, with a median of 110 ms.
- **Too many moves.** Those 11 minutes had 71, and one shard moved three times in 8 s, following the test's transfers of the lock's leadership and of other shards. A shard now stays for 20 s after a handover.
- **The takeover order ignored the lock's leader.** Rebalancing leaves it the fewest shards, so it tended to be first. When it failed 1 s after the sequencer, the busiest shard failed over twice.
- **A node's first answer counted as a return,** so one failure soon after the cluster's start counted as flapping.

The corrections of the second to fourth items are tested in the simulation; their gains were not measured separately.

## Wrong clocks

A node's clock is wrong if more than half of the reachable members differ from it by over 10 s in one direction. The clock that bounds timestamps would not do: with three of five
members reachable it is the earliest one, so a node that is behind would judge itself correct, and the other two wrong.

A node reports this at once, but hands over only after 1.2 s, when it has also read the others' reports. Two clocks that go wrong together therefore cause one handover.
Such a node is last in the takeover order, and keeps a shard that no correct standby can take. On five real machines the handover came after about 1.3 s, and the mirror lagged by 3.1 s, against 16 s before.
