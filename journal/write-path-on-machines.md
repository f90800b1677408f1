# The write path on separate machines

## Question

One 32-core machine cannot hold twenty 4-core nodes and their clients, and its loopback has no latency. Do five 4-core machines carry 45,000/s on
one shard, and twenty 100,000/s? If not, which phase grows first, and on which machines? Later runs asked what rate holds for 60 s, whether a sequencer that is a member does better, and whether
five machines that were 39% idle at 30,000/s would carry 45,000/s.

## Method

`tilelog-harness throughput run`, with default roles, `write_set_size: 3`, no mirror, the default key mix over plain HTTP, and 4 tailing monitors. Two to six 8-core clients followed the nodes' weights.
The machines were AMD EPYC virtual machines with AVX-512, 2 to 3 ms apart. Their traffic passes through a user-space tunnel on their own cores, which is most of "sending" below.
Each column is one run. Receipts were verified unless stated. **The hosts were contended:** single machines lost up to 67% of their time, and each start of a cluster got other hosts.

## Where the time goes

| | 5, f6fdc95 | 5, now | 20, f6fdc95 | 20, now | 20, now | 20, now |
|---|---|---|---|---|---|---|
| Offered, for seconds | 15,000, 20 | 30,000, 60 | 20,000, 15 | 50,000, 10 | 55,000, 60 | 90,000, 10 |
| Served per second | 15,068 | 29,956 | 19,919 | 50,172 | 54,936 | 87,028 |
| Limit for these cores at 79 µs | 253,000 | 253,000 | 1,013,000 | 1,013,000 | 1,013,000 | 1,013,000 |
| Receipt p50, p90, p99, ms | 56, 149, 2,305 | 45, 113, 331 | 222, 580, 4,035 | 100, 171, 271 | 245, 568, 2,351 | 641, 900, 3,800 |
| Lost issuance seconds | 0.22 | 0 | 0.45 | 0 | 0.72 | 0.26 |
| CPU µs per receipt | 556 | 256 | 943 | 427 | 403 | 357 |
| Computing, sending, on disk, withheld, idle, % | Not exported | 39, 18, 1, 3, 39 | Not exported | 27, 17, 0, 17, 39 | 28, 17, 0, 17, 37 | 40, 20, 0, 14, 26 |
| Mean receipt on a node, ms | 56 | 52 | 262 | 103 | 287 | 615 |
| The same on the median, 90% and last machine | | 50, 57, 57 | | 100, 112, 151 | 281, 309, 461 | 594, 650, 1,050 |
| – lookup | | 3 | | 30 | 41 | 56 |
| – waits for a credit, a batch or a processor | | 4 | | 8 | 25 | 44 |
| – parsing, verifying, signing | | 2 | | 3 | 4 | 6 |
| – the call to the sequencer | | 43 | | 62 | 216 | 509 |
| – – its queue, and sequencing | | 8, 3 | | 7, 4 | 48, 15 | 176, 28 |
| – – append, of which the fsync | | 13, 1 | | 19, 2 | 92, 5 | 136, 4 |
| – – swap, and publication | | 10, 3 | | 19, 6 | 35, 17 | 85, 41 |
| Why the last machine was last | | No outlier | A member, with half of the others' receipts | 39% withheld | A member, with 67% withheld | 29% withheld |
| Peak memory, MiB | 457 | 767 | 570 | 720 | 789 | 794 |

## The other runs

| Machines | Build | Offered | Result |
|---|---|---|---|
| 5, with up to 42% withheld | Before the batch signer | 15,000; 20,000; 30,000 | p99 106 ms; 175 ms; overloaded, with 20,355 served |
| The same | f6fdc95 | 10,000; 15,000 | p99 143 ms; overloaded, with 9,986 served |
| 5, as in the table | Now | 24,000 for 60 s | p99 201 ms |
| 5, other hosts, 6% withheld | Now | 36,000, then 45,000, for 60 s each | **Overloaded from the first step on:** 23,495 and 21,700 served |
| 20, as in the table | Now | 30,000, at once on a new cluster | 4.0 s lost. The first sequencer's machine was slow, and handed over. |
| The same | Now | 70,000 | All served; p99 752 ms |
| The same, `GOMEMLIMIT=1536MiB` | Now | 40,000; 90,000 | p99 306 ms; overloaded, with 52,174 served |
| 20, other hosts | f6fdc95 | 30,000 | Overloaded, with 23,801 served |
| The same, not verified | Now | 60,000; 80,000 | p99 580 ms; 77,210 served, with a p99 of 2.2 s |
| The same, the sequencer moved to a member, not verified | Now | 60,000; 80,000; 100,000 | 53,506; 31,400; 65,109 served |

## What stands in the way

**Both goals are missed.** Five machines held twice f6fdc95's rate. Twenty served 3.6 times as much for 10 s, and met the p99 at 50,000/s for 10 s, but in no run of 60 s.

1. **The sequencer's link.** It receives each entry once and sends it three times, in about 740 bytes: 2.1 Gbit/s at 90,000/s. Each of its three sockets to the members then held 2 to 4 MB, with round trips of 20 to 30 ms against a
   minimum of 2. Its process used 1.7 cores and a member's fsync took 4 ms, but an append took 136 ms, and the swap and the publication waited behind it. These entries are mostly keys and signatures, so they compress no further.
   The fix is that members pass entries on to each other, which pulled catch-up needs too.
2. **A starved member stays in the write set,** and keeps answering lookups. With one of three at 67% withheld, every delay of the other two reaches the receipts.
3. **An overload sustains itself.** Past the limit, retries and new connections cut the goodput by a third, and the CPU time of a receipt rises from 256 to 400 µs. Every node then sits at its memory limit.
4. **The tunnels** take 18% of five machines at 30,000/s, or 120 µs per receipt, and the nodes' own work costs 1.5 times as much here as on one machine.

Two guesses were wrong. A higher memory limit did not help. Making the sequencer a member saves one of its three copies, but was slower, although the hosts withheld more from the members in that run.

The load generator found that Linux stalls new sockets while it doubles a process's descriptor table. A node probably has the same stall in its first burst of connections; that was not measured.

## With members that exchange fragments

**Question.** With a bandwidth limit on one machine, sending each batch as fragments nearly doubles the highest rate. Does that carry over to twenty 4-core machines, and do they reach 100,000/s, also with a synchronous mirror?

The method is that above, with five clients and steps of 15 s. The direct build is 911232f, and the other adds only [striped appends](striped-appends.md). Each ran once, on the same machines, the striped one first. All 9.2 million receipts were verified.

| Offered per second | Direct: 50,000 | 75,000 | 100,000 | Striped: 50,000 | 75,000 | 100,000 |
|---|---|---|---|---|---|---|
| Receipt p50, p99, ms | 61, 124 | 68, 158 | 628, 4,641 | 70, 318 | 338, 4,371 | 494, 5,446 |
| Lost issuance seconds | 0 | 0 | 2.1 | 0 | 2.2 | 3.3 |
| Mean append, ms | 11 | 16 | 153 | 17 | 157 | 111 |
| CPU µs per receipt | 338 | 286 | 266 | 359 | 322 | 306 |
| Computing, sending, withheld, idle, % | 16, 22, 8, 54 | 21, 26, 10, 43 | 28, 28, 8, 36 | 16, 24, 11, 48 | 25, 28, 10, 36 | 25, 28, 9, 38 |
| Idle share of the sequencer's machine; of the members', % | 41; 45 to 50 | 36; 37 | 24; 17 to 23 | 38; 39 to 46 | 35; 11 to 19 | 32; 27 to 31 |
| What else happened | | | A handover and two takeovers | | A takeover, and a member with 38% withheld | A handover |

**The guess that the sequencer's link is the limit was wrong, or is no longer right.** Direct appends carried 75,000/s at a p99 of 158 ms. The members' machines are as busy as the sequencer's, and fragments give each of them
half as much again to receive, and a copy to send. The one step without other events, at 50,000/s, was slower with fragments too. One run each cannot separate the rest from chance, but shows no gain to pay for 1,200 lines.

**100,000/s is still missed.** As that step began, the sequencer's timers were 29 ms late, with its process at under half of the cores. It took itself for a slow machine, and handed over; the backlog and the clients' retries then lasted for the step.
The rule that excuses a node's own load counts only its process, not the kernel's and the tunnel's work for it. With a synchronous mirror, the same machines then [served 90,000/s](synchronous-mirror-on-machines.md#twenty-small-machines).
