# A takeover ignored commits that a running standby had seen

**Found by** a developer's review of the [open forks](bug-indistinguishable-histories.md).

**How it showed.** In the simulation, one member was absent, one lagged, and the third and the lock were rolled back. `recover` forked the shard even on a sequencer node that had
kept running and had seen the lost commits. A cold start after a rollback of all three members and the lock did the same.

**Cause.** The node used its latest head only to choose whom to ask, and to log a rollback of the lock.

**Fix.** Each sequencer node keeps the greatest committed size of any authentic head. No takeover adopts a smaller tree than its node had seen before the fences. A cold start also
compares the sizes of the standbys that answer its survey of the outside evidence, and waits up to 1 s for all of them.

**Wrong guess.** At first only `recover` waited for all. An independent tester of the fix forked the log, because the three restored members were a majority of the standbys and answered first
(`TestColdStartWaitsForTheAnswerOfARunningStandby`).

An independent tester of the core then forked it beside a drained standby: the survey omitted drained nodes, which was meant only for the vote on the outside evidence.
They are now asked for their sizes (`TestColdStartAsksADrainedStandby`, which forked before). The other callers of `ListStandbys` pass the whole table.

**Limits.** The same tester forked it with a standby that had joined after the snapshot, so that the restored table lacked it (`TestColdStartAsksAStandbyThatTheRestoredTableLacks`, an expected failure).
A fix needs every cold start to wait for registrations, which only moves the timeout. A standby that does not answer within 1 s counts as absent, because a cold start must not depend on every standby. The tester's script, which delays each write of that standby, still forked in one
of five runs on a busy machine. That takeover took 1.2 s, which suggests this timeout. The size is only in memory, and trails the last commit by up to 2 s. It is not stored as a restriction, because it has no root and no signature. A pinned shard is exempt,
because a rebuilt one may be smaller. Submit and read nodes are not asked; `recover --checkpoint` covers what they have served.

**Cost.** A standby that neither answers nor refuses delays a cold start by 1 s, and a creation by 2 s. A takeover that another one overtakes between its fence and its survey can report this refusal once, although nothing was lost.

**Tests.** `TestRecoverRefusesATailBehindAnObservedCommit` and `TestColdStartRefusesATailBehindAnObservedCommit` forked before. `TestColdStartWaitsForAStandbyThatAnswersAfterTheTimeout` is an expected failure.
