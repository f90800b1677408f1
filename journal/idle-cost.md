# Idle cost

## Problem

The goal for an idle node is under 2% of a core and 100 MB, with nothing per node that grows with the cluster.
`tilelog-harness idle` measures it; [another entry](first-release-scale.md#idle-cost) has the method and the first release's figures.
These are the medians for `11bcfff`, of lock nodes and then the others, on a quiet 8-core virtual machine:

| Nodes | CPU, % | Resident MB | Highest MB | Received, kB/s | Sockets |
|---|---|---|---|---|---|
| 3 | 10.3 | 97 | 99 | 50 | 21 |
| 9 | 15.5, 8.5 | 107, 91 | 109 | 65, 50 | 45, 19 |
| 30 | 14.0, 6.3 | 118, 97 | 123 | 66, 29 | 70, 31 |
| 60 | 15.4, 5.2 | 130, 102 | 135 | 60, 17 | 74, 27 |

The first two ran at the same time. An earlier figure of 2.1% for three nodes was not reproduced on either of two machines.
Traffic does not grow with the cluster, but both goals were missed.

## Memory: met

The live heap is 8 MB, or 20 MB on a lock node. The rest was garbage: a 32 MiB ballast, which reduces collections under load,
lets 40 MB accumulate. Some processes also had about 30 MB more than their peers. The likely cause is that the runtime had zeroed their ballast,
which makes it resident; with one `madvise` call no such outlier remains.

| Option | Result |
|---|---|
| A smaller ballast | Not tried. It would trade CPU under load for memory when idle. |
| `debug.FreeOSMemory` when under 32 MiB was allocated in 10 s | Most nodes fell to 57 to 90 MB. The lock leader allocates more than that, and stayed at 109 to 131 MB. |
| The same under 48 MiB, without the 4 KB that each polled shard allocated | Chosen. The highest is 94 MB. |

That allocation was 24% of an idle node's 4 MB/s. The release by itself, in three pairs of simultaneous nine-node clusters:

| | Without | With |
|---|---|---|
| Lock nodes, MB | 107, 108, 108 | 71, 70, 70 |
| Others, MB | 90, 90, 90 | 56, 57, 57 |
| Lock nodes, CPU % | 14.9, 13.9, 14.4 | 14.8, 14.4, 14.1 |
| Others, CPU % | 8.7, 7.6, 8.4 | 8.4, 8.6, 7.5 |

Not measured: the cost of the forced collection, at most one per 10 s, on a nearly idle node with full caches.

## CPU: missed on nodes with a duty

The profile is flat: a quarter is the Go scheduler and a fifth system calls, and no function of this project reaches 10%. A lock
node's processors wake 800 to 1,400 times a second, and a thread's wake-up costs about 0.1 ms on these virtual machines. The runtime's
monitor thread appears to take over 2% by itself, with 690 wake-ups a second. The wake-ups come from Raft (heartbeats every 40 ms, nine empty commits a second) and from
polls every 100 ms, up to 70 calls a second each way.

Three nodes, all variants at once on a busy shared machine, two runs:

| Variant | CPU, % |
|---|---|
| Unchanged | 10.1, 10.8 |
| One shard instead of eight | 7.4, 7.6 |
| `GOMAXPROCS=1` | 8.0, 8.6 |
| Polls every 300 ms, and Raft heartbeats every 200 ms | 7.7, 8.1 |

The guess that the two timers dominate was wrong: slowing them, which would lengthen every failover, saves a quarter.
Nothing was changed. A node without such a duty wakes about 70 times a second and uses 1.1 to 1.3%.

## What grew with the cluster

A lock node's totals, though not per node served. From 100 to 200 nodes, one with no other role gained 42 sockets, 9 MB and 1.3% of a core.
Polling accounts for 20 of the sockets; the others were not traced. At that rate a lock node among 3,000 would use about 350 MB.

The start did too, until the [survey fix](membership.md#200-processes).

`tilelog dev` with 90 nodes did not start in 30 s, which looked like overload. The nodes were ready after 6 s. The supervisor
read their statuses in series, and each takes 0.3 s before the shards exist.

## A quarter of the first release's CPU time

The goal for the reference workload is a quarter of the first release's CPU time, while idle, at 46/s and at 3,000/s. After the
[shared rounds](rounds.md) it was about 0.65 and 0.7 at the two low loads. The profiles showed little of the cause, because most of
it is in the kernel and in threads that have no goroutine. Context switches, from `/proc/PID/task/*/schedstat`, showed it.

Each variant below is the build with all candidate changes, less one. Five nodes had 6 cores (7 at 3,000/s) of a quiet 32-core
machine, three or four variants ran at once, and each cell has two runs. Cores vary by a tenth between runs; switches by 3%.

| Variant | Idle: cores | Switches/s | 46/s: cores | Switches/s | 3,000/s: cores | Switches/s | Kept |
|---|---|---|---|---|---|---|---|
| The first release | 0.52, 0.60 | 11,700 | 1.38, 1.42 | 27,300 | | | |
| None of the changes | 0.35, 0.38 | 7,780 | 1.00, 1.01 | 20,100 | 3.70, 3.95 | 45,600 | |
| All | 0.16, 0.18 | 2,100 | 0.52, 0.58 | 6,100 | 2.57, 3.02 | 18,100 | |
| Without a timer slack of 1 ms | 0.24, 0.25 | 4,850 | 0.73, 0.75 | 12,700 | 3.37, 3.72 | 39,800 | **Yes** |
| Without a processor count that follows the load | 0.23, 0.24 | 3,710 | 0.72, 0.74 | 10,400 | 2.84, 2.90 | 27,300 | **Yes** |
| With the ballast and the idle release | 0.19, 0.19 | 2,050 | 0.60, 0.62 | 6,340 | 2.56, 2.62 | 17,400 | Deleted |
| Without fewer polls by standbys | 0.20, 0.20 | 2,340 | 0.57, 0.58 | 6,260 | | | No |
| Without checkpoint reads that first ask only the fastest majority | 0.17, 0.20 | 2,110 | 0.58, 0.63 | 6,460 | 2.69, 2.74 | 18,400 | No |
| Without slowness probes of only the nearest peer | 0.18, 0.19 | 2,100 | 0.58, 0.62 | 6,200 | | | No |
| Without omitting the rewrite of recent lock records | 0.16, 0.21 | 2,070 | 0.57, 0.62 | 6,240 | | | No |
| Without serializable reads in the polls of roots and repair | 0.19, 0.20 | 2,170 | 0.58, 0.61 | 6,190 | | | No |

The rejected variants are in the parent of the commit "node: let the processor count follow the load, and remove the changes that gained
nothing by themselves". An earlier attempt aligned the periodic tasks, so that they share a wakeup. It gained nothing, and its figures were lost.

**Timer slack.** Whenever the process wakes, the runtime's monitor thread restarts its polling at 20 µs, and backs off only after 50 idle
polls. The kernel's timer slack stretches those sleeps. The thread starts before `main`, so the node re-executes itself, which takes
about 20 ms. A goroutine that blocks in a system call now keeps its processor for 1 to 2 ms; no latency figure showed that.

**Processor count.** With an idle processor, the runtime wakes a thread for each goroutine that becomes runnable. The count is now the
busiest 100 ms of the last 2 s, divided by a target utilization. A backlog of runnable goroutines restores all processors, since a starved
process uses little CPU time. At 3,000/s, in two series on different machines:

| Target utilization | Cores | p99 of the median second, ms | p99 of checkpoint reads, ms |
|---|---|---|---|
| All processors | 2.84, 2.90 | 32, 32 | 8, 8 |
| One processor below a third of a core, otherwise all | 2.92, 2.93 | 34, 34 | 9, 21 |
| 60% | 2.57, 3.02 | 35, 44 | 12, 14 |
| 85% | 2.44, 2.47 | 41, 43 | 27, 36 |
| Second series: all processors | 2.63, 2.64 | 31, 31 | 5, 8 |
| **33%** | 2.45, 2.51 | 31, 31 | 7, 8 |
| 50% | 2.27, 2.58 | 31, 33 | 8, 12 |

A third is the highest target that cost no latency.

**Garbage collection.** The ballast saved no measurable CPU time, and the idle release existed only to undo the ballast. Without both, the
largest idle node has 72 MB instead of 94 MB, and 240 MB instead of 265 MB at 3,000/s. The soft memory limit remains.

### What remains

[Later measurements](reference-cpu.md) reversed several of these rejections.

The goal is missed: the ratios are about 0.3 while idle and 0.4 at 46/s. The profile of idle nodes is flat. Polls of the write set take about
40%, Raft 25%, and the scheduler 10%. At 46/s nearly every submission has a round of its own, with ten fsyncs and about 32 messages.
Four further attempts ran four times each on idle nodes, on another machine. None left the range of the unchanged build.

| Attempt | Cores | Switches/s |
|---|---|---|
| Unchanged | 0.187, 0.202, 0.214, 0.236 | 2,530 |
| A standby polls the other members every 700 ms while all follow the sequencer | 0.177, 0.190, 0.206, 0.208 | 2,280 |
| Raft heartbeats every 300 ms | 0.191, 0.195, 0.209, 0.232 | 2,310 |
| Serializable reads for roots and repair | 0.185, 0.194, 0.210, 0.215 | 2,410 |
| Fewer slowness probes and record rewrites | 0.187, 0.197, 0.209, 0.220 | 2,490 |

With fewer polls, `TestStandbyReadsLockBeforeDetection` also failed, probably because the samples of the queueing delay were older.

The rule on runnable goroutines has no measured gain yet. With 9,000/s offered to five nodes on 2 cores, they returned 1,528 and 1,588 receipts/s with it, and 1,704 and 1,759
without. It stays because a thread that gets under a third of a core could otherwise never earn a second processor. The one test beside busy loops slowed no variant, so it decided nothing.

## Thirty nodes after the redesign of the write path

`tilelog-harness idle --nodes 30 --warm-up 70s --duration 20s` ran once, with 8 empty shards and no mirror, on two cores with 1% of steal. Each cell has the median and the maximum.

| Nodes | CPU, % of a core | Resident memory, MB | Received, kB/s | Sockets |
|---|---|---|---|---|
| 5 with the `lock` role | 2.3, 6.6 | 85, 91 | 27, 135 | 57, 82 |
| 25 others | 1.0, 2.8 | 61, 68 | 13, 108 | 45, 79 |
