# Promise check, repeated on 56c4bc3

## Why

On 55ec18f, a write set member that returned more than 20 s after a power loss made every sequencer hand over every shard
("a member that is up is unreachable from this node"), with a write gap of 1.86 s. Commit 56c4bc3 is the fix.

## Method

Five 4-core virtual machines, one node each with all roles, `write_set_size: 5`, 8 shards. An 8-core client sent 3,000
submissions/s (5% duplicates, 1% invalid) for 26 minutes, beside 44 monitors and 20 pollers. The network is tunneled and
processor speeds vary, so latencies are not benchmarks.

Records 1 to 3 had at most two failed nodes at once, sequencers and the lock leader included:

- 10 power losses, which drop unsynced writes, with a return after 25 to 40 s. The last two nodes returned after the load had ended.
- 3 pauses of 26 to 28 s, and 5 overlapping pauses of 5 to 7 s to take snapshots.
- 3 restored snapshots (file copies) and 2 emptied disks, once one of each together.

In record 4 all five lost power under load and were started 2 s later.

## Figures

| Record | Seconds | Receipts | p50, p99 (ms) | Lost issuance seconds | Longest write gap (s) | `verify-history`, default limits |
|---|---|---|---|---|---|---|
| 1 | 514 | 1,528,571 | 72, 2,085 | 5.8 | 1.427 | pass |
| 2 | 514 | 1,528,450 | 68, 2,044 | 5.8 | 2.473 | **fail**: 2 write gaps |
| 3 | 514 | 1,525,679 | 68, 2,085 | 11.6 | 1.215 | pass |
| 4 | 40 | 118,919 | 85, 5,783 | 3.9 | 5.203 | **fail**: 8 write gaps |

Checked together against the final 4,464,441 entries, the records show the same ten violations of the 1.5 s limit and no other:

- **1.669 s on one shard.** Its sequencer, also the lock leader, lost power, and a second sequencer did about 1 s later.
  The takeover itself took 179 ms. The second failure probably delayed the first receipt; that is not proven.
- **2.473 s on one shard**, as one of two failed nodes returned and the new epoch took 0.82 s. Record 2 had stopped sending,
  so only pending submissions could end the gap. Record 3 was already sending, and has no gap above 1.04 s on that shard.
  The excess is an artifact of the record's end.
- **Up to 5.203 s on all 8 shards** in record 4, where more than f hosts had failed. All nodes were `ready` 11 s after their start, unaided.

## Verdict

| | Result |
|---|---|
| The fix | The handover message never appeared in 17 returns after 25 s or more, 15 of them under load. |
| P1, P2, P3 | Held: 4,701,619 receipts, 158,115 checkpoints and 416,829 tile reads. `tilelog fsck` found 0 problems on all 8 shards. |
| P4 | Every valid submission got a receipt. **The 1.5 s bound was missed once within the fault model**, at a double failure. It held at every single failure. |
| P5 | Held for 237,258 duplicates. After all faults, each node returned byte-identical responses for 80 certificates from the first minute. |

A return still costs a new epoch on every shard: two stale nodes returning together caused a gap of 1.215 s.
All 17 handovers had the reason "node is slow".

After power losses, nodes reported 9 damaged segment copies, which were repaired. Each was a file in the snapshot that this
check had restored on that node without fsync, the probable cause. The two nodes that were never restored reported none.

## Not checked

Partitions, silent power losses (peers got connection resets), clock skew, block-level rollbacks, clones, full disks, TLS,
a load balancer, outside evidence, upgrades, resource growth, and later commits. There was no control run of 55ec18f on these machines.
