# A member does not catch up at 100,000 entries/s

**Open.** On [twenty machines](hundred-thousand.md#what-stands-in-the-way), a member that had fallen behind stayed behind while the load lasted.

## With `commitbench`

Three nodes on loopback were offered 100,000/s, and one member was paused for 3 s. Each row is one run without verification, on a machine with a load average of 55 to 92. The steal was not recorded.

| Cores for all nodes | Served per second | p99, ms | Until the member had caught up |
|---|---|---|---|
| 6 | 100,091 | 154 | 2.0 s |
| 4 | 99,944 | 374 | 5.1 s |
| 3 | 93,487 | 1,475 | 14.5 s |
| 3 | 93,327 | 1,247 | Not within 15 s |

On loopback, it takes saturated processors. These runs cannot separate the pull's limits from a lack of CPU time.

## In the simulation

The sizes have production's proportions: the log grows by about 24 chunks a second, and the sequencer retains 32. The member is down for 3 s, and the load continues for 10 s. Each read takes a constant time.
A cell has the time from the load's end until the member follows the log; "during" means that it did so under load.

| A read's duration, ms | 50 | 100 | 125 | 150 | 200 | 300 |
|---|---|---|---|---|---|---|
| A pull of 6 chunks, as in production | During | 0.6 s | 3.1 s | 5.7 s | 10.7 s | 21.2 s |
| 12 chunks | During | 0.3 s | 2.9 s | 5.4 s | 6.9 s | 8.2 s |
| Only the limit of 500 ms | During | During | 0.2 s | 0.4 s | 2.2 s | 8.2 s |

**Cause.** Six concurrent reads aim at 7/8 of a chunk each, so they leave a pull just below its 12 MiB. A seventh read then runs alone. A pull thus copies about 6 chunks in the time of two reads,
which is slower than the log once a read takes about 120 ms. On busy machines, a read [took 200 ms](pulled-catch-up.md#concurrent-reads).

## Why it is not fixed

With a constant duration, the last row approximates a sliding window of six reads. At 200 ms that copies about 27 chunks a second against the log's 24, so it would not suffice, and it needs a new bound on the
journal's queue. More concurrent reads would take more CPU time from the two members that every commit then needs. The reads must become cheaper: the source should send its stored blocks,
instead of decompressing and compressing the entries. That was not built.

`TestMemberCatchesUpAtPeakRateWithSlowReads` is the expected failure, at 200 ms. The same schedule passes at 50 ms. The simulation models no CPU time, so a fix that makes reads cheaper must lower that duration to a measured one.
