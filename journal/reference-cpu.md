# CPU time of the reference workload

## Problem

The goal is a quarter of the first release's CPU time while idle, at 46/s and at 3,000/s, with no higher p99. After the
[shared rounds](rounds.md) and the [runtime's settings](idle-cost.md#a-quarter-of-the-first-releases-cpu-time), the ratios were 0.37, 0.39 and 0.29.

## Method

CPU time on these virtual machines varies by a tenth between consecutive runs, and by up to two times with the host's load. Three or four five-node clusters therefore ran
at once, each with one change switched by an environment variable, for 6 to 10 s per phase after a warm-up. Machine A has 8 cores, which all clusters shared, and a contended host.
Machine B has 32 on a quiet host, and each cluster had 6 of them. CPU time is from the processes' CPU clocks, and switches are from `schedstat`.
Compare figures only within one cell or row. The receipts of these runs were not verified.

## Profile

These are the shares in `perf record -g` of all five nodes on machine A, kernel included, with the first four kept changes and with raw system calls.

| Percent | Idle | 46/s | 3,000/s |
|---|---|---|---|
| Go's scheduler, its monitor thread, and stack growth | 22 | 21 | 18 |
| etcd | 18 | 21 | 10 |
| Members: polls, appends and publications | 13 | 10 | 9 |
| The WAL's writes and fsyncs | 1 | 9 | 5 |
| Sequencer and standbys | 15 | 9 | 7 |
| Other periodic calls over gRPC, and periodic tasks | 19 | 3 | 1 |
| HTTP, parsing and lookups | | 6 | 18 |
| Verifying chains and signing receipts | | 1 | 11 |
| Forwarding submissions | | 2 | 7 |
| Reading and compressing tiles, and checkpoint queries | | 9 | 7 |

The kernel has 31 to 43%. Its largest items are the switch to a woken thread and the wakeup itself, with 14 to 22% together in the profiles before the changes. No function in user space exceeds 4%.
The first profile at 3,000/s was taken 3 s into the load, and was misleading: 15% of it was the first use of memory and the building of signature tables.

## Kept

Each row compares the build with all candidate changes against the same build without that one.

| Change | Idle cores, without and with | At 46/s | Machine |
|---|---|---|---|
| Periodic tasks wake together | 0.256, 0.215 | 0.773, 0.706, with 9% fewer arrivals | A, one run |
| Standbys poll the other members every 700 ms | 0.258, 0.215 | 0.800, 0.706, with 7% fewer arrivals | A, one run |
| etcd does not probe its peers | 0.240, 0.237; 0.289, 0.273 | 0.800, 0.754; 0.897, 0.856 | A, two runs |
| A checkpoint query first asks only a majority | No queries | 0.762, 0.754; 0.882, 0.856 | A, two runs |
| These four and raw system calls, against none | 0.267, 0.175; 0.259, 0.162; 0.224, 0.162 | 0.755, 0.617; 0.661, 0.570; 0.629, 0.517 | B |
| Serializable reads detect changes of the roots and the catalog | 0.143, 0.132; 0.143, 0.131; 0.164, 0.158 | No difference | B |

**Four of these five had been rejected before,** because their gains were within the noise of the earlier method.

**Periodic tasks.** A node has four timers of 100 ms and a dozen slower ones, and each expiry woke two threads. Each period now changes by up to a tenth, toward one grid per process.
The limit keeps a late tick from shortening the next period, since the failure detector counts ticks. The grid's phase is random, so nodes on one machine gain nothing that separate machines would not.

**Polls.** A standby still polls the sequencer's node and its own member at each tick, and polls all members from the first tick that finds anything unusual. In 40 simulated failovers of each kind,
the mean and the longest time until a successor served were:

| ms | Pause | Crash | The sequencer only sends | Two nodes pause |
|---|---|---|---|---|
| Before | 466, 506 | 258, 343 | 467, 511 | 452, 506 |
| After | 464, 505 | 258, 338 | 468, 506 | 452, 508 |

The change failed `TestSuccessorWithoutLockIsReplacedAfterItsEarlyFence`, but only by changing the order of messages: without it, 10 of 30 seeds failed too. The second standby acted on
a report from just before the first one's fence, was superseded, and backed off. It now waits for a later report, and all 30 seeds pass.

**etcd's probes** only feed its logs and metrics, and one of its two probers keeps no connection open. Five idle nodes made five TLS handshakes a second. Disabling them needs two more unexported fields.

**Rounds are paced by a token bucket.** At 46/s, half of the submissions arrived within 14 ms of the previous round and waited. Up to two unused intervals now carry over. On machine B, the p50 fell
from 8.5 to 9.0 ms to 6.2 to 6.4 ms, and the median second's p99 from 20.1 to 21.0 ms to 11.1 to 13.0 ms. It costs 0.553, 0.580 and 0.562 cores against 0.539, 0.543 and 0.551, and changes nothing at 3,000/s.

## Rejected

| Attempt | Cores without | With | Remark |
|---|---|---|---|
| Idle: standbys query each other's status every 5 s | 0.152, 0.155, 0.155 | 0.154, 0.156, 0.146 | Alternating runs |
| Idle: raw system calls on links, which do not wake the monitor thread | 0.132, 0.136, 0.163 | 0.132, 0.131, 0.158 | 9% fewer switches do not justify `unsafe` |
| 46/s: rounds every 50 ms | 0.877, 0.939 | 0.663, 0.691 | p99 from 24 to 60 ms |
| 46/s: rounds every 100 ms | 0.877, 0.939 | 0.558, 0.589 | p99 108 ms |
| 46/s: profile-guided optimization | 0.551, 0.502, 0.514 | 0.533, 0.506, 0.522 | |
| 3,000/s: the same | 3.04, 2.62, 2.73 | 3.14, 2.63, 2.85 | The profile was of saturated nodes |
| 3,000/s: one timer releases all shards' submissions, and the link does not wait again | 3.27, 2.96, 2.69 | 3.31, 2.97, 2.64 | p99 equal; 4% more writes |
| 3,000/s: that timer at 7 ms instead of 4 | 2.70, 2.92, 2.72 | 2.66, 2.88, 2.69 | p99 3 ms higher |
| 3,000/s: raw system calls on links and the public port | 2.76, 2.97, 2.74 | 2.70, 2.92, 2.72 | |
| 3,000/s: rounds every 28 ms | 4.00, 3.78, 3.00 | 3.40, 3.29, 2.76 | p50 9 ms higher; alternating runs on A |
| 3,000/s: one processor per node | 4.00, 3.78, 3.00 | 3.14, 2.87, 2.82 | p99 nearly doubles, with refusals; the same runs |

Not built: sending submissions just before each round. It would save about 700 messages a second, but its margin for timers would be as long as the present wait, and a miss would cost a whole round.
Replicating at once only to a majority would save two fifths of the fsyncs, but a quorum would no longer hide a slow disk.

## Result

`tilelog-harness benchmark --server-cpus 0-19 --client-cpus 20-31 --duration 15s --failovers 0` ran alternately for the first release and commit `c6d55b6`. No segment was sealed, and every run was verified.
The virtual cores waited for the host for 19.1, 7.6 and 1.4 s in the first release's runs, and for 0.6, 0.4 and 0.2 s in the others, of about 3,000 core-seconds each.

| Figure | First release | Now | Goal |
|---|---|---|---|
| Idle cores | 0.610, 0.612, 0.589 | 0.152, 0.148, 0.137 | Met, at 0.24 |
| Cores at 46/s | 1.63, 1.54, 1.56 | 0.56, 0.53, 0.56 | **Missed**, at 0.36 |
| p50, ms | 7.3, 6.6, 6.4 | 5.6, 5.4, 5.6 | |
| p99, ms | 14.9, 14.0, 14.3 | 18.6, 16.8, 17.5 | **Missed** |
| Cores at 3,000/s | 9.56, 9.41, 9.20 | 2.66, 2.66, 2.61 | **Missed**, at 0.28 |
| p50, ms | 14.9, 13.8, 13.2 | 17.9, 17.9, 17.5 | |
| p99, ms | 30.6, 27.2, 25.1 | 28.9, 28.9, 28.9 | **Missed** |
| Cores without monitors, 8 shards | 8.78, 8.73, 8.93 | 2.24, 2.20, 2.26 | 1.15 times the next row: **missed**, at 1.17 |
| The same, one shard | 5.06, 4.58, 4.54 | 1.85, 1.92, 1.93 | |

The last two rows are 10 s of `tilelog load` on a new cluster in the same runs. The one shard's p99 was 27.7 to 28.9 ms, against the first release's 25.1 to 30.6.

A second series compared commit `ed02f36` with the [baseline](baseline.md), and was also verified. Only its first pair had a quiet host.

| Figure | Baseline | Now |
|---|---|---|
| Wait for the host, s | 4, 213, 305 | 0.1, 128, 57 |
| Idle cores | 0.607, 0.604, 0.717 | 0.143, 0.183, 0.161 |
| Cores at 46/s | 1.47, 1.75, 1.75 | 0.49, 0.74, 1.15 |
| p99, ms | 10.6, 28.9, 18.6 | 15.8, 26.6, 48.5 |
| Cores at 3,000/s | 12.49, 11.04, 10.04 | 2.36, 3.24, 2.74 |
| p50, ms | 12.7, 99.7, 64.2 | 17.2, 23.6, 18.2 |
| p99, ms | 25.6, 591.5, 240.5 | 28.3, 40.6, 30.0 |

## Distance to the roofline

The [estimate](rounds.md#roofline-estimated) is 250 µs per receipt, and 32 messages and 10 fsyncs per round at 50 to 100 µs each. It leaves out the monitors and the idle cost.

| Per receipt | 3,000/s: first release | Now | Roofline | 46/s: first release | Now | Roofline |
|---|---|---|---|---|---|---|
| CPU µs | 3,120 | 885 | 300 to 350 | 33,500 | 11,900 | 2,300 to 4,300 |
| Wakeups | 28.3 | 6.6 | 2 | 536 | 123 | 41 |
| Writes | 12.9 | 3.2 | 2 | 97 | 58 | 41 |
| KiB to the disks | 19.6 | 12.3 | 10 | 66 | 65 | 10 |
| WAL fsyncs | 1.12 | 0.125 | 0.12 | 4.9 | 4.7 | 4.7 |
| Lock commits | 0.223 | 0.024 | 0.024 | 0.99 | 0.95 | 0.95 |

The messages and fsyncs are near the roofline, and the wakeups and the CPU time about three times above it. At 46/s both releases commit nearly every submission by itself.
Only longer rounds would reach a quarter there, and they would multiply the p99.
