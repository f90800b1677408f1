# A member that accepted no connections stayed in the write set

**Found by** an independent tester of membership. After 70 s a spare was still unused, and the shard moved every 20 s.

**Cause.** A replacement needed the table to say `down`, but the member refuted each suspicion over its outbound connections. Each sequencer then blamed its own link.

**Fix.** Standbys list the members that they have not reached for 10 s. If all of them list one, it has failed, whatever the table says, and no handover goes to
a standby that lists it. Without any confirmation, a spare replaces it after 20 s. The set never shrinks on one node's failed polls, because a pair tolerates no failure.

The first version counted from the first failed poll to the last, and needed 14 s in the simulation. It now counts from the first unanswered one.

**Elsewhere.** [Sequencers](bug-unreachable-sequencer-not-replaced.md) had the same fault. Segment repair still waits for `down`.

**Test.** `TestMemberThatAcceptsNoConnectionsLeavesWriteSet` failed before, with a spare, without one, and with one sequencer.
