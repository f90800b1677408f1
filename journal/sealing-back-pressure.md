# Slowing a shard whose sealing lags

**Problem.** A member keeps about 100 bytes of each unsealed entry in memory, and nothing slowed commits when sealing fell behind (I8, I11). At 24,000/s without sealing that is 9 GB an hour.
The manual promises that entries stay in the WAL while too few hosts can take a copy, and I10 forbids a rate of zero.

| Option | Verdict |
|---|---|
| Stop at a fixed backlog | Not built. Full disks on other hosts would stop the log. |
| Admit a share of the measured sealing rate, and all while nothing is sealed | Not built. Slow sealing would throttle harder than none, and the first segment after an outage would cut the rate to almost nothing. |
| Report a fictitious queue delay | Not built. Admission would shrink to its minimum, because the delay would not respond to it. |
| **Limit the rate to 100,000/s × (32 ÷ unsealed segments)²** | Chosen. It measures no rate, and settles where commits equal sealing. The excess waits in the sequencer's queue, which admission sees. |

The backlog is the largest that a majority of the members has, so one member that trims late sets no pace. A request that waits for 1.5 s gets `Overloaded`. These figures are computed:

| Rate | Reached at, segments | A member's memory | Time without any sealing until then |
|---|---|---|---|
| 100,000/s | 32 | 0.2 GB | 21 s |
| 24,000/s | 65 | 0.4 GB | 3 minutes |
| 3,000/s | 185 | 1.3 GB | 67 minutes |
| 190/s | 740 | 5 GB | A day, at any offered rate above 3,000/s |

The backlog is thus not strictly bounded: without sealing it grows with the cube root of the time. The rule was tested only in the simulation, with a limit scaled to its segments of 16 entries.
