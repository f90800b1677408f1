# Intervals that grow with latency

**Problem.** In the soak of 804c862, five 4-core machines were 59 to 71% busy at 3,000/s over 8 shards, and a double failure on a host with
CPU steal lost 2.2 issuance seconds. More spare CPU should drain a backlog sooner.

A node used 1.3 to 1.7 cores. Signatures were 8% of its profile, the WAL 10%, and system calls 21% in all; the rest was spread thinly over gRPC, etcd and the runtime.
Each node made up to 500 fsyncs and 490 index calls a second, and sent 7,000 packets. A receipt took 55 to 90 ms, while shards cut a batch every 8 or 16 ms.
The guess was that most of the CPU time was the fixed cost of batches, and that longer intervals would cost no latency on such machines.

**Method.** The soak's machines and workload, without faults. All nodes changed settings together every 10 s of the wall clock, within one run.
Each figure is one such period: the median second's p50, and the mean busy share of the five machines. Commit `d8f5e0c` has the code.

| Change | p50 ms | Busy, % |
|---|---|---|
| None | 90, 71, 55 | 60, 63, 62 |
| A: batch interval of at least half the mean commit latency | 85, 78, 54 | 58, 63, 63 |
| B: of at least the whole latency, up to 50 ms | 55, 80, 64 | 59, 55, 61 |
| C: forwarding interval of a quarter of the call's latency | 67, 98, 96 | 61, 60, 65 |
| D: lookup interval of the call's latency | 85, 83, 70 | 62, 62, 63 |
| WAL zero-filled 512 KiB ahead, on ext4 | 66, 66, 56 | 62, 63, 61 |
| B, C and D | 66, 53, 57 | 57, 60, 59 |

| Later series, p50 ms | None | B, C and D |
|---|---|---|
| Five nodes | 127, 104, 72, 87 | 78, 68, 64, 67 |
| Two stopped | 124, 122, 90, 92, 106, 129 | 82, 68, 92, 98, 178 |
| Two stopped, and three busy loops on a survivor | 201, 240, 213, 149, 149, 152, 127 | 171, 266, 108, 117, 161, 119 |

**First decision.** None was kept. The guess was wrong: all three intervals together saved about 8% of one node's CPU time. They lowered the median period's latency by
about a quarter, but had the worst period in both degraded series, which are the ones that matter. No single change exceeded the noise. They would also add
an estimated 20 ms where the latency is distance and not queueing, as between zones.

**A failed method.** Steal was first imitated by two real-time busy loops, pinned to two cores. Commits fell to about one a second for as long as they ran,
probably because the kernel's per-core disk workers starved. With two nodes stopped, that is a third failure, and says nothing about steal.

## Second attempt: a much longer batch interval

That conclusion was too hasty. Half of each machine's busy time was outside the process, in the kernel and the network tunnel, and the intervals above may never have grown far.
So the same machines and method first tried fixed extremes, to see what the CPU use depends on.

| Change | p50 ms | p99 ms | Busy or stolen, % |
|---|---|---|---|
| None: about 480 batches a second | 47, 44, 48 | 116, 88, 106 | 66, 63, 62 |
| Batch interval of 64 ms | 62, 57, 58 | 109, 101, 100 | 55, 41, 47 |
| Forwarding interval of 20 ms, and lookup interval of 10 ms | 55, 62, 52 | 127, 152, 102 | 64, 67, 62 |
| All three | 67, 64, 68 | 119, 108, 115 | 49, 42, 50 |
| No fsync of the WAL, only as a bound | 38, 29 | 105, 56 | 65, 60 |

| p50 ms by batch interval | 8 or 16 ms | 32 ms | 64 ms |
|---|---|---|---|
| No other load | 62, 58, 65 | 50, 58, 57 | 62, 83, 74 |
| Three busy loops on each machine | 211, 211, 229 | 220, 195, 170 | 156, 189, 144 |

Only the number of batches matters. A long interval saves a quarter of the CPU time, and lowers latency only when CPU time is short.

**Decision.** The interval is six times the mean difference between the latencies of consecutive batches. Queueing raises that and distance does not, which answers the objection about zones.
It is at most 8 ms for each busy shard, so one shard behaves as before, and it does not apply to a queue of 256 KiB. A sample counts for at most three times the mean plus 1 ms, so one stall changes little.
No other factor than six was tried.

With one busy loop and two nodes paused every 20 s, the median p50 of the second before a pause was 84 ms in eight periods without the rule, and 67 ms in eight with it.

On one 32-core machine, `tilelog dev --nodes 5` served `tilelog load --rate 3000 --duration 22s` over 8 shards. The commits alternated; the other changes between them concern faults.

| Cores for all five nodes | | 1bcbb7e | 166f85c |
|---|---|---|---|
| 20 | p50 ms | 13.8, 14.6, 13.5 | 15.2, 14.0, 14.0 |
| | p99 ms | 26.6, 29.4, 26.6 | 28.3, 26.6, 27.2 |
| 4 | p50 ms | 92, 90, 62 | 50, 44, 42 |
| | p99 ms | 231, 261, 149 | 122, 110, 115 |
