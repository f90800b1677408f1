# A cold start signed although the mirror had stopped following the shard

**Found by.** A review of the documented limits, which listed it as [unfixable](bug-indistinguishable-histories.md).

**Symptom.** All disks were rolled back into an outage of the mirror, or copied during one. The cold start waited 4 s and signed a fork.

**Cause.** "The mirror is not ahead" counted as proof that the disks are the latest. A mirror that was not following proves nothing. The review had
argued that the history equals a power cut during that outage, which must resume. But the disks can see that the mirror is behind, and one fork costs more than a wait.

**Fix.** Each head has a `MirrorRequirement`: a timestamp that a healthy mirror has reached. If the mirror is behind it, a cold start waits for `tilelog recover`,
and claims no generation, so a waiting copy does not halt its original. `status` and the alert `TilelogHistoryUnverified` name the command.
A member that has kept running and belongs to every majority replaces the mirror, as in a write set of two.

| Option | Verdict |
|---|---|
| Compare the record with the head's timestamp | With a healthy mirror, it would wait after a failed claim, after an outage of the lock, and after a second power cut before the first record. All three write heads with new timestamps. |
| Compare it with the last signed checkpoint | Members do not store checkpoints, and the second power cut remains. |
| Exempt the 10 s after each gap | A stall of the lock would hide an earlier outage of the mirror. |
| Advance the requirement only after 10 s of commits without a gap | Chosen, and the only one that was built. It is zero for a new shard, an import, a first mirror, and heads of earlier releases. |

A current witness does not replace the mirror, because it cosigns an unchanged tree for a copy too.

At first the requirement advanced only while the sequencer's file had the mirror. An independent tester of outside evidence forked the log through one file without it.
It now advances from the first sequencer with a mirror on.

**The same mistake elsewhere.** The check after a [suspension](bug-restore-with-memory-signs.md) also accepted a mirror that was behind. It now has the same rule.

**Remaining cases.** A snapshot from the first 10 s of the mirror's outage equals a power cut with a healthy, slow mirror. Those 10 s begin again after a gap of 4 s,
so a shard that never commits for 10 s is unprotected. A sequencer of an earlier release drops the requirement from its heads.
A `recover` for an absent member also overrides a lagging mirror, while `status` names only that member. That is the [known fork](bug-indistinguishable-histories.md) of
`recover` beside a rolled-back member, and the runbook says so.

**Cost.** A power cut needs an operator if the mirror had failed over 10 s earlier, or if its bucket was restored, emptied or replaced meanwhile. The manual had
promised that such a cluster resumes when the mirror returns. Each head grows by 16 bytes.

**Tests.** `TestRollbackOfAllDisksIntoMirrorOutageSignsNothing`, `TestCopyFromMirrorOutageSignsNothingBesideItsOriginal` and `TestColdStartAheadOfTheMirrorWaitsForRecover` failed before.
`TestColdStartWithHealthyMirrorNeedsNoOperator` has the cases that must not wait, and `TestColdStartAfterAnOutageOfTheMirrorWaitsForRecover` runs real nodes.
The simulated mirror now records a checkpoint every second, and `TestRandomOperations` runs `recover` when the status asks for it.
