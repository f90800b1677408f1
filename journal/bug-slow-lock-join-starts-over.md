# A slow join of the lock started over

**Found by** the end-to-end tests on [busy machines](intermittent-failures.md), where a rejoin took over 30 s.

**Cause.** One timeout of 10 s covered the admission, the start of etcd, the catch-up, the read of the old WAL and the rewrite of the records. After it, the node discarded even a member that already voted.
A test reproduces that with a slow read. That it caused the failures on busy machines is inferred, not shown.

**Fix.** Each wait has its own timeout, and local disk work has none. A learner that has a leader gets 30 s to catch up. Founding a cluster had the same mistake.

**Wrong guess.** The first fix assumed that a learner notices the loss of its leader. It never campaigns, so it kept that leader for all 30 s, as the logs of a failed end-to-end test showed.
It now gives up after 4.5 s without a message from a leader (`TestLearnerStopsWaitingForAStoppedLeader`).

**Alternatives.** One longer timeout would keep a node from a cold start for that long, if the cluster lost its quorum during the join.

**Limits.** A founder still yields if no majority has joined within 15 s, and each change of the membership still has 1 s.
`TestSchedule13OverlappingColdStartsKeepFreshestState` reached the first limit at a load average of 107 on 8 cores, when polls between the nodes took over 1 s.

**Test.** `TestJoinThatExceedsStepTimeoutKeepsItsMember` saw a second member before.
