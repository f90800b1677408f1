# Flow control on the submit node

**Problem.** [Admission](overload.md) saw only the local verification queue. If another node's processor or a link was the limit, every request
was verified and forwarded, and then timed out. Twice the capacity yielded almost no receipts.

The first two sections describe the first window, and [the last](#retry-storms) the second. [The connection throttle](connection-throttle.md) later replaced
the gate and the pause of accepting, and changed the window's target and its credits for distance.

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

## Retry storms

That window still gave 32 to 41 receipts/s when clients offered three to five times a capacity of 3,085/s. Unless stated, five nodes share 2 cores, there are
8 shards, and clients retry for 3 s. The machines' speed varied by two times between runs, and the client's load probably slows the nodes through shared physical cores.
Compare only within a row.

**The window** is now 8 plus the commits of the last 750 ms. It needs no idle size, so a flood no longer starts with ten seconds of admitted work.
By itself, it gave 15 to 35% of the capacity at 2 to 4 times the load in one series, and under 10% in another.

**The cause of the rest** was the runtime's poller. Each of a commit's ten or so messages waited behind thousands of ready client connections. A refusal costs
55 to 110 µs, mostly in system calls, so 20,000 attempts a second take more than one of the two cores. Answering every attempt therefore leaves at most about half of the capacity.

| Attempt | Receipts/s without, and with it | Kept |
|---|---|---|
| A gate that passes a few requests per poll, newest first | 9 to 82 with it: timeouts became reconnections | No |
| The gate, oldest first, without a limit on accepting | 527 and 148; 750 and 371; 1,004 and 1,217; 617 and 413 | No |
| **The gate, with accepting paused and stale connections dropped** | 1,089 and 1,254; 396 and 844; 486 and 1,107; 289 and 519 | Yes |
| The same, three nodes on one core | 2, 164, 98, 18; and 470, 481, 795, 1,154 | |
| The same, three machines with 12 busy loops each | 47 and 1,887, of a capacity of 2,325 | |
| A listen backlog of 32 during congestion (parent of 349a601) | Better in 6 of 8 pairs, but the geometric mean of the ratios was 1.03 | No |
| A target of 350 ms instead of 750 | 1,089 and 1,004; 396 and 527; 486 and 750; 289 and 617 | No: it would throttle sites 100 ms apart |
| `GOMAXPROCS=1` | 1,121 and 2,976; 586 and 1,503; 1,887 and 2,805; 506 and 1,012 | No: a node cannot tell competing nodes from other programs, against which more threads obtain more CPU time |
| A longer `Retry-After` | Not tried; the log's policy fixes it at 1 | |

A complete pause would let open connections exclude everyone else, so a congested node replaces 100 connections a second. That part has no measurement of its own.

**The gate removed the priorities.** With 8 requests per poll, no backlog reached the queues that shed by priority. In `stress overload`, 33 to 37% of the
precertificates were served, like the certificates. Refusing the lower priorities by the gate's delay restored 95 to 99.6%.

**Distant sites.** A window that starts at 8 doubles too slowly at 250 ms per commit: a jump to 3,000/s had 1,629 refusals.

| Attempt | Result |
|---|---|
| A minimum of 32 or 64 | 540 or 226 refusals, but 40 windows of that size exceed a small cluster's capacity |
| A minimum that grows with the least latency | I expected it to be harmless on loopback. Under overload, 977 to 1,197 receipts/s fell to 58 to 354 on two machines. |
| **A commit near the least latency earns a credit per 10 ms** | Nothing is earned under overload. The unit test's jump from 46/s has no refusal; a new cluster's jump from 0 has 450 to 750. |

**Links of 50 Mbit/s.** The sequencer's own traffic raised its least round trip, so the straggler detector moved the shards in a circle: 16 shard takeovers in one run.
A node that stops being slow by handing over now tells its peers, which ignore their round trips for a minute. The next six runs logged no handover among the lines that were read, but three had
a takeover for missing heartbeats, with 30% of the bytes retransmitted. On three machines the retries alone exceed the links, and throughput falls to a few receipts
a second. No admission rule in the node can prevent that, because a request's body arrives before the node sees it.
