# Idle cost

## Problem

The goal for an idle node is under 2% of a core and 100 MB, with nothing per node that grows with the cluster.
`tilelog-harness idle` measures it; [Scale](../docs/scale.md#idle-cost) has the method and the current figures.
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
