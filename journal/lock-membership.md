# The lock's membership changes stopped writes

Three outages came from the lock's own bookkeeping, not from the fault that started it. etcd's log was discarded, which is why
the soak's gap 11 s into a pause had stayed unexplained. The figures are from the tests in `e2e/schedules_lock_test.go`, on 32 shared cores at a
load average of 10 to 60.

## etcd's log

Warnings, and the messages of the Raft library, now go to the node's log with the prefix `etcd:`. Passing all of them on was too much: a healthy join logged
each past configuration, and warnings about a storage version that is not yet known. Seven such texts are dropped, and any
other appears at most once in 10 s, because etcd repeats some for each Raft message.

## Removing a silent member

`Transport.RemovePeer` holds the mutex of `Send` until the member's stream writers have stopped. A writer that is blocked on a full socket stops only at its
timeout of 5 s.

| Option | Verdict |
|---|---|
| Lower `rafthttp.ConnWriteTimeout` | One line, but it only shortens the outage, and breaks catch-up on a slow link. Not built. |
| The leader closes the connections before it proposes the removal | A former leader has blocked writers too, and with three nodes the quorum needs it. Not built. |
| Our own Raft transport | It needs a second unexported field of etcd, and snapshots. Not built. |
| **Serve the Raft port ourselves, and close a connection whose write is blocked once its recipient is removed** | Public API only: `etcdserver.NewServer` replaces `embed`. |

The longest submission around the removal took 2.7, 7.8, 8.2 and 7.8 s before, and 0.03 to 0.11 s in five runs after. Stopping a member also closes its connections first now,
where `embed` waited for them.

**Wrong guess.** The first test filled the socket 7.5 s into the pause, and saw only 0.5 and 0.9 s on the old code: the write had nearly timed out by the removal.
That narrow window is probably why only 2 of 8 real failures showed the outage.

## Joins that exclude each other

A starting etcd learner fetches the member list, fails if it differs from the list at its admission, and asks every listed member for its version. A learner that is
itself starting listens but does not answer. We admitted one learner a second, so after a stall two slow learners kept invalidating and delaying each other.

A longer exclusion would have let one faulty node block the others. Instead the learner writes an empty WAL with its member and cluster IDs before etcd starts. etcd
takes that for a restart, asks nobody, and learns the members from the leader's log. Joins are then independent, and the exclusion is gone. Promotions go through the
leader's membership mutex, because Raft silently drops a change that overlaps another.

A founder that gave up also kept its position in the order, so the others waited 5 s for it. The order now starts with the number of failed attempts.

After all Raft connections had stalled for 15 s, writes resumed in 10.0 to 11.5 s before (six runs), and in 0.22 to 0.97 s after (five runs). The two changes were not measured apart.

## The clone's second lock

**Wrong guess.** The second lock looked like the cause. But the isolated node and a clone cannot tell themselves from "one node is dead and another has moved", which must
get a lock, or `recover` could not run. And the true lock would have granted the same takeover.

The logs showed the clone taking over for missing heartbeats within milliseconds of the healing. The first answer from the other side gave it a quorum, while the
heartbeat ages and complaints of its own side still described the partition. Without a clone, one side never has a majority of those.

A standby now waits one heartbeat timeout after a member returns, if that member still receives heartbeats. A dead sequencer sends none, so no failover is slower.
The test is a race on the old code, which fenced the sequencer in 3 of 5 runs; the new code did in 0 of 3, and in 0 of 11 runs of two earlier forms of the test.

**Still open.** Until the second lock dissolves, about 100 ms after the healing, a sequencer's hedged swap can reach it and fail. That costs one takeover, and was not observed.
