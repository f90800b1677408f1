# Flow control on the submit node

**Problem.** [Admission](overload.md) saw only the local verification queue. If another node's processor or a link was the limit, every request
was verified and forwarded, and then timed out. Twice the capacity yielded almost no receipts.

**Decision.** Each node limits a shard's new entries in flight by a window. A request takes a credit before its verification, and waits
for it in a queue by priority. Once that queue has a backlog, further requests are refused before their body is parsed.

The target latency is 750 ms, half of a request's deadline. The first table was measured with twice the minimum plus 150 ms, at most 700 ms. A slower request moves the window toward
the size that would have met the target by Little's law; a faster one enlarges it. An uncongested window has 2,048 credits, which absorbs a failover.
Each shard has its own window, so that a stalled one cannot hold the others' credits. Credits granted by the sequencer were not built: they would not see a slow link.

## Measurements

Five nodes share one core, with one shard and P-256 issuers. The closed-loop capacity is 1,100 to 1,240 receipts/s. Clients offer 2,400/s for 10 s and retry
for 3 s, which makes about 6,000 attempts/s. The machine was shared, with a load average of 9 to 81, so differences between the windows are within the noise.

| Variant | Receipts/s, one figure per run | Longest write gap, s |
|---|---|---|
| No window, before shared rounds | 80 | 12.7 |
| **The window**, before shared rounds | 506 | 1.7 |
| No window | 12, 11, 26 | 11.1, 11.6, 10.7 |
| **The window** | 328 | 3.0 |
| A: a fixed target of 600 ms | 246 | 5.8 |
| B: A, without the submit node's own batching | 399, 362 | 2.8, 2.9 |
| C: B, with 128 credits when uncongested | 625 | 1.3 |
| D: B, with 128 credits, plus the last second's entries, plus 3,000/s times the minimum latency | 305, 187 | 1.9, 5.9 |

The window ends the standstill at twice the capacity, but **misses the goal of 90% of the capacity**: it reaches 27 to 42%. At six times the capacity,
there were still almost no receipts. Limited links and real distant sites were not measured; a unit test models a round trip of 300 ms.

- The guess behind A was that refusals inflate the latency and shrink the window too far. It gained nothing.
- The first 3 s of a sudden flood are lost, because five idle windows admit ten seconds of work. C avoids that, but a window that small refused 11% of
  a jump from 46/s to 3,000/s in the unit test's distant path. D passes that test and loses the gain.
- In the one profile, a node spent 63% of its CPU in HTTP connections, and only 6% in obtaining receipts. Cheaper refusals are the next step.
- Without the submit node's batching, the reference workload used 2.46 and 2.43 cores, against 2.48 and 2.40 with it. The batching remains.

## The first target throttled a path that was slow, but not full

On a host with 20 to 40% CPU steal, the reference workload had up to 270,000 refusals, where the first release had at most 329. Steal raises most
latencies but not the minimum, so the window probably shrank although that could not help. To imitate steal, each node was stopped at random for 100 to 190 ms,
about 40% of the time. The three versions ran at once on separate cores, twice.

| Version | p99 ms | Refusals | Cores |
|---|---|---|---|
| The first release | 641, 1,343 | 0, 184 | 4.0, 4.1 |
| A target from the minimum | 1,290, 2,399 | 712, 3,367 | 3.1, 3.0 |
| **A fixed target of 750 ms** | 514, 525 | 0, 0 | 2.9, 2.9 |

Variants B to D were not kept.
