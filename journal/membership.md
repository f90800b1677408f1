# Membership

## Problem

Placement, repair and write set changes need a table of nodes with addresses and states. It affects liveness only, but:

- The lock's load per node must not grow with the cluster, up to 3,000 nodes, because commits use the same etcd.
- `down` starts repair. A lock outage or a cold start that marked every node down would start it everywhere.
- The lock is found through the table, so the table must work without the lock.
- The lock may be restored or wiped, and a cold start of the embedded lock keeps no membership keys.

## Options

Only the last was built. The figures for the others are arithmetic for 3,000 nodes, not measurements.

| Option | Steady cost | Why not |
|---|---|---|
| All-to-all heartbeats each second | 9 million calls/s | Quadratic. |
| A heartbeat key every 3 s | 1,000 Raft writes/s, 3 million watch events/s | It shares a log and a disk with commits. |
| One etcd lease per node | 1,000 renewals/s, all on the leader | A lock that keeps its quorum but loses its clients expires every lease. |
| Ring probes, with changes published through the lock | Per node, 3 probes/s and one one-key read per 3.3 s; no writes | Chosen. |

Each node probes its three successors on a hash ring. After five misses it sets `suspected` in the peer's record.
A peer that can reach the lock clears the flag. After four more misses with the record unchanged, the observer writes `down`.
Without the first step, one broken link would mark a healthy node down every 10 s. Suspected nodes do not count towards
the three, so a run of dead neighbors is found in overlapping rounds.

## A watch can go silent

A client that resumes a watch on a restored etcd asks for a future revision, and gets neither events nor an error.
Comparing revisions is unreliable, since commits soon carry the revision past its old value. So every change also writes
a random value to one extra key. Followers check that its version rises by one each time, and poll it. On a mismatch they
read the table again, and each node rewrites its own record.

## Clones and moved nodes

Both present a known name at a new address. The difference is whether the old address still answers with another boot ID.
The check runs before any component starts, because a clone's lock member would remove the original's from etcd.
Peers make the check, so it needs no lock, and the first verdict counts, so one frozen peer delays no restart.
A refused clone exits. If it waited, it would take the name during the original's next restart.

The probe's timeout was 2 s at first. On an overloaded machine a test clone was then admitted, most likely because its
original answered later than that. Now an original looks moved if it accepts no connection, or is silent for 10 s. When it resumes, it finds a live successor in its record and exits.

## Measurements

`go test ./internal/cluster -run - -bench Scale -benchtime 1x` runs all registries and one etcd in one process, with one
shared etcd client. Before the relay, single runs on 8 heavily shared cores:

| Nodes | Writes, from start to end | CPU to join | Idle CPU per node, etcd included |
|---|---|---|---|
| 10 | 10 | 0.26 s | 0.28% of a core |
| 100 | 100 | 4.4 s | 0.18% of a core |

Two runs were invalid. In the first, each test node's port was bound but not served, so each start waited 2 s for its own
clone probe; production probes before it binds. In the second, the probe service was not registered. That run was
an accidental test of refutation: with every probe failing, 100 nodes made 400 extra writes in 13 s.
With 400 nodes the same mistake overloaded the machine and live nodes were marked down, presumably for late refutations.
So suspicion amplifies load when probes fail everywhere while the lock is reachable.

The tests showed the same defect under the race detector on an overloaded machine: a live node was marked down.
A probe timed out after one interval, so a slow answer counted as none, and a slow lock still counted as reachable.
Now a probe may take two or three intervals, and a miss counts only if the observer can read the lock within half an interval.
Both changes were made together, after the measurements above. The cost is that nobody is marked down while lock reads take over 0.5 s.

## Relaying the table

At first every node watched etcd. Starting n nodes then delivers about 2n² events, 18 million at 3,000, from the processes
that commits wait for. An idle cluster of 3,000 also made 900 linearizable reads a second, and the clients of a failed member all
read the whole table from its successor.

| Option | Why not (none was built) |
|---|---|
| Gossip along the ring | A suspicion would need log n hops to reach its subject, which has 4 s to refute it. A second consistency model. |
| etcd's gRPC proxy | It merges watches, but still sends every event to every client, and is one more component. |
| A stream from each lock node | It needs a queue and a slow-reader policy per client. |
| Cursors that are valid on every relay | They need a history that survives a restored etcd. A whole table costs a relay a few milliseconds. |

Chosen: lock nodes watch etcd, and each other node long-polls one of them with a cursor. The relay keeps no state per client.
It delays each answer by a random part of the *spread*, 0.5 ms per node, so the cluster's rate of answers does not grow with it, and an answer
has only the latest value of each record. Answers are compressed, one at a time, which limits relaying to one core.
A node polls the member that its lock client uses, so it keeps one connection to the lock, and a refutation finds that
connection open. A relay that answers `Unimplemented` makes the node watch etcd, which covers a rolling upgrade.

Single runs on a quiet 8-core virtual machine. CPU is per node, and includes etcd and the relays.

| Nodes | Join, before | Join | Idle, before | Idle | All see a stopped lock node as down | Writes beyond one per node |
|---|---|---|---|---|---|---|
| 10 | | 38 ms | | 0.50% | 8.0 s | 2 |
| 100 | 33 ms | 36 ms | 0.37% | 0.26% | 7.9 s | 2 |
| 600 | 75 ms | 75 ms | 0.25% | 0.20% | 8.7 s | 2 |

The guess that the total would fall was wrong, at least up to 600 nodes: each node still decodes each record. The comparison favors the old code, which had three seeds instead of five,
and all watches on one connection. What changes is that etcd has 5 watchers and 1.5 reads a second, whatever the node count.

One process could not hold 3,000 registries, because of a limit of 20,000 file descriptors. `BenchmarkRelay` runs one relay and
its 599 followers, and writes the other 2,400 records at once, twice. Each burst reached all followers in 5.3 and 6.0 s on
saturated cores, for 65 and 62 ms of CPU per follower. The relay used 7.1 s of CPU in all, and nobody was suspected.

Other sources of bursts were found by reading, and have no measurement of their own:

- Each announcement sorted the table twice. Publication is now coalesced.
- Every client moved to the *next* lock member, so after a few failures all used the same one. Each now has its own order.
- Every node retried a lock without a quorum every 100 ms. Nodes that neither sign nor vote now back off to 2 s, with jitter.
- After a cold start, all nodes had 10 s to register before they counted as down. They get 10 ms more per node.
- A first answer from a new ring neighbor may take 5 ms longer per node, since all nodes open connections at once.

### 200 processes

Five lock nodes, ten signing nodes and 185 storage and read nodes (`GOMAXPROCS=1`, nice 10) on the same 8 cores, with the relay:

| | First run | With the survey fix |
|---|---|---|
| All ready, from empty disks | 74 s | 30 s, 28 s |
| CPU per storage node until then | 2.5 s | 1.0 s, 0.9 s |
| Live nodes marked down meanwhile | 58 | 6, 8 |
| All ready, after all were killed | 52 s | 29 s |
| Healthy after a cold start of the lock alone | 4 s | 4 s |

The storage survey had connected to every node without a catalog record, which at a start is every node. After the fix,
TLS handshakes are 40% of a starting node's CPU, and membership about 5%. The cores are saturated during a start, and a node that gets no
CPU cannot refute a suspicion. Outside the starts no live node was marked down, through a lock member's failure and an outage of the whole lock.

## Reusing a timed-out clone probe (tried and removed)

A node whose old address is silent probes it three times in series, and is ready after 30 s. Commit `fca731d` reused the
first timeout, which gave 10 s. The clone test then failed: the partition healed in between, and the clone replaced its live
original on the strength of the old verdict. Each registration probes afresh again.

What works is to use other evidence, which stays fresh: if the lock records the original as `down`, it has already been silent
towards a peer and the lock for about 10 s, and it would have cleared that. The probe then waits 2 s. A live original's record is not
`down`, so a healed clone still gets the full probe. The moved node is ready after 12.3 s (one run, shared machine).

## A removed node returned after a cold start

The first guess was that only the delay before the membership cache is written could restore a removed node, so commit
`52bde6c` caches a removal at once. That covers current disks only. In 2 of 2 cold starts with one disk from before the removal, the
restored node listed the removed one again; 8 of 18 `status` calls reported degraded, and `node remove` succeeded on the
third attempt. No receipt was affected.

Now the cache has the tombstones, and lock nodes write those that the lock lacks. Two simpler forms were rejected:

- Hiding a cached tombstone's node before the lock is read. A stale disk could then shrink the majority that a cold start needs.
- Writing tombstones at once. A disk from between a removal and a return under the same name would hide a member that is down.
  So the cache also lists the nodes that joined again. Their records are written after 2.5 s, tombstones after 5 s, and neither replaces a record.

### After a second removal

That order had a hole. A disk from the node's second membership restored its record, which then blocked the second tombstone, and
the other caches took the record for a third return. A flag cannot tell the two apart.

| Option | Verdict |
|---|---|
| A tombstone replaces any restored record | A stale tombstone hides a member that is down. Not built. |
| Compare the times of the removals | Clocks may be wrong. Not built. |
| Compare etcd revisions | A cold start resets them. Not built. |
| Count each name's removals, in the records and the caches | Chosen. |

A restored record with a lower count is ignored by the caches, and replaced within 5 s. A record that the node wrote itself always wins,
since its disk may be empty. So does one without a count, which an older release wrote. The counts are a separate field of the
cache, so older releases still read it. `TestSecondRemovalOutlastsColdStartWithStaleCache` failed before.

## Limits

- With an external etcd there is no relay, so every node watches it.
- A lock node has at least one connection for every five nodes, and one for each node for a minute after a start.
- Above 32 nodes `status.json` shows other nodes from the table, which describes a restarted node's previous boot until it registers.
- `tilelog status` connects to every node: 0.5 s for 200 on one machine.
