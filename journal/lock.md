# The lock

## Problem

etcd is safe only while its disks are. A member that was restored votes with its old log, and one such member can make
the cluster forget an acknowledged compare-and-swap (CAS). The lock must also come back unaided after every node has
lost power.

## Which lock

| Option | Verdict |
|---|---|
| A cloud store with conditional writes | Another service to run, and tens of milliseconds per commit. |
| Our own Raft on etcd's library | More code to get wrong, and no watch or catalog. |
| External etcd | Supported. It is the operator's to restore, so storage must detect its rollbacks anyway. |
| **Embedded etcd** | The default: one binary, and a CAS from a member's own process is a function call. |

## Restart

A member never opens its old directory. The leader removes its old ID and adds an empty learner, which promotes itself.
Measured on three local processes: 62 and 67 ms from the request to voting.

## Cold start

The first design: all members report their last (term, index), the freshest restarts with `ForceNewCluster`, and attempt
IDs keep two cold starts apart. Reading etcd's `bootstrap.go` showed three problems, so it was never built:

- `ForceNewCluster` discards entries above the persisted commit index. Keeping them means editing etcd's WAL.
- It opens the bbolt file, which has no checksums. A flipped bit gives a wrong value or a panic on every start.
- "Freshest" compares terms across cluster generations and membership changes, so it needs more durable state, which can
  roll back too.

**Chosen: recover the records, not the cluster.** The founder collects every lock record that appears in any member's
etcd WAL, which is checksummed, and writes the latest of each into a new, empty cluster. It does not matter whether that
CAS succeeded: a head is proposed only once it is durable on a majority of the write set, and every later takeover adopts
such a head. The leader swaps each record for itself every 5 s, so that it is in the recent WAL of every member.

That removed the need for attempt IDs and stored member lists:

- A cluster serves only once a majority of the lock nodes votes in it, and of two clusters the older survives. At first the larger
  survived, and only leaders announced theirs. The clone test then hung: a cut-off node and a clone had founded a second
  cluster of equal size, and that node could not see the other leader, because it knew that name at the clone's address.
- A cold start waits 3 s for all lock nodes, and then proceeds with a majority. If one of those has a stale disk, the
  lock may have gone back. That is the case that storage has to handle for an external etcd anyway, and storage still waits for all of
  *its* members. So the lock needs no manual recovery.

The cost: every other key (membership, catalog, roots) is lost in a cold start and is published again by its writers.
They needed that for a wiped external etcd in any case.

Every node with the lock role votes; a "spare" is just a further voter. The leader removes a member that has been
unreachable for 10 s, as long as a majority of the lock nodes remains.

## Facts about etcd that the code relies on

- A proposal forwarded to a leader that has died is dropped, and its caller waits for 5 s or more. Transactions are
  therefore repeated on `LeaderChangedNotify`.
- A joining member asks every listed member for its version and member list, with timeouts of 5 to 10 s. The leader
  therefore removes unreachable members before it admits a learner. [A later change](lock-membership.md) avoids those requests.
- `clientv3` resumes a broken watch at its last revision. After a cold start that revision is in the future, and the
  watch would be silent. Stream errors are therefore made final.
- `embed.Etcd.Close` waits for a leadership transfer, also to a dead member, so `HardStop` comes first.

## Changed after review

- Every node deferred to the lowest name without a timeout, so one node with a hung disk blocked a cold start. Each node
  now has 5 s before the next one tries, and a `Collect` that times out counts as absence.
- A node that missed the cold start deleted its records unread, although past f they may be the only evidence of a
  rollback. A joining node now offers them first.
- A leader whose fsync hung went on announcing itself, and restarted nodes tried to join through it. Announcements now
  carry the Raft term.
  That was not enough: a starting learner asks the listed members for the member list, and the stalled one's is out of date. The
  leader now also removes a member whose applied index is stuck before it admits a learner.
- In the half second before a second cluster dissolves, a client can reach it. An original once read its clone's registration
  there and exited. A registered node now yields only to a conflict that lasts 5 s.
