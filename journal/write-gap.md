# The write gap of a failover

## Problem

When the failed node also led the lock, the gap was 0.53 s after a crash, although a standby reacts in 250 ms, and up to 1.59 s after
a silent failure. Raft waits a random 400 to 800 ms before an election, and as long again if it fails. That is the likely
cause of the worst gaps; they did not recur in 36 silent failures here.

## Options

| Option | Verdict |
|---|---|
| A shorter election timeout | More heartbeats while idle, and a leader is lost to any slow fsync. Not built. |
| `MsgForgetLeader` | Removes only the voters' lease. etcd offers no way to start an ordinary campaign. |
| **`MsgTimeoutNow` through `EtcdServer.Process`** | Chosen. It starts an election at once, as a leadership transfer does. |

That message skips the pre-vote, so one broken link could depose a healthy leader again and again. A transaction that is 100 ms
old therefore first has every voter probe the leader, and needs a majority of failures. The voters then campaign one at a time, in
the order of their names, so that two callers cannot split the vote. Nothing is sent while the lock is healthy. A member of
the previous release answers no probe, which leaves Raft's timeout.

## Measurements

`tilelog-harness failover --partition` at 3,000/s on 8 cores; median and worst gap in seconds. The first two columns ran at the same
time, six runs of three faults; their medians are those of the runs' medians.

| | Raft's timeout | Probe timeout 250 ms | Probe timeout 400 ms (kept), 20 faults, another machine |
|---|---|---|---|
| Crash | 0.54 / 0.77 | 0.34 / 0.42 | 0.31 / 0.43 |
| Freeze | 0.71 / 0.82 | 0.72 / 0.85 | 0.71 / 0.80 |
| Silent partition | 0.70 / 0.93 | 0.72 / 0.83 | 0.73 / 0.83 |

A silent failure now costs the sequencer's heartbeat timeout of 700 ms. Lowering that to 500 ms was considered and dropped: with 4,000
connections on 4 saturated cores, heartbeats that were due every 100 ms arrived up to 274 ms apart within one minute. That figure also raised the
probe timeout. Ten minutes of `saturate` with 4,000 connections on 2 cores then had no takeover and no election.

## Planned moves

A takeover takes about 13 ms: read the lock 1.4, claim the epoch 2.1, two fences 2.1, commit the tail 4.0, load the keys 2.6.
The rest of the gap is the batch before and the batch after.

| Runs of 30 moves at 3,000/s | Median gap | Longest gap of each run, with any cause |
|---|---|---|
| Before | 20 to 24 ms | 121, 47, 30, 139, 56, 134 |
| Keys read from the local member only, with aligned batches (not kept) | 19 to 25 ms | 71, 58, 66, 111, 58, 93 |
| After [the stalls of the commit path](commit-latency.md) were removed | 18 to 22 ms | 72, 36, 41, 27, 27, 30, 30, 47, 32 |

The guess was that the transfer of 16,384 keys caused the long gaps, but loading took 2.6 ms either way. No step of a
takeover exceeded 26 ms. The remaining 72 and 47 ms both came 32 s into their runs, about when all members trim their WALs on the same disk. The last row also
includes changes to the HTTP server. The 24 moves of the failover run above took 20 ms at the median and 43 ms at worst.

## Through HAProxy

On a contended host, beside a fault run at 10,000/s on the same disk, the worst of 24 gaps each was 0.48 s (crash), 0.94 s (freeze)
and 0.85 s (silent partition), without lost issuance. Three of 18 planned moves exceeded 50 ms there, the worst with 64 ms.

[Later work](takeover-latency.md) lowered the timeout for a silent node to 400 ms, and changed the election.
