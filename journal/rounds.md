# Shared rounds, links, and one sequencer node

## Problem

At 3,000 submissions/s on five nodes and 8 shards, a receipt cost 2,300 to 2,800 µs. With intervals of 100 ms the cost fell by more than
half, so most of it was per batch: each shard paid its own gRPC calls, fsyncs and lock transaction. Under overload, fixed timeouts let
busy nodes take shards from each other.

## Roofline, estimated

A profile of the reference workload gives about 100 µs per receipt for verifying the mixed chains and 65 µs for signing, on a contended host.
With parsing, one read and one write of HTTP, and hashing on five members, that is about 250 µs, or 0.75 cores. A p99 near 27 ms allows
about 70 rounds/s. Each needs 8 messages for the append, 8 for the publication, about 16 in Raft, and 10 fsyncs; at 50 to 100 µs each
they add 0.15 to 0.3 cores. A submission from another node waits for four round trips in series.

## What was built

| Part | Decision | Alternative |
|---|---|---|
| Rounds | The machine only aligns the cuts of its shards. The environment merges whatever one event sends, and the answers return as one event. The protocol and the simulation stay per shard. | A round in the protocol would couple the shards' failures. Not built. |
| Placement | One node sequences all shards. Load estimates, reservations, the starvation rule and their timers are deleted. | Spreading is the parent of the commit "sequencer: commit all shards in shared, pipelined rounds over persistent links". Five sequencer nodes would each pay for rounds. |
| Transport | Length-prefixed frames on TLS, selected by ALPN on the peer port. The caller's goroutine writes without blocking, and the reader's goroutine runs the machine under a mutex. | gRPC streams need two more goroutine handoffs per message, by reading. They were [measured later](#grpc-streams-and-spread-shards-measured). |
| Swaps | Up to three are in flight. Each expects the last confirmed record or any that the term has sent since. | With one expected value, a reordered swap fails all later ones, which then need a round trip each. |
| Round interval | 14 ms, or a sixth of the commit latency. | It replaces the jitter rule. Neither value was tuned. |
| Detection | Timeouts grow by about 8 times the least queueing delay toward any peer. | The median would count a failed peer among three nodes. Distance is subtracted, so far sites do not slow a failover. |

## Results and wrong guesses

- Rounds, links and packing together, while members still synced each shard's file: 5.9 to 4.1 cores, in one simultaneous pair on a
  badly contended host (p99 2.7 s for both). I had expected half. Wakeups fell only from 31,600/s to 28,800/s, so most of them belong to
  requests, not batches. [Performance](../docs/performance.md) has the alternating runs. **The parts were not measured separately.**
- Pipelined swaps made it harder for a distant standby to win a claim against a live sequencer. I had judged that no worse than before;
  the [review](succession-review.md) showed no takeover in 15 s, and fixed it.
- Deleting the wait of a renewal during slow commits failed that mechanism's test, so it stays. Timing a catch-up's pacing from the
  term's start instead of the member's return lengthened it by that wait, and was undone.
- The simulation's limit of 4,000 unpublished bytes holds four batches, fewer than the pipeline. One test now uses the production limit.

## Costs, and what remains

- A sequencer's failure stalls every shard, and its uplink carries all entries to each other member.
- The largest remaining costs were the scheduler's wakeups, verification, signing, and compressing tiles for monitors.
- Members do not yet acknowledge a publication straight to the submit node, which the goal of 3.5 round trips needs.
- Submit nodes flush every 4 ms, without regard to the rounds.

## The first alternating runs, on a contended host

They led to the [correction of flow control](flow-control.md). Afterwards, on a quiet host, the CPU ratio was 0.42, and the p99 32.5 ms against 29.4 ms.
The first release lengthens its batch interval under contention, which probably explains the smaller gain here.

Five nodes (`tilelog dev --nodes 5`) share 20 cores and one disk, and `tilelog load --tailing-monitors 40` has 12 other cores.
A run is idle for 6 s, submits 46/s for 8 s, and then submits 3,000/s for 22 s after a 6 s warm-up. CPU is the nodes' total from
`/proc/PID/stat`, averaged until the client exits. The first release and commit `8c3cd20` ("now") ran alternately, three times each, with
their own clients. Cells give the median and the range, failed runs included.

**The host was heavily contended in five of the six runs.** The virtual CPUs waited for the host for 0%, 34% and 28% of the time in the
first release's runs, and for 40%, 37% and 20% in the current version's. The current version therefore has no undisturbed run, and
the ratios are approximate.

| Phase | Figure | The first release | Now | Ratio of medians | Goal met |
|---|---|---|---|---|---|
| Idle | Cores | 1.50 (0.59 to 1.67) | 1.19 (0.48 to 1.27) | 0.79 | **No** |
| 46/s | Cores | 3.25 (1.48 to 3.76) | 2.53 (1.18 to 2.79) | 0.78 | **No** |
| | p50 ms | 21.8 (6.6 to 33.2) | 18.6 (9.2 to 26.6) | 0.85 | |
| | p99 ms | 80.0 (17.5 to 110.2) | 38.2 (25.1 to 76.9) | 0.48 | Inconclusive |
| 3,000/s | Cores | 9.97 (9.25 to 10.18) | 7.42 (7.06 to 7.63) | 0.74 | **No** |
| | CPU ms per receipt | 3.48 (3.13 to 3.49) | 3.54 (2.53 to 6.34) | 1.02 | |
| | p50 ms | 338 (14 to 456) | 475 (70 to 9,535) | 1.4 | |
| | p99 ms | 1,240 (28 to 1,608) | 17,030 (3,049 to 39,450) | 14 | **No** |
| | Refusals | 14 (0 to 329) | 86,727 (5,533 to 270,458) | | |

Two of the current version's runs took 33 s and 48 s to finish the 22 s phase, which lowers their average cores. The longer one left 8,937 of
66,200 submissions without a receipt, its load generator fell behind, and it reached the run's 80 s timeout without a result from `verify-history`. The
other two runs passed `verify-history`. The first release passed in its undisturbed run, and exceeded the 1.5 s write gap in the other two (5.7 s and 2.7 s).


## gRPC streams and spread shards, measured

Both are in the parent of the commit "peer, sequencer: remove gRPC streams and spread shards, which gained nothing". With `TILELOG_GRPC_STREAMS`, each link is a gRPC stream on its
own connection, and each flush is one message of the same frames. `TILELOG_SHARD_GROUPS` rotates the order of the nodes for each group of shards, which then prefers other standbys and another write set.
The [method and machines](reference-cpu.md#method) are those of the other CPU measurements.

| Cores of five nodes | **Links** | gRPC streams |
|---|---|---|
| Idle, machine A | 0.551, 0.522 | 0.585, 0.586 |
| 46/s, machine A | 1.26, 1.32 | 1.45, 1.50 |
| 3,000/s, machine B | 2.92, 2.76, 2.96 | 3.25, 3.14, 3.28 |

gRPC costs about a tenth more, and makes 14% more writes at 3,000/s.

**The first measurement of spreading was wrong.** It showed no difference, because every shard was still created on the first node, and stayed there. The next series moved
the shards to five nodes with `tilelog shard move`. The runs alternated on 6 cores of a heavily contended host, and were verified.

| | **One sequencer node** | Five |
|---|---|---|
| Cores while idle | 0.33, 0.37, 0.31 | 0.37, 0.49, 0.46 |
| Cores at 3,000/s | 3.48, 3.49, 3.46 | 4.56, 3.90, 4.11 |
| Thousand writes/s at 3,000/s | 9.2, 9.3, 9.3 | 19.0, 13.9, 15.4 |
| p99 at 3,000/s, ms | 250, 250, 122 | 119, 752, 603 |

One node stays the default. An operator who prefers that a failure stalls fewer shards can move them.
