# 100,000 receipts a second on twenty machines

## Question

Twenty 4-core machines [served 75,000/s](write-path-on-machines.md#with-members-that-exchange-fragments) with 43% idle, and were overloaded at 100,000/s. One machine cannot hold that cluster, and its loopback hides the
kernel's share. What do the sequencer and the members spend their time on there, and what delays their timers? Do five machines carry 45,000/s since [admission by queue delay](admission.md)?

## Method

`tilelog-harness throughput run`, with default roles, `write_set_size: 3`, the default key mix over plain HTTP, and clients that follow the nodes' weights. Each column is one run on a new, empty cluster.
The machines were AMD EPYC virtual machines with AVX-512 IFMA. Their traffic passes through a user-space tunnel on their own cores, which is the time "outside the nodes' processes".

## Diagnosis

These runs had a386642, five 8-core clients, a CPU profile of every node, and **no verification**. In the runs on twenty machines, the client that also took the profiles fell behind, which inflates the clients' percentiles.

| Machines, offered rate | 20, 100,000 | The same, with another machine as a member | The same without monitors, `GOMEMLIMIT=1536MiB` | 5, 30,000, that limit | 5, 36,000 | 5, 45,000 |
|---|---|---|---|---|---|---|
| Warm-up; measured seconds | 20; 30 | 20; 30 | 20; 20 | 20; 15 | 10; 20 | 10; 20 |
| Served per second | 90,986 | 96,792 | 98,676 | 30,029 | 9,657 | 19,752 |
| Mean receipt on a node; its append, ms | 539; 195 | 468; 192 | 96; 28 | 103; 26 | 911; 180 | 402; 76 |
| Clients' p99, ms | 10,329 | 3,955 | 2,497 | 288 | 20,801 | 19,985 |
| Computing, kernel, withheld, idle, % | 32, 31, 9, 28 | 34, 32, 7, 26 | 28, 29, 6, 37 | 35, 31, 6, 26 | 32, 40, 9, 18 | 35, 38, 6, 20 |
| Withheld from the worst member, % | 53 | 29 | 11 | 5 | 11 | 8 |

No sequencer handed over. In the first two runs, one member fell behind a few seconds after the rate was reached, and stayed behind. The other two then did all of this, and every commit needed both:

| A member's work in the second run | Cores |
|---|---|
| Building segments | 0.38 to 0.49 |
| Receiving, verifying and writing appends | 0.38 |
| **Compressing tiles for monitors, which the relays should do** | 0.21 to 0.27 |
| Reading tiles, and sending them as MinLZ | 0.18 to 0.29 |
| Serving the copies of the late member and of its replacement | 0.13 to 0.18 |
| **Its own 1,200 receipts a second** | 0.21 |
| Garbage collection | 0.09 |
| The whole process; the tunnel and the kernel's work outside the process | 2.1; 1.0 |

A reader that lost one hedge against a relay sent all of that relay's tiles to the members for 2 s. A relay is mostly slow because its member is, so the members' load raised itself.
On five machines at 30,000/s, the members also did 46% of the compression. Even without monitors, each member still served half as many receipts as another node, which took a quarter of its process's time.

**The memory limit was a wrong guess again.** At the limit, the sequencer and the members collected 1.2 to 1.5 times a second, for 4 to 5% of their time, and a heap without the limit would have been a quarter larger.
Without an overload they stayed below it, at 529 to 652 MiB. The heap follows the backlog, so the limit is unchanged.

## Changes

| Change | Gain by itself |
|---|---|
| The monitor counts the kernel's time as a node's own load, up to the process's CPU time. Linux charges interrupts and packet processing to no process. | The sequencer's process had 33 to 47% of its machine, below the threshold of a half, and the machine 31 to 35% of kernel time. None of six runs at 100,000/s had a handover; both earlier ones had one, on other hosts. Each reading of `/proc/stat` costs 0.3 ms on 32 cores, twice a second. |
| `block.Scan` and the index's merges allocate their buffers once. | `commitbench` at 100,000/s, two alternating pairs: a member allocates 1,530 to 1,860 bytes per entry instead of 2,060 to 2,320. The CPU time did not change beyond the noise. |
| A member reads a link's tile into a reused buffer. That was a third of its allocations. | `BenchmarkRemoteTile/uncompressed/link` on one core, three alternating pairs: 449, 410 and 470 µs instead of 514, 494 and 528. |
| A reader asks a second relay before the members, and skips a demoted relay for the next. | On five machines at 30,000/s, where the next row changes nothing, the members do 15% of the compression instead of 46%. The two runs had different hosts. |
| The exponent of the commit path's weight is a fifth of the submit nodes, and at least 1.5. Twenty nodes can take the traffic of four; three cannot. | A member serves 400 to 750 receipts a second instead of 1,200 to 3,500, and the sequencer 280 to 420 instead of 2,600 to 4,000. With the previous row, a member's process takes 1.3 to 1.6 cores with monitors, as it did without them before. |

## Where the time goes

These runs had all changes, on a064b20, other hosts, eight clients of 6 cores, 4 tailing monitors, a warm-up of 30 s, and 60 s at 100,000/s. The bucket was simulated, with a median of 100 ms and a p99 of 400.

| | First run | With one client machine replaced | The same with a synchronous mirror |
|---|---|---|---|
| Served per second | 93,245 | **99,993** | **40,268** |
| Limit for 80 cores at 79 µs | 1,013,000 | 1,013,000 | 1,013,000 |
| Receipt p50, p90, p99, ms | 100, 35,695, 60,042 | 115, 209, **352** | 48,184, 86,060, 100,993 |
| Lost issuance seconds | 7.5 | 0.001 | 59.6 |
| Clients that fell behind | 1 | 0 | 8 |
| Verified receipts | 7.2 million; the late client's check timed out | All 8,251,747 | 4.9 million; two clients' checks timed out |
| CPU µs per receipt | 302 | 308 | 705 |
| Computing, kernel, on disk, withheld, idle, % | 29, 31, 1, 6, 34 | 32, 32, 1, 5, 29 | 28, 33, 0, 6, 33 |
| Of the first two, outside the nodes' processes, % | 24 | 26 | 25 |
| Idle share of the sequencer; of the members, % | 35; 38 to 40 | 32; 31 to 35 | 16; 26 to 35 |
| Mean receipt on a node, ms | 94 | 119 | 945 |
| The same on the median, 90% and last machine | 90, 97, 203 | 113, 126, 179 | 946, 1,038, 1,086 |
| – lookup | 15 | 19 | 37 |
| – waits for a credit, a batch or a processor | 7 | 9 | 256 |
| – receiving, parsing, verifying, signing | 4 | 5 | 5 |
| – the call to the sequencer | 68 | 87 | 646 |
| – – its mutex, queue, and sequencing | 2, 5, 6 | 2, 5, 8 | 3, 16, 15 |
| – – append, of which the fsync | 23, 3 | 32, 3 | 115, 4 |
| – – mirror, swap, and publication | 0, 17, 7 | 0, 17, 10 | 475, 41, 23 |
| Why the last machine was last | 42% withheld | A slower machine, with 10% withheld | No outlier |
| Peak memory, MiB | 648 | 720 | 797 |

**The goal for twenty machines is met in one run of two.** In the first, one client used 553 CPU seconds against the others' 120 to 205, sent up to 65 s late, and had all transport errors. The nodes then refused 2 submissions
a second, and answered 99% within 250 ms. Why that client fell behind is unknown; 6% of its time was withheld. The worst second of the second run had a p99 of 1.3 s.

**With a synchronous mirror, 100,000/s overloads them** from the end of the ramp on. At half a second per receipt, the clients need 50,000 connections, and every client fell behind. The run does not show whether
the clients or the sequencer, which then sends a fourth copy, were the first cause. [An earlier run](synchronous-mirror-on-machines.md#twenty-small-machines) served 90,000/s for 15 s.

## Five machines

These runs had 3b3d1ec, other hosts, four clients of 8 cores, and the same warm-up, duration and monitors. Every receipt was verified, 8.2 million in all.

| Offered per second | 30,000 | 36,000 | 45,000 |
|---|---|---|---|
| Served per second | **29,958** | 34,122 | **19,870** |
| Limit for 20 cores at 79 µs | 253,000 | 253,000 | 253,000 |
| Receipt p50, p90, p99, ms | 68, 108, **164** | 129, 616, 6,787 | 31,032, 57,687, 76,328 |
| Lost issuance seconds | 0 | 2.8 | 59.6 |
| Clients that fell behind | 0 | 0 | 4 |
| CPU µs per receipt | 281 | 291 | 512 |
| Computing, kernel, on disk, withheld, idle, % | 36, 31, 2, 6, 26 | 43, 34, 1, 6, 17 | 40, 38, 1, 8, 13 |
| Of the first two, outside the nodes' processes, % | 24 | 26 | 27 |
| Mean receipt on a node; on the median and the last machine, ms | 66; 64, 73 | 177; 149, 237 | 792; 759, 950 |
| – lookup; waits; the call to the sequencer | 5; 5; 52 | 12; 39; 122 | 30; 339; 415 |
| – – append, swap, publication | 16, 13, 4 | 42, 34, 10 | 152, 121, 47 |
| Why the last machine was last | No outlier | More receipts | More receipts |
| Peak memory, MiB | 593 | 792 | 793 |

**The goal for five machines is missed, for lack of CPU time.** At 30,000/s a receipt takes 281 µs in the nodes and 160 µs in the tunnel and the kernel. At 45,000/s that is 19.8 of 20 cores, of which the hosts withheld 1.2.
The run at 36,000/s began without a backlog, and ended overloaded. Admission by queue delay did not change that limit, nor the overload's goodput.

In two of five starts of this cluster, a standby took over within a second of the shard's creation, for "missing heartbeats". There was no load yet. The probable cause was [a stale failure of a poll](bug-takeover-after-creation.md).

## What stands in the way

1. **A member that falls behind at 100,000/s does not catch up while the load lasts.** In the second diagnostic run, it and its replacement wrote 50 and 36 MB/s, against 120 on a current member. A pull copies 12 MiB
   in one wave of reads, and its source decompresses and compresses every entry again. A sliding window and stored blocks would be the fix; neither was built, and [the window alone would not suffice](bug-catch-up-at-peak-rate.md). No member fell behind in the later runs.
2. **A member with 53% withheld was not found late** in the first diagnostic run. The probable cause is that the overload had raised its peers' delays, which are its reference.
3. **An overload still sustains itself.** The default client repeats a refused submission at once on the next endpoint, whatever its weight, so the nodes refused 2.5 to 8 submissions for each receipt.
4. **Sealing takes 0.37 cores of each member,** two thirds of it gzip. Building outside the write set would need the WAL's blocks and checksums on another node.
