# Holes in the first takeover and recovery design

The starting design: fence a majority of recovered members once, carry boot IDs in fences and replies, discard replies
from superseded boots, copy the adopted tail, and change a write set by a final record in the old one. These are the
counterexamples found since, and what replaced each part.

## 1. Random boot IDs have no order

"Discard replies from superseded boots" needs to know which of two IDs is newer. Schedule: S9 gets a promise from B.
B rolls back. S8, on a stale lock, fences A and C, recovers B and commits on A and B. S9's fence now reaches C, and S9
adopts C's short tail with the majority {old B, C}.

- Counters instead of random IDs roll back with the disk. Rejected.
- **Fence twice.** If the same boots answer a second round, all of them held the promise at one instant, and any later
  recovery meets one of them. It costs one round trip and no fsync.

The model finds the fork with `SINGLE_FENCE` in 5,420 states. Test: `TestPromiseLostDuringFenceDoesNotCount`.

## 2. A superseded original still believes that it has recovered

B is cut off, its clone B' recovers legitimately, and commits continue on {A, B'} while C lags. Then B and C meet. Both
are "recovered", and they form a majority without the latest entries. The second fence does not help, as B never restarted.

- Boot IDs in the head: not enough, because C may have promised the epoch without having accepted its head.
- A table of "current boot since epoch e" per member: a member that missed the epoch of a recovery records it too late,
  and then distrusts a healthy peer.
- **Bindings.** The second fence carries (member, boot, epoch) for every boot that the epoch will write to, merged with
  what the quorum knew. A report is distrusted if any member knows of another boot bound at or after the reporter's
  accepted epoch. Two boots per member are enough to answer that for any boot. Memory suffices: a member that
  restarts gets the bindings with the fence that precedes its recovery.

Test: `TestSupersededOriginalFormsNoQuorumWithLaggingMember`.

## 3. Truncating before the copy is complete loses a vote

A member acknowledged sizes 10 and 20 in one append, and 10 was committed. The adopted tail differs from 10 on. If the
member truncates to 10 and then crashes, it has no authenticated head at 10 and reports 0.

Keeping every head costs memory per batch, and appends would have to carry all of them. Instead a member **stages** the
copy beside the accepted tail and swaps both in the record that holds the new head. A normal append is the same
operation in one step.

## 4. A final record does not fit overlapping write sets

With {A,B,C} to {A,B,D}, A and B would hold a finished old log and a live new one at once. The change is now joint
consensus inside the commit path: D follows without counting, one head needs both majorities, and the next names only
the new set. Writes do not pause for the copy.

## 5. A restart launders a restored directory

Restore, start (the marker is rewritten), restart: the directory looks original. Withholding the new marker until the
node has recovered would let one halted shard taint the others. Each WAL now stores a `suspect` flag, which only
an accepted head clears.

## 6. A plan made before the members were known (found by the simulation)

Five of the first 2,800 seeds ended with no progress, one of them with lost entries. A node that had just started
planned a write set while it knew no current one. Two nodes were draining, so the plan had one member, and the node took
over and applied it before the next planning tick. A plan now applies only to the write set that it was derived from.
None of the reasoning above had looked at placement, which "affects liveness only".

## 7. A member that always trails publishes nothing

A member serves a prefix once it matches a signed checkpoint, and keeps only the newest checkpoint. Under load, a
member one round trip behind never holds the newest. It now also keeps the oldest checkpoint that it has not reached.

## 8. A hint that outlived its head (simulation, seed 124,703)

The head that ended a write set change reached only members that were then wiped. Every standby remembered it and
asked only the new set, while the latest surviving head was the joint one and needed an old member too. No takeover ever
completed. A failed fence now resets the hint to what the members reported.

That was half of it. A longer run found the same symptom three more times: the later head survived, but only on the member
that it removed, so every poll raised the hint again. The next attempt now also asks the members that the failed fence needed.

## 9. A resumed node said "ready" from before its pause (fault harness, seed 1, round 26)

A node was paused for 15 s, so the write set shrank to the other two. On resuming it still reported its old state. The
harness took that as permission to fail another node 0.5 s later, and a set of two cannot lose one. An operator's rolling
restart would do the same. The readiness check now expires after 3 s, and only the lock's record renews it.

## 10. Catch-up chased a moving target

On a busy machine a wiped member took 7 to 30 s to recover 30,000 to 90,000 entries. The first guess was that relaying one
chunk at a time is too slow. In fact the copy stopped at the oldest batch in the sequencer's memory, and under load that
batch was freed before the chunk arrived. The member finished only when a round trip happened to see no commit. The copy now
aims at the source's newest head. Test: `TestEmptyMemberCatchesUpUnderContinuousLoad`.

## 11. Found by an independent, model-made review of the code

None of these appeared in 130,000 seeds, because the simulation healed every fault before it checked progress, and its
disks never hung. Each now has a test in `internal/simulation/degradation_test.go`.

- **One broken link shrank the write set.** Sequencer A lost its link to C, shrank the set to {A, B}, and then died: an
  outage from one failed machine. A member now counts as failed only if the membership table agrees. If the table says that it
  is up, the sequencer hands over after 20 s.
- **A hung disk looked healthy**, because polls do not touch the disk. A member that accepts nothing for 10 s while
  batches commit is now replaced, and stops reporting `ready` after 3 s.
- **A batch corrupted in the sequencer's memory was retried for ever**, with heartbeats. Three refusals now end the term.
- **`shard create` could sign a second, empty tree** with a wiped lock, the whole write set down and three other storage nodes
  up. It now refuses while f+1 storage nodes are silent.

## 12. Heartbeats prove only that the sequencer can call out (fault harness)

A firewall rule refused connections *to* the sequencer. It kept committing empty batches and sending heartbeats, and no
submit node could reach it. Standbys now tell the members when they cannot reach the owner, and the complaints of a majority
of standbys count as missing heartbeats. One standby's complaint does not, or two nodes with a broken link would take turns.

## 13. Held requests amplified an outage (fault harness, seed 105, round 22)

Five nodes shared 8 cores with the load. After a cold start with two stale disks, calls between nodes took seconds, the
lock kept electing leaders, and the cluster was not ready in 30 s. The logs did not show where the CPU went, but the code had an
amplifier: each held request was forwarded again every 64 ms, which is up to 23 times the normal traffic, exactly while nodes
catch up. Requests now wait behind one shared empty probe per shard, and are sent when a sequencer that commits has answered it.
