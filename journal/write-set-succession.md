# A former write set must never sign again

## Problem

Two schedules forked the log on real processes with one stale disk at a time (`e2e/former_write_set_test.go`).

- **A former pair.** The set shrinks to n1 and n2. n2 dies, and `recover` lets n1 alone choose a successor. After a power cut, n1 is
  restored, and n1 and n2 sign from n2's old tail.
- **A former set of three.** The set moves from n1, n2, n3 to n3, n4, n5. n1 and n2 are restored one at a time, and each is `ready`
  at once, because the lock says that it is no member. After a power cut, the lock and n3 are restored, and the first set signs.

The cause is the same. A set is obsolete only because a majority of its members hold a head that names the successor. `recover`
created a successor without that majority, and `ready` declared a disk current that had lost the head. A third fault is of the same kind:
an empty member was `ready` while the lock had no record, because readiness believed the lock, which nothing else in the protocol does.

## Options for the pair

Two features conflict: a pair resumes unaided when one member restarts (schedule 14), and `recover` continues with one member
of a pair. Suppose that n2 was only partitioned during `recover`, and n1 is later rolled back at block level to just before that. n2 then sees
exactly what it sees in schedule 14, so no marker or check can separate the cases. One feature had to go.

| Option | Verdict |
|---|---|
| A pair's cold start also waits for the third node | It passes the reproduction, and still forks in the schedule above. Not built. |
| A member's trust expires after a silence | Safety would depend on clocks and pauses. Not built. |
| Never shrink | Safe. While one of three hosts awaits repair, every restart of another stops the log until an operator acts. Not built. |
| Shrink, but `recover` needs a majority | Chosen. It deletes code. A lost member of a pair is started with an empty directory, which is an ordinary stale disk. |

A stored set of one member still opens, and grows by the usual joint commit.

## Options for former members

| Option | Verdict |
|---|---|
| A cold start asks all but f storage nodes | It cannot work with 1,000 nodes, and the list of nodes is restored with the lock. Not built. |
| A former member erases its tail before it is ready | Empty disks prove nothing: they would halt the old set at best, and lead nobody to the new one. Not built. |
| Heads list all former members, and the sequencer writes to them | The list grows without bound, and each of their restarts costs an epoch. Not built. |
| Every node outside the set stores the lock's head before it is ready | Chosen. It costs one checkpoint read and one fsync per shard and start. |

The checkpoint read proves that the lock is not rolled back. The stored head is the lock's and not the latest that a member reports, because
an uncommitted head may be lost, and would then block every takeover. A takeover treats the stored head like the lock's own, so the second schedule
now resumes without `recover`. The price is that a restarted node is not ready while any shard lacks a majority.

## Why the earlier checks missed them

- **They defined "stale" themselves.** In the model and the simulation, a disk stayed stale until it accepted a head. A former member
  never accepts one, so it used up the fault budget for good. The product said `ready` at once. Both checks proved a stricter
  rule than the one that operators follow, and the code that decides `ready` was in neither.
- **No random seed ran a command.** `recover` had only fixed schedules, which ended when writes resumed. One of them required the faulty behavior.
- **The seeds were too short.** They last 3 to 16 s, and a set shrinks after 10 s. The forks need two changes, and then a restore of the lock and a disk to one era.
- **The model had one change, which replaced one member.** The second fork needs two former members.

## What the new checks found

`model/succession.pml` gives a fork when any one of the three rules is removed, within 15,000 states. With the rules it has none in 18.9 million
states on five nodes. That takes 1,000 s, so the script uses four nodes.

`TestRandomOperations` takes readiness from the production predicates. Its first version found **neither** fork in 500 seeds with the rules removed.
It drew all operations equally often, and restored the lock without the membership table, so standbys still polled the successor. After
both changes, 3 of 500 seeds forked without the stored head, and 1 of 500 with the old `recover`. A seed costs about 0.1 s of CPU.

So few hits did not survive later changes to the protocol's timing, after which the default seeds missed the second fork. The seeds now draw
the cold start of a former write set as one operation, and consecutive outages as another. Of 500 seeds, 15 then forked without the stored head, and 14 with the old `recover`.

With the rules in place it found three further faults, all after an interrupted creation:

| Schedule | Result | Fix |
|---|---|---|
| A member fails before its first head, and another is restored. | The first counted as emptied, so the shard halted for good. | `Head.JoiningMembers` |
| The lock is wiped before the first head, and `recover` runs. | It wrote a record that no tail could extend, so the shard halted for good. | It restores the genesis head. |
| `recover` completes a creation without a member. Later the lock loses the record, and that member tells an empty one that no shard exists. | The empty member was ready, and the next restore lost the shard. | A creation needs every member, also for `recover`. |

Once `check-mutations.sh` required the named test, it showed that schedule 1 no longer detected receipts before publication. The random seeds do.

## What larger sweeps found

The default 500 seeds, and 2,500 more, passed. In a large sweep, about one seed in 7,000 ended without receipts. The first five had two causes, both inside the fault model.

| Schedule | Result | Fix |
|---|---|---|
| A node is restored, and becomes ready outside the write set. It joins, but has accepted no further head when another member is restored and the power fails (four seeds). | The checks for more than f stale disks still counted it as a file copy, as emptied or as rolled back. The shard halted for good. | Storing the lock's head clears the mark of a copy. A head lists the members that have acknowledged nothing since they joined, and their tails prove no loss. |
| A member promises a cutover's epoch, and misses its first head. The lock returns to the cutover's record, a second member is emptied, and the third is down (one seed). | The promise was no higher than the record, so the shard seemed not to exist. The empty member was ready, and the next restore lost the shard. | An import's first commit waits until every member has held its head at one time. |

After those fixes, two of the next 200,000 seeds failed.

| Schedule | Result | Fix |
|---|---|---|
| A pair grows to three. One of the pair fails after the first joint head is published, but before a later one is. | The new set committed further heads, but batches were released in order, so all waited for the pair's majority. Receipts stopped, also after that member had returned. | A published head releases the earlier batches. One published joint head already leads every reader to the new set. |
| All members of a first write set are file copies, in a cluster with spare nodes. | The refusal said to empty the directory of "one node", which helps only on a member. | It names a member. |

The import's rule took four attempts. The first passed that seed. Once the model knew the cutover's record, it refuted the first three within a second each.

| Attempt | Counterexample |
|---|---|
| With a cutover's record, only the answers of all members prove absence. | A member acknowledges the first head, is emptied, and is ready because no other has it yet. Its acknowledgement still counts. |
| The first head needs the acknowledgements of all members. | The same, for one member after another. |
| The first attempt, and a second fence shows that a majority held the head at one time. | By inspection, the third member is emptied during the cutover and is ready without a promise. Later it tells an empty member that no shard exists. |
| A second fence shows that all members held the head at one time. | None. Chosen; the rule for absence is unchanged. |

Exempting a joining member from the mark too would have needed no change to the members. But every member is joining in a shard's first head, so a file copy of a new shard would have gone unnoticed.

## Limits

- A former set tolerates as many stale disks as its own size allows. Raising `write_set_size` does not protect older snapshots.
- Above nine storage nodes, a sample decides that a shard is not created. Nodes learn of a creation within seconds, so a lock
  that is wiped in those seconds can still let an empty member be ready.
- The simulation repeats the order of `RecoveryWatcher`'s calls, since the watcher uses goroutines. Only the end-to-end tests run the watcher itself.

## A million seeds

With all of those fixes (dbfb4fa), seeds 1,000,000 to 1,999,999 of `TestRandomOperations` passed, in 500 runs of 2,000 seeds on 400 cores and about 12 minutes.
They include the two that had failed. Half of their submissions [complete the publication on the caller's member](delegated-publication.md).
