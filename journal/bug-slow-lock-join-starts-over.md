# A slow join of the lock started over

**Found by** the end-to-end tests on [busy machines](intermittent-failures.md), where a rejoin took over 30 s.

**Cause.** One timeout of 10 s covered the admission, the start of etcd, the catch-up, the read of the old WAL and the rewrite of the records. After it, the node discarded even a member that already voted.
A test reproduces that with a slow read. That it caused the failures on busy machines is inferred, not shown.

**Fix.** Each wait has its own timeout, and local disk work has none. A learner that has a leader gets 30 s to catch up. Founding a cluster had the same mistake.

**Alternatives.** One longer timeout would keep a node from a cold start for that long, if the cluster lost its quorum during the join.

**Limits.** A founder still yields if no majority has joined within 15 s, and each change of the membership still has 1 s.

**Test.** `TestJoinThatExceedsStepTimeoutKeepsItsMember` saw a second member before.
