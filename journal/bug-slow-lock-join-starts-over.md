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

**It did not recur.** `tilelog-harness cold-starts` ran at 300/s, with the nodes, the client and 24 busy loops on two cores. The times count from the start of the first node, in whole seconds of the logs.

| Nodes | Cold starts | Until the lock had a majority | Until the last takeover | Withheld by the host |
|---|---|---|---|---|
| 3 | 14 | 2 to 7 s | 3 to 10 s | Under 0.1% |
| 5 | 8 | 5 to 9 s | 6 to 22 s | 1% of the whole machine |

The first run passed, with a longest write gap of 18.5 s, which includes the time without nodes. The second ended at the harness's limit of 30 s in its eighth round, although its logs show every node `ready` 31 s after the first had started,
so its record was not verified. The starts of over 60 s were seen with the change that was undone, and the known issues no longer list them. They had also listed outages of up to 85 s after a power cut, from before the third release, of which the journal has no record.
