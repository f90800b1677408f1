# One monitor of peers

## Problem

Thirteen mechanisms looked for failed or slow nodes, and most measured proxies. The straggler detector took the *minimum* of synthetic probes, so it
[missed lossy links](bug-lossy-sequencer-not-replaced.md). Nothing removed a slow member: on twenty machines, one with 67% steal [stayed in the write set](write-path-on-machines.md).

## Decision

`cluster/monitor` times real work, by kind: polls, lookups, tile reads, timers, and the fsyncs of the journal and of etcd. It keeps the root mean square of each 500 ms, so rare long delays count.
**A node is late if its fourth worst period of 16 exceeds 25 ms, and four times the lower median of its peers' worst periods of 20, in the same kind.** A call's delay excludes its minimum of 5 to 10 minutes.
A node attributes to itself what most of its calls' targets show. It asks for its peers' values only while it has a delay. The sequencer, the lock's leader, the write set, lookups, reads and the weight all act on that verdict.

| Mechanism | Now |
|---|---|
| Straggler probes, segment penalties, index demotion, the hedge delays of lookups and reads, the allowance | The monitor |
| Heartbeat timeouts | Kept. A live sequencer's is 500 ms instead of 700. |
| Suspicions, padded polls, stalls, broken links, ring probes, the lock leader's probes, submit reachability | **Kept.** Each finds an outage that is no delay, such as a one-way cut or a path that loses only large packets. No replacement was tried. |

Thirteen became nine. **The code grew by about 700 lines**, without tests and generated code, because replacing members, backing off and placing by site are new.

## The statistic

Five nodes, 300 seeds, in the unit tests' model, with a threshold of 15 ms plus three times the reference. The middle columns count the seeds in which a given node was found late within 30 s, although all shared the fault.

| Own period; peers' period | 3% of operations delayed | 20% | Time to find a link that delays 10% of polls: median, 95% |
|---|---|---|---|
| 4th; 2nd | 138 | 25 | 5.0, 7.5 s |
| 5th; 2nd | 49 | 1 | 6.5, 10 s |
| 6th; 2nd | 17 | 0 | 8.0, 16 s |
| 3rd; worst | 71 | 5 | 3.5, 6 s |
| **4th; worst** | 30 | 0 | 5.0, 7.5 s |

The cost is that one stall of most peers hides a smaller fault for 10 s. Rare random losses on all links still cause a move: 5 of 60 simulated runs of 30 s at 5%.

| Threshold | Result |
|---|---|
| 15 ms plus three times the reference | A sequencer that ran for 10 ms in every 40 was replaced only after 11 s. |
| 10 ms and four times | It was replaced after 2 s. **Harmful on five 8-core virtual machines at 24,000/s:** delays of 11 to 13 ms moved the sequencer, four times in 40 s of overload, and each move lost 1 to 4 s. |
| 50 ms, and 25 for fsyncs | A simulated cgroup quota of a quarter, with a delay of 38 ms at each step of a commit, was not found within 4 s. |
| **25 ms and four times** | Kept. The timers' delay in periods in which the process used half the machine also counts as a reference, since it would move with the work. Not measured on those machines. |

## Wrong guesses

| Guess | Finding |
|---|---|
| A starved node sees its own polls late | It sends none while it is stopped. Its timers show the delay. |
| Comparing appends finds slow members | The local member is always faster, so an overload would move the write set. Rejected on paper; members compare their fsyncs instead. |
| Steady polling suffices for packet loss | A peer that is asked once a second looks healthy. After one poll of 150 ms, a standby now asks all peers at every tick. |
| Each replacement of a member needs a trial of 10 s | The second of two slow members then left after 12.5 s. Only a new member has the trial now: 2.7 s. |
| Moving the lock's leadership is enough | With 15 nodes in three sites, the sequencer sent its swaps through a random lock node. It now prefers its own zone, and the leadership follows: a swap takes 39 ms instead of 131, and the median receipt 140 ms instead of 236 (one run each). |
| The lock's hedge delay can follow a transaction's latency | That includes the delay, which then grew to 500 ms. It follows single attempts. |

## Backoff

A verdict lasts 15 s beyond its evidence, and doubles if the delay returns. A node keeps a new role for 5 s × 2^n while n other candidates are late, which needs no further state.
When whichever of five simulated hosts had the shard was starved, it moved 9, 5, 5 and 3 times in consecutive periods of 2 minutes.

A late member stays if its replacement would share a zone with another member. With two slow members of three, five nodes in three sites therefore replace only one, which gives a prompt majority.

## Losing only the lock

Heartbeats stop once the lock has been silent for three times the last swap's latency, between 150 and 800 ms. A standby reads the lock after one missed heartbeat, and so knows by the timeout whether the whole lock has stalled.

| Step, with the Raft port of the sequencer and lock leader blocked | Write gap, s |
|---|---|
| Before | 1.44 |
| The shorter timeouts, and hedging over three remote members | 0.94; with the growing delay 1.10; then 0.86 to 1.74 in five runs |
| **Also asking a remote member at once, if it won the last time** | 0.73, 0.75, 0.76, 0.82 |

A fixed 150 ms caused a takeover, and lost 2.3 s, when every fsync took 150 ms. With the factor of three there was none; the adaptive hedge delay came in the same step.

## Results

Simulated time until the role has moved, in seconds: median and worst of 10 seeds in each of two to four layouts of 3 to 20 hosts. The simulation has no lookups, which give a loaded node far more samples, and no lock leader.

| Fault | Sequencer | One member | Two members |
|---|---|---|---|
| fsyncs of 30 ms | 2.2, 2.6 | 2.7, 2.9 | 2.9, 3.1 |
| A quarter of the CPU time | 3.0, 5.7 | 2.4, 3.3 | 2.7, 3.6 |
| 15% of sent packets lost | 3.2, 5.1 | 3.7, 6.6 | 3.9, 11.9 |
| 5% | 5.7, **23** | 6.6, **16** | 8.9, **44** |

`tilelog-harness worst-day --short`, with five nodes in three sites on one shared machine, and the threshold of 10 or 15 ms. Each figure is one run, and receipts were verified. Steal was not recorded.

| Event | Rate; cores | Lost, s | Write gap, s | Normal after, s |
|---|---|---|---|---|
| Crash; pause; outbound cut; inbound cut | 1,000/s; 3 in all | 0 | 0.55; 0.76; 0.68; 0.90 and 0.96 | 1 to 3 |
| The sequencer's site | The same | 0 in both steps | 0.67 | 1 |
| Every node has a quarter of its CPU time, or fsyncs of 150 ms | 125/s | 0, and no takeover | 0.15; 0.46 | |
| The sequencer's disk | 6,000/s; 1 a node | 0 | 0.42 | 3 |
| The sequencer loses 15%; 5% | The same | 0 | 0.71; 0.09 | 5; 10, without a move |
| The sequencer has a quarter of its CPU time | The same | **0.83, 0.59** | 1.83, 1.36 | 3, 6 |

**The last row misses its goal of 0.5 s.** The node's own clients saturate it, and it stops committing before its heartbeats stop or a verdict is due.

With the final threshold, at 1,000/s, nothing was lost either. Two crashes and a pause had gaps of 0.57, 0.73 and 0.66 s, and the sequencer's disk was normal after 3 s.
A sequencer with pauses of 30 ms in every 40 then stays, with a p99 of 226 ms instead of 140.

Two further runs, of a crash and of a lossy member, stopped for 10 and 19 s while the machine's load average was over 400. Their logs were not kept, and the next runs lost nothing, so the cause is unknown.
