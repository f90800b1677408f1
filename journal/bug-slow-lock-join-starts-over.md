# A slow join of the lock started over

**Found by** the end-to-end tests on [busy machines](intermittent-failures.md), where a rejoin took over 30 s.

**Cause.** One timeout of 10 s covered the admission, the start of etcd, the catch-up, the read of the old WAL and the rewrite of the records. After it, the node discarded even a member that already voted.
A test reproduces that with a slow read. That it caused the failures on busy machines is inferred, not shown.

**Fix.** Each wait has its own timeout, and local disk work has none. Founding a cluster had the same mistake.

**Tried and undone.** A learner with a leader got 30 s to catch up. It never campaigns, so it kept a failed leader for all that time, and a second change made it give up after 4.5 s without a message.
Two independent testers then saw cold starts under load of over 60 s, and write gaps of 7 to 30 s while lock nodes were added. The cause was not established, so a learner again has 10 s.

**Alternatives.** One longer timeout would keep a node from a cold start for that long, if the cluster lost its quorum during the join.

**Limits.** A founder still yields if no majority has joined within 15 s, and each change of the membership still has 1 s.
`TestSchedule13OverlappingColdStartsKeepFreshestState` reached the first limit at a load average of 107 on 8 cores, when polls between the nodes took over 1 s.

**Test.** `TestJoinThatExceedsStepTimeoutKeepsItsMember` saw a second member before.
The slow cold start has no expected failure: its cause is not established, and a test that delays a join beyond these limits would only restate them.
