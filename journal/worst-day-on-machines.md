# The worst day on separate machines

**Question.** Do the goals for failures hold at 24,000/s on five 8-core machines in three sites? The nodes and their clients need about 64 cores, so
one 32-core machine can only run a scaled-down version, in which every node has one or two cores and no link or disk of its own.

**Method.** Five 8-core virtual machines in sites of 2, 2 and 1, 30 ms apart, with `write_set_size: 5`, TLS and no mirror. Six client machines offered 24,000/s from P-384 issuers, as 100 CA instances
without a load balancer, beside 40 tailing monitors. Each process had 20,000 descriptors, a limit that could not be raised, so a node held 10,000 connections instead of 23,000.
The kernels use BBR. Tunnels take about a fifth of each machine. Every cell is one run, and losses count through the surviving nodes.

| Lost s; write gap s | A: bfdb312 | B: bc03037 | C: a3651bf |
|---|---|---|---|
| Steal of the nodes; cores of a client | 4 to 51%; 4, and they fell behind | 3 to 42%; 8 | 4 to 22% where recorded; 8 |
| Verified receipts | 5.7 million | 7.2 million | 4.6 million |
| No fault: p50, p99 in ms | 171, 831 | 140, 245 | 143 to 189, 240 to 373 |
| The sequencer pauses | (A planned move: 4.8; 4.3) | 0.05; 1.74 | **0; 0.87** |
| Its site is lost; returns | 21.6; 10.0 | 7.3, with a gap of 7.4; 0 | **1.0**, with a gap of 0.85; 0.05 |
| Seconds until those two members count | | 30, and over 60 | 16 |
| All stall for 5 s: lost; normal after | 8.2; 16 s | 5.4; 4 s | |
| One member's disk has 100 operations/s: lost; p99 | 0; 641 ms | 0; 465 ms | |
| An emptied member: lost; seconds until it counts | 6.0; over 50 | 0.14; 53 | 0; **25** |
| Peak memory | 799 MiB | 800 MiB | 799 MiB |

Scaled-down runs on one machine had met nearly all of these goals with the code of run A. What only the machines showed:

| Finding | Evidence | Change |
|---|---|---|
| Delays of 11 to 13 ms made a node late. Each handover cost seconds, and each weight of 1 moved a fifth of the load to other connections. | Four moves in 40 s | [25 ms, and a node's own load is excused](peer-monitor.md) |
| Idle nodes that returned got three quarters of the load. | Survivors at one core | [A slow start](traffic-weights.md#a-slow-start) |
| A takeover failed once above 22,000/s. | The log | [One limit for the keys](failover-at-the-peak.md) |
| Handshakes waited beside idle processors. | Refusals for 8 s at 3 to 5 of 8 cores | [A step for each processor](connections.md#one-step-for-each-processor) |
| A pull was slower than the log. | 15,000 entries/s | [Concurrent reads](pulled-catch-up.md#concurrent-reads) |

## Wrong guesses, and what is open

- **The soft memory limit.** Every node peaks at it, and garbage collection took 9 to 12% of a survivor's time. With 4 GiB it took 7%, and the overload continued. That run and one other had only 18 instances by mistake,
  whose pools of 100 idle connections caused 4,000 handshakes a second without any fault. **A CA needs idle connections for its usual concurrency.**
- **BBR.** Run B's gap of 7.4 s began after a normal takeover, with appends of over 2 s to the one remote member. In a repetition, a submit link held 2.4 MB at an estimate of 52 Mbit/s, and another had a window of 4 packets.
  But CUBIC lost 3.9 s against BBR's 2.1, with gaps of 0.95 and 1.67 s, and run C had BBR. So the cause of that gap is **not established**. Three [similar stalls](slow-steps.md) were seen on one overloaded machine, which also uses BBR.
- **The site's 1.0 s.** One survivor ran at 5 cores and refused, while two used 2.3. The clients have no health checks, and try the next address, so that node probably got both dead nodes' share: 14,400/s.
- The emptied member shared its link with the refill of 212 segments.
- The monitors read 694,000 entries/s in all, which is 72% of what 40 of them need. Whether the nodes or the clients limited that was not measured.

## Where a failover's time goes

Run C's pause, in which 24,000 requests waited. The limit is three round trips for a commit, and for the takeover the timeout of 500 ms plus five round trips.

| Mean and p99 bucket, ms | Limit | Before | The second in which the backlog ended | The next second |
|---|---|---|---|---|
| Wait for a batch and a processor | 0 | 2.4, 10 | 16, 250 | 2.9, 25 |
| The call to the sequencer | 90 | 141, 250 | 483, over 1,000 | 101, 250 |
| – its queue and ordering | 0 | 8.7 | 35 | 7.9 |
| – append | 30 | 45, 128 | 107, 256 | 33, 64 |
| – swap | 30 | 42, 128 | 55, 128 | 31, 64 |
| – publication | 0 to 30 | 22, 64 | 31, 256 | 16, 32 |
| Receiving, parsing, lookup, verification, signing and wakeups | 0.2 | 3.3 | 12 | 2.2 |
| Cores of the four other nodes | | 2.3 to 2.9 | 2.7 to 3.9 | 1.7 to 2.0 |

The write gap was 870 ms against a limit of 650. The takeover took 418 ms, so about 450 were detection. Half of the requests sent in the first second had their receipt after 546 ms, and 99% after 1,240 ms.
The nodes mostly waited, at 1.5 cores, and the clients opened 18,000 connections. Over the whole run, two nodes computed for 25% of the time, spent 21% in the kernel and the tunnels and 1% on the disk, lost 8 and 22% to the host, and idled for the rest.

## Against f6fdc95 on one machine

Five 4-core nodes on a 32-core machine without AVX-512, at 24,000/s, in three alternating runs of `worst-day --short`. The new code is a3e2cf0. Every receipt was verified. The host withheld much time in the first run of each, and in the second of f6fdc95.

| Lost s, during and after | f6fdc95 | a3e2cf0 |
|---|---|---|
| The sequencer pauses | 8.3, 3.7, 0.42 | 0.15, 0, 0 |
| Its site is lost, and returns | 12.6, 5.3, 0.42 | 0.003, 0, 0 |
| p99 before the site's loss, ms | Over 2,000, over 2,000, 389 | 193, 152, 137 |

## Why the other rows miss

[The last section](#all-events-on-one-machine-without-a-mirror) has the figures of 9a17c24. Only the first cause was measured.

| Event | Cause |
|---|---|
| Twice the capacity | A refusal costs 22 µs in a benchmark and about 50 in a saturated node, mostly system calls. About 23,000 a second on five cores then take a tenth to a quarter of them. Precertificates lost 42%, and all submissions 55%. |
| A lossy or starved sequencer | Probably the detection: the monitor needs four bad periods of 500 ms, and at this rate the backlog of that time exceeds what the clients wait for. |
| A stall | Probably the 96,000 new connections, with clients that fell behind. On separate machines the goal was met. |
| fsyncs of 150 ms | The median commit takes 1 s, [mostly in etcd](slow-steps.md), so probably many exceed the window's 1.25 s. |
| Sixty nodes on 4 cores, half of the goal's | They served 180 to 560/s. Lookups and swaps took 100 to 900 ms, and the pipeline's queue under 100. On 8 cores both this code and 645fc7f had a p99 near 250 ms. |

## All events on one machine, without a mirror

[`tilelog-harness worst-day --short`](../docs/testing.md#the-worst-day) ran five nodes with 4 cores each on one 32-core AMD EPYC machine, in three sites 30 ms apart. They received 24,000 submissions/s over TLS
without a load balancer or a mirror, beside 40 monitors. Faults lasted up to 11 s. Each row is one run, in which every receipt was verified and the host withheld at most 6% of the time.
Losses count through the nodes that still worked. A row with * had a client that fell behind, which adds to its loss.

| Event | Lost issuance, s | Write gap, s | p99 during it, ms | Goal |
|---|---|---|---|---|
| None | 0 | 0.05 | 189 | Met |
| The sequencer crashes | 0.003 | 0.75 | 1,056 | Met |
| It is cut off; inbound only; outbound only; from the lock only | At most 0.001 | 0.81; 0.92; 0.75; 0.85 | 848 to 1,191 | Met |
| It pauses, behind HAProxy at 12,000/s with 3 cores a node | 0.001 | 0.62 | 628 | Met, with 16 connection errors |
| Its site is lost, and returns | 0 | 0.87 | 882 | Met |
| A member is killed, and returns with an old; an empty disk | 0.1; 0 | 0.12 | 1,545; 352 | Met: it counts after 3; 2 s |
| The sequencer has a slow disk; 5% packet loss | 0.11; 0 | 0.99; 0.08 | 1,964; 331 | Met |
| It has 15% packet loss*; a quarter of its CPU time* | 1.8; 0.56 | 0.90; 1.12 | Over 2,000 | **Missed**: 0.5 s |
| Another member has a slow disk; 15% packet loss; a quarter of its CPU time | 0 | Under 0.1 | 250; 236; 193 | Met |
| Two of three members have slow disks* | 3.4 | 0.79 | Over 2,000 | **Missed**: the one that is alone in its site stays |
| All nodes stall for 5 s* | 6.6 | 6.1 | | **Missed**: 6 s, and not normal 8 s later |
| Twice the capacity of five 1-core nodes is offered | | 0.2 | | **Missed**: 81% of the capacity is served, not 90%. Normal 5 s later. |
| 12,000 old and duplicate certificates a second; 1,000 monitors; 40 downloads | 0 | Under 0.1 | 201; 306; 182 | Met |
| At 3,000/s, every node has a quarter of its CPU time; 60 nodes share 8 cores | 0 | 0.1 | 345; 250 | Met |
| At 3,000/s, every fsync takes 150 ms | 0.86 | 0.95 | Over 2,000 | **Missed**: 3,927 refusals |
