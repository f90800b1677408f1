# Catalog, repair and recovery of segments

## Problem

122,000 segments with three copies each, on 3 to 3,000 nodes. A reader must find a copy while the lock is down. A
restarted node must learn what it lost within about a second. Somebody must notice missing copies. No node's memory or
lock traffic may grow with the cluster, and the catalog may be rolled back or wiped at any time.

## Options

Only the last was built; the figures for the others are calculated.

| Catalog | Keys | Why not |
|---|---|---|
| None: placement is a pure function of the node list | 0 | Cannot follow free space without moving data whenever a weight changes. A wiped node has no record of what it lost. |
| One key per copy | 366,000 | A node of three reads 122,000 keys at each start, and a rebuild is 2,900 transactions in the commit path's etcd. Every lock member that restarts copies that database. |
| A 64-bit mask per node and 64 segments, indexed by node and by group | 11,000 to 730,000 | Two views to keep consistent, and it degenerates to one key per copy in a large cluster. |
| **One Roaring bitmap per node and log** | 24 to 24,000 | Has no index by segment, so somebody has to read all of a log's records. |

That somebody is one coordinator per log, chosen by rendezvous hashing, without an election. The alternative, every
holder watching its own segments, makes each of 200 nodes read most of the catalog after each failure.

Measured at 122,072 segments (`BenchmarkCatalog`, `BenchmarkPlan`; in-process etcd client, shared machine):

| Nodes | Catalog size | A node checks its records | A coordinator reads one log | It plans one log |
|---|---|---|---|---|
| 3 | 2.5 kB | 2.3 ms (see below) | 0.06 ms | 52 ms |
| 9 | 0.6 MB | 0.36 ms | 0.26 ms | not measured |
| 3,000 | 3.4 MB | 0.17 ms | 17 ms | 112 ms |

Both polling intervals grow with the node count, so the lock's total load has a ceiling. The price is that a wiped
catalog takes over a minute to rebuild at 3,000 nodes, during which repair may create surplus copies.

Two surprises. The smallest catalog was the slowest to check, because `Bitmap.Equals` iterates value by value when one
side is run-length encoded; comparing by XOR took it to 0.5 ms. And planning took 110 and 192 ms until it skipped the
search for moves when no node is overloaded. A log whose catalog and nodes have not changed is planned once a minute.

## Holes found while reasoning about restores

1. **A copy that is confirmed but not yet cataloged can vanish unnoticed.** The WAL is trimmed, the node is restored,
   its record does not list the segment, and it reports ready. So only cataloged copies count towards trimming and
   removal. That makes trimming wait for the lock, which costs nothing: the WAL does not grow while the lock is down.
2. **Publishing the inventory at start erases the evidence.** A second restart would find record and disk in agreement.
   So the record has a second bitmap of lost segments, and is read before it is first written.
3. **The catalog can be restored together with the disk.** Both then agree on the old state. A starting node therefore takes
   responsibility for any segment that fewer than f+1 hosts account for (see "The survey"). The first idea, "not ready while
   any segment has fewer than f+1 live copies", was wrong: with f = 2 and one node down, no restarted node would become
   ready before terabytes were repaired.
4. **Two nodes can each delete a copy on the strength of the other's.** A node therefore stops confirming its copy
   before it asks the others to verify theirs. No lock or unique coordinator is needed.
5. **Bit flips on each node in turn outrun a slow scrubber.** A start verifies the newest segments for 300 ms, and a
   damaged file is kept and serves its intact tiles, so three copies damaged in different tiles still give the segment.
6. **A cold start of the lock empties the catalog, and nodes return at different times.** The check of hole 3 then took
   every segment of a late peer for lost, and would have verified them all before reporting ready. A node now waits up
   to 10 s for peers without a record. A dead node's record is gone too, so its removal looked harmless; it is now
   presumed to hold every copy that is missing.

## Repair speed

`BenchmarkRepair`: 24 copies of 4.8 MB, limited to 8 MiB/s per node, one run each on a busy shared machine, including
node start and two catalog polls.

| Surviving nodes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Time to full redundancy | 6.6 s | 3.7 s | 2.4 s | 2.0 s |

The first run never ended at 12 nodes. Placement used binary search on a table that it assumed sorted, and the test
listed n10 after n9. Placement now sorts its own table.

## The survey

The first version of the check in hole 3 had each starting node read every peer's inventory, and was skipped above 16
storage nodes because it is quadratic. A cold start empties the catalog, so a stale disk in a larger cluster reported
ready with a segment on one host. The count now runs on the coordinator, once for all nodes that are waiting for it.

- The embedded lock loses records but never returns old ones, so its records are trusted, and only nodes without one are
  called. An ordinary restart costs one catalog read per shard. An external etcd
  can be restored from a backup, so there the coordinator calls every live node.
- A segment whose holders were all stale or silent appeared in no inventory. The survey now takes the sealed size from
  a majority of the write set. Doing without it when no node is silent was wrong too: after a cold start a late node may
  be missing from the membership table. So a node that starts while a shard has no majority stays `recovering`.
- A node no longer skips a segment because another lists it as lost: that may be a presumption about this node's copy.

## Unverified copies

While the write set was unreachable, a copy used to pass if its entries matched its own header, so that a halted shard
would not decay. Two files of an abandoned import could then end a recovery, or be replicated. Requiring f+1 hosts to agree
on the root was rejected, since an abandoned import leaves three that agree. Verification now fails without the published
root, which any one member supplies. The header pass at start compares roots too; before, that took a full scrub.

## A halted shard

A halted shard whose members have restarted has no majority, so its survey never ends. Scrubbing, restoration and the catalog's
publisher all waited for the surveys of all shards. None of them needs a survey, which only adds losses. They now start once the
catalog has been read, and each shard has its own survey, header scrubber and restorer. The restorers share four slots.

Three processes on a shared machine had two shards of one segment each. One was halted by deleting its WAL on two nodes. One run each:

| Damage to the other shard's segment | Before | Now |
|---|---|---|
| A different tile in each copy | No intact copy after 30 s | Three after 3 s |
| One copy, after the 300 ms of scrubbing at start | Not found in 30 s | Replaced after 4 s |

The first attempt to reproduce it deleted one copy and damaged another. The coordinator repaired those, even before the change.

Two more couplings were found by reading. The header scrubber repeated its first pass until every shard had finished, so no shard
got a second. And a restorer that runs for a halted shard would have had the holders read each lost segment for ever, only to fail at
the root. It now reads the root first.

The halted shard's own copies are still not replaced, because restarted members serve no root until a checkpoint is published. They could serve
the roots below their WAL's base. That was rejected: after a fork, one member's roots would set the other tree's segments aside as foreign.

## Accepted limits

- Readiness after a restart does not cover damage inside older files; reading 12 TB first would take days.
