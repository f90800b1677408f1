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
| Transport | Length-prefixed frames on TLS, selected by ALPN on the peer port. The caller's goroutine writes without blocking, and the reader's goroutine runs the machine under a mutex. | gRPC streams need two more goroutine handoffs per message, by reading. Not built, so this is unmeasured. |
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
