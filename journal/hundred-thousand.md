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
| The monitor counts the kernel's time as a node's own load, up to the process's CPU time. Linux charges interrupts and packet processing to no process. | The sequencer's process had 41% of its machine, below the threshold of a half, and its machine 34% of kernel time. No handover in three runs, against three of the four earlier steps that overloaded. Each reading of `/proc/stat` costs 0.3 ms on 32 cores, twice a second. |
| `block.Scan` and the index's merges allocate their buffers once. | `commitbench` at 100,000/s, two alternating pairs: a member allocates 1,530 to 1,860 bytes per entry instead of 2,060 to 2,320. The CPU time did not change beyond the noise. |
| A member reads a link's tile into a reused buffer. That was a third of its allocations. | `BenchmarkRemoteTile/uncompressed/link` on one core, three alternating pairs: 449, 410 and 470 µs instead of 514, 494 and 528. |
| A reader asks a second relay before the members, and skips a demoted relay for the next. | See the profile below. |
| The exponent of the commit path's weight is a fifth of the submit nodes, and at least 1.5. Twenty nodes can take the traffic of four; three cannot. | See the members' receipts below. |
