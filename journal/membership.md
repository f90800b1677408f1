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
shared etcd client. Single runs on 8 heavily shared cores:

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

## Limits

- Nothing above 100 nodes has a valid measurement.
- Each change reaches every node, so starting n nodes at once delivers about 2n² events: 18 million at 3,000.
  Batched deltas, relayed by the lock nodes' registries, would remove that from etcd.
- Above 32 nodes `status.json` shows other nodes from the table, which describes a restarted node's previous boot until it registers.
- A lock that loses its keys loses the tombstones of removed nodes. One that `seeds` still lists reappears as `down` on nodes that restart.

## Reusing a timed-out clone probe (tried and removed)

A node whose old address is silent probes it three times in series, and is ready after 30 s. Commit `fca731d` reused the
first timeout, which gave 10 s. The clone test then failed: the partition healed in between, and the clone replaced its live
original on the strength of the old verdict. Each registration probes afresh again.

## A removed node returns after a cold start (open)

The first guess was that only the delay before the membership cache is written could restore a removed node, so commit
`52bde6c` caches a removal at once. That covers current disks only. In 2 of 2 cold starts with one disk from before the removal, the
restored node listed the removed one again; 8 of 18 `status` calls reported degraded, and `node remove` succeeded on the
third attempt. No receipt was affected. Untried: keeping tombstones in the cache, so that current disks override a stale one.
