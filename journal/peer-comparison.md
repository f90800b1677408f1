# Sunlight and TesseraCT at 3,000/s

## Problem

The [earlier comparison](final-measurements.md) was of one saturated shard. The goals at 3,000/s, with one shard and RSA issuers, are 0.5 times the best peer's CPU time for three nodes, and 0.7 for five.

## Method

All processes of a log shared 6 cores of one virtual machine, and the client had 2. A run has 10 s of warm-up and 22 s of measurement, and the logs alternated. tilelog is commit `ed02f36`.
The peers are unreplicated. Sunlight is v0.12.0 with Skylight, and with the changes of the earlier comparison. TesseraCT is the unmodified v0.1.1, with a process for each log and a Go file server.
It has batches of 50 ms, checkpoints every 100 ms, and raised limits on duplicates and pending entries. Its later releases are probably faster.

Short trials with one shard chose the settings. Sunlight used 2.74 cores with a period of 14 ms, at a p99 of 66 ms, and 2.20 with 200 ms. TesseraCT used 3.02 cores with its default intervals, and 2.66 when tuned.

**Only the third run of each cell had a quiet host.** It took 0.1 to 1.9 cores from the machine in the first two, and under 0.1 in the third.

| Workload | Log | Cores | p99, ms |
|---|---|---|---|
| One shard, RSA-2048, no monitors | tilelog, three nodes | 2.28, 2.21, 1.60 | 51, 45, 25 |
| | tilelog, five nodes | 2.90, 2.76, 2.08 | 42, 38, 26 |
| | Sunlight, 200 ms | 2.59, 2.55, 2.15 | 345, 338, 282 |
| | TesseraCT | 3.21, 3.21, 2.84 | 3,370, 438, 381 |
| The reference workload | tilelog, five nodes | 3.70, 3.42, 2.94 | 209, 54, 32 |
| | Sunlight, 200 ms | 4.75, 4.76, 4.32 | 1,925, 708, 261 |
| | Sunlight, 1 s | 4.45, 4.12, 3.85 | 1,240, 1,191, 1,122 |
| | TesseraCT | 5.30, 5.31, 5.27 | 10,125, 1,370, 525 |

**Both goals are missed.** Three nodes use 0.88, 0.87 and 0.75 times Sunlight's CPU time, and five use 1.12, 1.08 and 0.97. On the reference workload, five use 0.83, 0.83 and 0.76.
tilelog commits 14 times as often as Sunlight at 200 ms. [The profile and the attempts](reference-cpu.md) are those of the reference workload.

Every receipt of every log was valid and in its tree, and tilelog broke no rule of `verify-history`. The peers were close to saturation on the reference workload, and TesseraCT
answered 10,778 valid submissions with a final error in its first run.

A series on a slower machine was stopped after less than two rounds, and was less favorable. With one shard, three nodes used 3.02 and 2.97 cores, five used 3.57 and 3.81, and Sunlight 3.01 and 3.20.
On the reference workload, five nodes used 4.45 and 4.19, and Sunlight 4.72.
