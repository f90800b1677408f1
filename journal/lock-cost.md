# The lock's cost

All figures are from a machine with 32 shared cores at a load average of 10 to 70. The variants mostly ran at the same time, and each figure is one run. Counts are steadier than times.

## Messages

`BenchmarkFiveVoters` runs five members in one process, with one transaction of eight swaps every 10 ms.

| Variant | Idle: cores | Idle: writes/s | Transaction: CPU ms | Writes | Disk KB |
|---|---|---|---|---|---|
| Before | 0.135 | 470 | 8.3 | 39 | 94 |
| Heartbeats every 100 ms instead of 40, and followers poll no known member | 0.087 | 272 | 7.7 | 38 | 95 |
| **That, and commit notifications only to members that wait for one** | 0.086 | 275 | 6.7 | 31 | 94 |

Five whole idle nodes, alternately: 0.56, 0.81 and 0.64 cores before, and 0.59, 0.62 and 0.44 after; 8,950, 8,041 and 10,971 wakeups/s before, and 6,597, 6,796 and 7,485 after. The goal of 0.11 cores is far away.
In the profile, applying transactions takes 16%, the scheduler 15%, the streams 22% and the WAL 8%.

**Not built.** Sending each entry at once to only two followers would save two of five fsyncs, but the quorum would no longer hide a slow disk. etcd's database is never opened again, but its fsync cannot be disabled apart from the WAL's.

## The leader follows the swaps

With three sites 70 ms apart and the sequencer outside the leader's site, p50 was 447 ms. It is 261 ms once the leader has moved. The longest write gap, which includes the move, was 0.55 s against 0.38 s.

**Wrong guess.** The first rule compared a node's swaps with Raft's entries, and did not fire: at that distance each swap is hedged, which doubles the entries. It now counts revisions.

## The election

Write gaps in seconds, median and worst of four, from `failover --nodes 5 --rate 200`:

| Election | Crash | Freeze |
|---|---|---|
| Raft's own only, after 400 to 800 ms | 0.64 / 0.77 | 0.58 / 0.74 |
| Both, as before | 0.40 / 0.52 | 0.70 / 0.95 |
| **Probes, which count the leader's earlier silence; Raft's own after 1 to 2 s** | 0.46 / 0.51 | 0.67 / 0.76 |

The election that needs etcd's unexported field saves about 0.2 s after a crash, and permits the slower heartbeats, so it stays. Silence is counted in Raft's ticks, so a member does not blame the leader for its own pause.

When the site of the sequencer and the leader was cut off at 70 ms, the write gap was 1.29, 1.75 and 1.72 s before. With turns of 30 ms it was 1.40 to 1.89 s in five runs, two of them with a split vote. With turns longer by a round trip,
no vote split, and it was 1.77 and 1.83 s at a load average of 70. These runs predate the shared rounds. The leader is elected about 0.6 s after the cut, and the takeover's own round trips take the rest, so the election alone cannot reach 1 s.

## Cold start

After a kill of five nodes at 3,000/s, writes resumed 1.2 s after the launch, before this change: 0.2 s to start, 0.33 s to find each other and read the records, 0.16 s for the founder's election timeout, 0.15 s to join, and the rest for takeovers.
The founder now campaigns at once. The page cache was warm, and the load had run for 25 s. Between sites 70 ms apart a cold start took 3.2 to 4.6 s, of which the joins took 1.5 to 2 s.

## The election, measured again after the shared rounds

`failover --nodes 5` at 3,000/s, with three clusters at once on 10 cores each. Cells give the median and worst write gap in seconds. No run lost issuance.

| Faults of each kind | Variant | Crash | Freeze |
|---|---|---|---|
| 5 | The first release | 0.278 / 0.351 | 0.480 / 0.563 |
| | **Probes** | 0.327 / 0.342 | 0.525 / 0.544 |
| | Raft's own election only, after 400 to 800 ms | 0.546 / 0.669 | 0.527 / 0.561 |
| 15 | The first release | 0.285 / 0.471 | 0.481 / 0.608 |
| | **Probes** | 0.281 / 0.487 | 0.484 / 0.577 |
| | Probes, and a standby reads the lock at its first failed poll instead of the next tick | 0.300 / 0.966 | 0.498 / 0.528 |

The election still saves 0.2 s after a crash, so it stays. The first series suggested a regression of 45 ms, and the earlier read was built for that. The longer series shows neither the regression nor a gain.
