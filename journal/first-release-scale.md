# The first release at scale

The manual had these figures until [the run with two billion entries](large-shards-on-machines.md) and [the idle node's changes](idle-cost.md) outdated them.
For the current idle figures, 30 nodes ran on two cores; of 60, only 52 were ready within the harness's 30 s.
Those under Reads and Membership bursts use [the machines of the run with 3,000 nodes](early-release-measurements.md#from-3-to-1000-machines).

## Large trees

Latency, failover time and memory depend little on the size of the tree. Each case ran once, on AMD EPYC virtual machines.

The trees were imported from [a synthetic log](../docs/testing.md#measuring) whose entries have only **8 bytes**, with one real
certificate in 4,096. They were stored and indexed in three copies. The cluster then received 3,000 real-size submissions/s,
with a round trip of 2 to 3 ms between nodes.

![Latency, write gap, restart time and memory against tree size](tree-size.png)

| Cluster | Entries | Receipt p99 | Longest write gap of three planned moves | Peak memory of a node | Import |
|---|---|---|---|---|---|
| 3 nodes of 8 cores | 10^6 | 44 ms | 68 ms | 299 MiB | 2 s |
| 3 nodes of 8 cores | 10^8 | 38 ms | 66 ms | 326 MiB | 124 s |
| 60 nodes of 2 cores | 10^6 | 104 ms | 224 ms | not measured | not measured |
| 60 nodes of 2 cores | 10^9 | 115 ms | 237 ms | 725 MiB | 15 min |

At 10^9 entries and with empty page caches, resubmitting a random old entry took 49 ms at p99. The plot's restart time does
not include the verification of the disk.

The deduplication index stays on disk, so its memory is [bounded](../docs/formats.md#deduplication-index) too. In one partition of 10^9 entries with an empty page cache, a new key
took 1.02 disk reads and 0.1 ms at the median, and an old duplicate 2.0 reads and 0.2 ms. With the filters of 2 × 10^10 entries and a thousandth of their records, those were 1.01 and 2.0
reads (`BenchmarkColdLookups`). The plot is from the first release.

![Index memory, lookup latency and restart time against keys](index-size.png)

## Losing a node

Four 8-core nodes held 10 million real-size entries and received 3,000 submissions/s when one was destroyed. All data had
three copies again after about 55 s. Receipt p99 was 127 ms during that minute, and 55 ms before it.

## Reads

One-core machines hold all data, 400,000 entries per shard. Each also runs 8 unthrottled monitors against one of its own nodes, for three runs of 20 s.

| Machines | Shards | Entries/s, thousands | Median per machine |
|---|---|---|---|
| 3 | 1 | 87, 90, 122 | 30.1 |
| 12 | 1 | 233, 301, 290 | 24.2 |
| 25 | 2 | 485, 576, 583 | 23.0 |
| 100 | 8 | 1,601, 2,008, 2,052 | 20.1 |

The goal is 80% of linear. That holds from 12 machines (83%), but **not** from 3 (67%), where each machine has every segment.
No request failed; the tiles were not verified.

## Membership bursts

Three nodes and the client shared an 8-core machine, at 3,000/s on one shard. On another machine, 100 `read` nodes all started, were all
killed 20 s later, and stayed down for 40 s. Nothing was refused, and the longest write gap was 0.042 s. Each cell is the median of one period's seconds.

| Period of 20 s | p50 ms | p99 ms | p99 of the worst second |
|---|---|---|---|
| No burst | 15, 14, 18, 14, 14, 15 | 23, 22, 32, 23, 22, 22 | 53 |
| 100 nodes start | 16, 14, 15, 14, 14 | 26, 23, 24, 22, 21 | 77 |
| 100 nodes are killed | 15, 15, 15, 14, 14 | 23, 23, 23, 22, 22 | 44 |

## Idle cost

```sh
go run ./cmd/tilelog-harness idle --nodes 60 --base-port 3000 --warm-up 70s --duration 20s
```

This starts `tilelog dev` with 8 empty shards and reads each process's usage from `/proc`. Five nodes, or all three, have the
`lock` role, and every node has the other roles. Each size ran once, on a quiet virtual machine with 8 AMD EPYC cores and 32 GB.
CPU varies by about a fifth between runs. [Performance](../docs/performance.md#one-machine) has the current figure.

![CPU, memory, traffic and sockets of an idle node against the node count](idle-cost.png)

Each cell has the median of the lock nodes, then that of the others.

| Nodes | CPU, % of a core | Resident memory, MB | Received, kB/s | Sockets |
|---|---|---|---|---|
| 3 | 12.4 | 62 | 54 | 21 |
| 9 | 16.7, 10.1 | 70, 57 | 72, 57 | 45, 19 |
| 30 | 14.2, 6.6 | 77, 62 | 71, 32 | 68, 29 |
| 60 | 15.4, 5.5 | 79, 60 | 60, 18 | 75, 26 |
| 100 | 19.4, 2.0 | 91, 58 | 70, 4 | 88, 15 |

With separate roles, twice as many nodes fit. Here five nodes have only `lock`, ten have `submit` and `sequencer`, and the
others have `storage` and `read`, and run with `GOMAXPROCS=1`. Each cell has the median and the maximum.

| Roles | CPU at 100 nodes, % | at 200 | Memory at 100, MB | at 200 | Sockets at 100 | at 200 |
|---|---|---|---|---|---|---|
| `lock` | 9.7, 16.4 | 10.9, 17.7 | 70, 75 | 80, 85 | 74, 89 | 116, 126 |
| `submit`, `sequencer` | 7.1, 8.5 | 8.0, 9.0 | 65, 70 | 65, 69 | 34, 39 | 34, 39 |
| `storage`, `read` | 1.3, 3.4 | 1.1, 3.5 | 58, 68 | 58, 80 | 16, 30 | 13, 36 |

- No node reaches 100 MB at these sizes; the figures include 35 MB of executable. A log with entries adds [its caches and its index](../docs/capacity.md).
- Only a node outside the lock, the write sets and the standbys stays under 2% of a core. Those keep polling every 100 ms, and each shard commits
  every second. That work depends on the shard count, so a larger cluster only spreads it.
- Each node polls a lock node every 3.3 s, so lock nodes grow with the cluster: by about 40 sockets and 10 MB per 100 nodes.
