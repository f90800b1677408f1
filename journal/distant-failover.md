# Failover and latency between distant sites

**Problem.** With three sites 70 ms apart, writes stopped for 1.8 to 2.3 s when the node of the sequencer and the lock's leader went silent. The goal is 1 s, and P4 promises 1.5 s.

**Method.** Three 4-core virtual machines with BBR and an MTU of 60,000 bytes, 8 shards and 3,000 submissions/s. The node was paused with SIGSTOP. A temporary build logged each step.
Under load a round trip took 73 to 80 ms, and the hosts withheld up to 1.4 of a machine's cores, so differences under 0.15 s between single gaps are noise. These receipts were not verified.

## The round trips

| Step | Before | Now |
|---|---|---|
| The last message arrives, and 400 ms of silence follow | 435 ms | 435 ms |
| The other voter's probe answers | 0.5 | 0.5 |
| Pre-vote and vote | 2 | 2 |
| The new leader's first commit | 1 | 1 |
| Read the record | 1 or 2 | 0 |
| Claim the epoch | 1 or 2 | 1 |
| Connect to the members, and fence twice | 2 and 2 | During the election |
| Append | 1 | During the claim |
| TCP's windows open for the backlog | 4 or more | 0 to 2 |
| Swap | 1 or 2 | 1 |
| Publish and answer | 1 | 1 |
| **Gap at 70 ms,** which starts 35 ms after the fault | 1.5 to 1.7 s | 0.86 to 1.0 s |

A step takes two if another node leads the lock. The floor with this detection is 0.72 s: the probe, a vote, the first commit, one swap and the publication.

## Changes

Each row removes one change from the whole. Times within a takeover come from the traces, which are steadier than the gaps.

| Without | Effect | Verdict |
|---|---|---|
| The fence during the election, and the append during the claim | 300 to 390 ms from the read to the first swap, instead of 80 to 220 | Kept |
| Padding on each standby's write links | The first failover took 1.66, 1.56 and 1.62 s, instead of 0.91, 1.01 and 1.00. The surviving nodes lost 0.2 to 0.36 issuance seconds, instead of at most 0.03. | Kept |
| Any connection in advance | The first failover took 1.53 s | Kept |
| The successor as the lock's first candidate | Where another node won, 950 to 1,010 ms from the election's start to the first publication, instead of 500 to 670 | Kept |
| A local read once the new leader has committed | 390 to 400 ms from the election's start to the read, instead of 240 to 270 | Kept. It is linearizable, because a majority confirmed the leader after the read began. |
| Loading the keys during the election | No visible difference with 5,000 keys | Kept for full windows of 16,384 keys in each shard, which were not measured |
| The leader's exact silence, instead of whole ticks | The election started at 576 and 605 ms, instead of 432 to 558, by one node's clock | Kept |
| Issuers attached to the first submissions | 1.08, 0.96, 1.15 s | Removed |
| One event for all shards' reads of the lock | 1.00, 0.97, 1.29 s | Removed |

The last two are in the parent of commit 56ab401, where all changes together gave 1.31, 1.24 and 0.98 s. That series often skipped the early fence: it waited for a read to be one tick old, and ticks had just become as short as 90 ms.

**The early fence needed no change of the model,** whose lock already grants every swap and any epoch. The simulation now stalls the lock with each fault of the sequencer, in a third of its seeds.
50,000 seeds each of `TestRandomFaults` and `TestRandomOperations` passed. The lock no longer decides between two standbys before they fence, so only the first one fences early, and it skips a counter to outrank a concurrent claim.
The cost is that a successor which alone lacks the lock delays the next standby by about 0.7 s.

## Wrong guesses

- **The protocol's round trips were the whole gap.** After they were removed, repeated failovers took 1.0 s, but each cluster's first one still took 1.4 to 1.6 s.
  The new connection's receive window was 80 kB, and needed five round trips to reach 1 MB. Only the first failover is the realistic one.
- **Batches that grow from a small one would avoid that** (1.66 and 1.62 s, against 1.56). A retried request holds a hundred entries, and all shards share the link.
- **A read through Raft's log would share the new leader's first commit.** Raft sends a follower nothing further until it has answered that first append.

**Not measured:** with CUBIC and `tcp_slow_start_after_idle`, the padding should open only the receive window, and with an MTU of 1,500 bytes the windows start smaller.
If only a remote member has the latest tail, its read also waits for a new connection.

**Not built:** skipping the pre-vote saves a round trip, but [forced campaigns aborted each other](overlapping-failures.md#the-election). Appending before the record is read saves another,
but would overwrite tails before the lock's evidence of a rollback is checked.

## Latency

A receipt needs three round trips from any of three sites, 210 ms, and the goal is 245 ms. The rest was the tunnels' delay, two fsyncs, the client's 3 ms, and on average 18 ms until the next round,
because rounds were a sixth of the commit latency apart. One run each, on a busy host:

| Rounds | Calls in flight | p50, ms | Cores of the three machines |
|---|---|---|---|
| Every 38 ms | 3 | 282 | 3.8 |
| **Every 14 ms, as within one site** | 6 | 266 | 4.7 |
| Every 5 ms | 16 | 255 | 5.0 |

Rounds now slow down only for the latency that distance does not explain, and the pipeline grows with the distance, up to 8 calls. The last row was not kept, because each swap lists all earlier ones in flight.

## Result

Commit b650458 and the first release ran alternately at 70 ms, with 40 monitors, and every history passed. [Another entry](early-release-measurements.md#distant-sites) has the runs.

- The gap was 0.98, 1.06 and 1.06 s, so **the goal is missed by 0.06 s** in two runs, 0.34 s above the floor.
- Through HAProxy, which shared the client's 4 cores, three pauses cost 1.17, **1.53** and 1.15 s, and 0.52 issuance seconds in all. In the second, seven shards took at most 1.24 s, and
  all eight takeovers ended together. The busiest shard's further delay is unexplained, and exceeds P4's limit.
- The p50 was 250 ms, or 3.6 round trips. Among five nodes it was 4.5 to 4.8, because only the sequencer's own site avoids a fourth round trip.
- Within one site, five local processes at 1,500/s had median gaps of 0.33 and 0.32 s after a crash, against 0.30 and 0.32 s for f1036ee. After a pause they had 0.55 and 0.52 s, against 0.53 and 0.52 s.

Sites 30 ms apart were not measured again.
